"""Serializes Dask's graph objects without their caches, so that computing a collection does not change it."""

import inspect
import sys
from typing import Any

from recell.client.dask.graph.portable_paths import is_local_file_system
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Shared,
    Sharing,
    convert_reduction,
    reduce_with_state,
    register_reducer,
)


def register_dask_reducers() -> None:
    register_reducer("dask.array.core.Array")(_reduce_array)
    register_reducer("dask.bag.core.Bag", "dask.bag.core.Item")(_reduce_bag)
    register_reducer("dask.dataframe.dask_expr._collection.FrameBase", subclasses=True)(_reduce_frame)
    register_reducer("dask._expr.Expr", subclasses=True)(_reduce_expression)
    register_reducer(*(f"dask._task_spec.{name}" for name in ("List", "Task", "Tuple")))(_reduce_task)
    register_reducer("dask.highlevelgraph.HighLevelGraph")(_reduce_graph)
    register_reducer("dask.highlevelgraph.Layer", subclasses=True)(_reduce_layer)
    register_reducer("dask.utils.SerializableLock")(_reduce_lock)
    register_reducer("fsspec.core.OpenFile")(_reduce_open_file)
    register_reducer("pyarrow._dataset_parquet.ParquetFileFragment")(_reduce_parquet_fragment)


def _reduce_open_file(file: Any, encoder: Encoder) -> Reduction:
    """`read_csv` and `read_text` make their paths absolute, which would tie them to one directory."""
    function, (file_system, path, *options) = file.__reduce__()
    is_portable = is_local_file_system(file_system) and file.mode in ("r", "rb", "rt")
    return Reduction(function, (file_system, reduce_path(path) if is_portable else path, *options))


def _reduce_parquet_fragment(fragment: Any, encoder: Encoder) -> Reduction:
    function, (path, file_system, *options) = fragment.__reduce__()
    is_portable = getattr(file_system, "type_name", None) == "local"
    return Reduction(function, (reduce_path(path) if is_portable else path, file_system, *options))


def _add_checks(reduction: Reduction | Reference, value: Any) -> Reduction | Reference:
    """A copy of a graph or dataframe from `load_checkpoint` keeps the checks of its inputs."""
    module = sys.modules.get("recell.client.dask.loaded_graphs")
    if module and (parts := module.list_loaded_parts(value)):
        return Reduction(module.bind_copy, (reduction, parts), sharing=Sharing.PRESERVED)
    return reduction


def _reduce_graph(graph: Any, encoder: Encoder) -> Reduction | Reference:
    return _add_checks(_reduce_layers(graph), graph)


def _reduce_layers(graph: Any) -> Reduction:
    """Dependencies are saved as positions, because the order of a set depends on the names in it."""
    positions = {name: position for position, name in enumerate(graph.layers)}
    try:
        dependencies = tuple(
            tuple(sorted(positions[item] for item in graph.dependencies[name])) for name in positions
        )
    except KeyError:
        return Reduction(type(graph), (graph.layers, graph.dependencies), sharing=Sharing.PRESERVED)
    return Reduction(restore_graph, (type(graph), graph.layers, dependencies), sharing=Sharing.PRESERVED)


def restore_graph(cls: type, layers: dict[Any, Any], dependencies: tuple[tuple[int, ...], ...]) -> Any:
    names = list(layers)
    return cls(
        layers,
        {name: {names[item] for item in items} for name, items in zip(names, dependencies, strict=True)},
    )


def _reduce_array(array: Any, encoder: Encoder) -> Reduction | Reference:
    from recell.client.dask.layers.arrays import reduce_array

    return _add_attributes(reduce_array(array, encoder), array)


def _reduce_bag(bag: Any, encoder: Encoder) -> Reduction:
    return reduce_with_state(bag, dict(vars(bag)))._replace(state_setter=set_attributes)


def _reduce_frame(frame: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = convert_reduction(frame, frame.__reduce__(), Sharing.ALIASED)
    return _add_checks(_add_attributes(reduction, frame), frame)


def _add_attributes(reduction: Reduction | Reference, collection: Any) -> Reduction | Reference:
    """Add what user code assigned to `collection`, which Dask's pickles omit. A descriptor marks a cache."""
    attributes = {
        name: item
        for name, item in vars(collection).items()
        if name != "_expr" and not hasattr(inspect.getattr_static(type(collection), name, None), "__get__")
    }
    if attributes and isinstance(reduction, Reduction) and reduction.state is None:
        return reduction._replace(state=attributes, state_setter=set_attributes)
    return reduction


def set_attributes(collection: Any, attributes: dict[str, Any]) -> None:
    vars(collection).update(attributes)


def _reduce_layer(layer: Any, encoder: Encoder) -> Reduction:
    """Delayed objects and bags hold their layers in this form, as do arrays whose graph cannot be packed."""
    from recell.client.dask.internals import get_layer_state
    from recell.client.dask.layers.segments import DeferredLayer

    layer = layer.loaded_layer if isinstance(layer, DeferredLayer) else layer
    return reduce_with_state(layer, Shared(get_layer_state(layer)), Sharing.PRESERVED)


def _reduce_task(task: Any, encoder: Encoder) -> Reduction:
    from recell.client.dask.internals import GRAPH_NODE_REDUCERS

    function, arguments = GRAPH_NODE_REDUCERS[type(task)](task)
    return Reduction(function, arguments, sharing=Sharing.PRESERVED)


def _reduce_expression(expression: Any, encoder: Encoder) -> Reduction:
    from recell.client.dask.internals import reduce_expression

    return Reduction(*reduce_expression(expression), sharing=Sharing.PRESERVED)


def _reduce_lock(lock: Any, encoder: Encoder) -> Reduction:
    """Leave out the lock's random token."""
    return Reduction(type(lock), (), sharing=Sharing.PRESERVED)
