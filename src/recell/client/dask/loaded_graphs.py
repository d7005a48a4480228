"""Checks the inputs of a collection from `load_checkpoint` again whenever Dask optimizes a graph with it.

Every computation, under any scheduler, starts with `Expr.simplify`. Until then, a derived collection contains
the loaded dataframe's expression, or the loaded output layer of another collection, as the same object.
An optimized, converted or pickled copy inherits the checks of its original.
A file that is written while `compute` or `persist` runs fails that call at its end, or the next gather of a
`distributed.Client`. A loaded user function that may open a file runs on recell's workers, which trace it.
"""

import contextvars
import functools
import inspect
import sys
import types
import warnings
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from copy import copy as copy_object
from typing import Any

import dask.config
from dask._expr import HLGExpr
from dask.base import (
    DaskMethodsMixin,
    collections_to_expr,
    compute,
    compute_as_if_collection,
    optimize,
    persist,
    unpack_collections,
)
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from recell.client.dask.client_watches import gather_checked, get_checked_result, watch_futures
from recell.client.dask.function_reads import TaskReads
from recell.client.dask.graph_data import is_user_function, list_graph_data
from recell.client.dask.internals import optimize_collection
from recell.client.dask.layers.segments import DeferredLayer
from recell.client.dask.scheduler import dask_get
from recell.client.dask.unbound_reads import (
    FileWatch,
    check_graph,
    find_readable_path,
    find_reading_function,
    find_unread_files,
    list_segment_objects,
    list_unbound_collections,
    segment_watches,
)
from recell.client.dask.waiting import wait_for_futures
from recell.client.pickled_inputs import PickledInputs
from recell.client.recorded_inputs import LoadedInputs
from recell.formats.context_variables import use_value
from recell.formats.errors import InputChangedError, InvalidInputError
from recell.libraries.patching import patch_function

_Inputs = LoadedInputs | PickledInputs
# By the id of a live expression or layer. Equal expressions of two checkpoints are one object.
_bindings: dict[int, set[_Inputs]] = {}
# The inputs of a loaded part, and a function that returns its graph and output keys.
_Check = tuple[_Inputs, Callable[[], tuple[Any, list[Any]]]]
# By the id of a live copy, and then by those of the loaded part and its inputs.
_inherited_checks: dict[int, dict[tuple[int, int], _Check]] = {}
_FRAME_MODULE = "dask.dataframe.dask_expr._collection"
_is_checking = contextvars.ContextVar("is_checking", default=False)


def bind_collections(objects: Iterable[Any], inputs: LoadedInputs) -> None:
    """Raise InputChangedError, now or at a computation, if one of `objects` may read a changed file."""
    bound_inputs: list[_Inputs] = []
    if collections := list_unbound_collections(objects):
        unread_files = find_unread_files(collections, inputs)
        has_checks = unread_files.list_files() or unread_files.function_texts is not None
        bound_inputs = [inputs, unread_files] if has_checks else [inputs]
        inputs.add_function_texts(unread_files.function_texts)
    paths = [path for item in bound_inputs for path in item.list_changed_files()]
    with use_value(_is_checking, True):
        for collection in collections:
            check_graph(functools.partial(optimize_collection, collection), paths)
    _bind_roots([root for collection in collections for root in _list_roots(collection)], bound_inputs)


def _bind_roots(roots: list[Any], inputs: Collection[_Inputs]) -> None:
    _install_hook()
    for root in roots if inputs else ():
        if id(root) not in _bindings:
            weakref.finalize(root, _bindings.pop, id(root))
        _bindings.setdefault(id(root), set()).update(inputs)


def _list_roots(collection: Any) -> list[Any]:
    if "_expr" in getattr(collection, "__dict__", {}):
        return [collection._expr]
    graph = collection.dask
    names = collection.__dask_layers__() if isinstance(graph, HighLevelGraph) else ()
    return [graph.layers[name] for name in names if name in graph.layers]


@functools.cache
def _install_hook() -> None:
    patch_function("dask._expr", "Expr.simplify", _check_expression, is_optional=True)
    patch_function("dask._expr", "optimize_until", _bind_optimized, is_optional=True)
    for name in ("to_delayed", "to_dask_array", "map_partitions"):
        patch_function(_FRAME_MODULE, f"FrameBase.{name}", _bind_converted, is_optional=True)
    for name in ("DataFrame.to_bag", "Series.to_bag", "FrameBase.to_hdf", "FrameBase.to_orc"):
        patch_function(_FRAME_MODULE, name, _bind_converted, is_optional=True)
    for name in ("to_bag", "to_hdf", "to_orc"):
        patch_function("dask.dataframe", name, _bind_converted, is_optional=True)
    for name in ("Bag.to_dataframe", "Bag.to_delayed", "Item.to_delayed"):
        patch_function("dask.bag.core", name, _bind_converted, is_optional=True)
    patch_function("dask.array.core", "Array.to_delayed", _bind_converted, is_optional=True)
    patch_function("dask.base", "unpack_collections", _wrap_repacking, is_optional=True)
    patch_function("dask.base", "get_scheduler", _select_traced_scheduler)
    patch_function("dask.delayed", "unpack_collections", _bind_arguments, is_optional=True)
    patch_function("distributed.client", "Client.compute", _watch_client_compute, is_optional=True)
    patch_function("distributed.client", "Client.persist", _watch_client_call, is_optional=True)
    patch_function("distributed.client", "Client._gather", gather_checked, is_optional=True)
    patch_function("distributed.client", "Future._result", get_checked_result, is_optional=True)
    patch_function(_FRAME_MODULE, "FrameBase.__reduce_ex__", _reduce_with_inputs, is_optional=True)
    patch_function("dask.highlevelgraph", "HighLevelGraph.__reduce_ex__", _reduce_with_inputs)


def _bind_optimized(original: Any, expression: Any, stage: str) -> Any:
    optimized = original(expression, stage)
    if _bindings and not _is_checking.get():
        _inherit_checks(optimized, _find_checks(expression), _find_checks(optimized))
    return optimized


def _bind_converted(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    result, source = original(*args, **kwargs), args[0] if args else kwargs.get("df")
    items = result if isinstance(result, list) else [result]
    if not isinstance(result, DaskMethodsMixin):
        items = getattr(result, "flat", items)
    _copy_checks(source, [item for item in items if isinstance(item, DaskMethodsMixin)])
    return result


def _bind_arguments(original: Any, value: Any, /, *args: Any, **kwargs: Any) -> Any:
    """A delayed call holds optimized copies of the collections among its arguments."""
    task, copies = original(value, *args, **kwargs)
    if collections := [item for item in copies if isinstance(item, Delayed) and item is not value]:
        for source in unpack_collections(value)[0]:
            if not any(source is item for item in collections):
                _copy_checks(source, collections)
    return task, copies


def _wrap_repacking(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Wrap the last step of `compute`, `persist` and `optimize`, which may be imported before the load."""
    sources, repack = original(*args, **kwargs)
    caller = sys._getframe(2).f_code
    if sources and caller in (inspect.unwrap(compute).__code__, inspect.unwrap(persist).__code__):
        has_inputs, check_inputs = _watch_inputs(sources)

        def repack_checked(results: Any) -> Any:
            if has_inputs():
                # Computed values may be large containers, which need no search for futures.
                wait_for_futures(
                    [item for item in results if not isinstance(item, dict | list | set | tuple)]
                )
                check_inputs()
            return repack(results)

        return sources, repack_checked
    if caller is not inspect.unwrap(optimize).__code__:
        return sources, repack

    def repack_copies(copies: list[Any]) -> Any:
        for source, copy in zip(sources, copies, strict=True):
            _copy_checks(source, [copy])
        return repack(copies)

    return sources, repack_copies


def _watch_inputs(sources: list[Any]) -> tuple[Callable[[], bool], Callable[[], None]]:
    """Return two functions. One says whether `sources` read inputs by path, as far as is known by then.

    The other raises InputChangedError if such an input was written since this call.
    """
    expression = collections_to_expr(sources)
    checks = _find_checks(expression).values()
    watches = {inputs: FileWatch(inputs.list_files()) for inputs in {inputs for inputs, _ in checks}}
    segments = {layer.segment for layer in _list_deferred_layers(expression)}
    for segment in segments:
        if segment in segment_watches and isinstance(segment.binding, LoadedInputs):
            segment_watches[segment] = FileWatch(segment.binding.list_files())
    layer_watches = {segment: segment_watches[segment] for segment in segments if segment in segment_watches}
    layer_inputs = {item.binding for item in segments if isinstance(item.binding, LoadedInputs)}
    task_reads = TaskReads() if watches or layer_inputs else None

    def list_graph_objects() -> list[Any]:
        return [*sources, *(item for segment in segments for item in list_segment_objects(segment))]

    def has_inputs() -> bool:
        for segment in filter(segment_watches.__contains__, segments):  # Loading a layer may have added one.
            layer_watches.setdefault(segment, segment_watches[segment])
        return bool(watches or layer_watches)

    def check_inputs() -> None:
        written_paths = {inputs: watch.list_written_files() for inputs, watch in watches.items()}
        with use_value(_is_checking, True):
            for inputs, build_graph in checks:
                check_graph(build_graph, written_paths[inputs])
        for segment, watch in layer_watches.items():
            if path := find_readable_path(segment, watch.list_written_files()):
                raise InputChangedError(path)
        # The inputs of a checkpoint know more contents than the subset that one of its values names.
        all_inputs = {*watches, *layer_inputs}
        checkpoints = [item for item in all_inputs if isinstance(item, LoadedInputs)]
        if task_reads and (
            path := task_reads.find_changed_file(checkpoints or all_inputs, list_graph_objects)
        ):
            raise InputChangedError(path)

    return has_inputs, check_inputs


def _describe_untraced_function(sources: list[Any]) -> str:
    """Return why `sources` need a tracer: a loaded user function may open a path that it computes. Or ""."""
    expression = collections_to_expr(sources)
    graphs = (
        build for inputs, build in _find_checks(expression).values() if inputs.function_texts is not None
    )
    segments = {layer.segment for layer in _list_deferred_layers(expression)}
    with use_value(_is_checking, True):
        name = next(filter(None, map(find_reading_function, graphs)), "")
    objects = (list_segment_objects(item) for item in segments if isinstance(item.binding, LoadedInputs))
    if not name and any(map(is_user_function, list_graph_data(objects))):
        # Saved blocks replace the layers that made them, which only the materialized graph shows.
        optimized, keys = _optimize_expression(expression)
        name = find_reading_function(lambda: (dict(optimized.__dask_graph__()), keys))
    return name and f"recell must trace the files that {name}, a function from load_checkpoint, opens"


def _select_traced_scheduler(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Wrap `get_scheduler`. Dask's own schedulers hide the reads of native code and of other processes."""
    scheduler, caller = original(*args, **kwargs), sys._getframe(2)
    is_executing = caller.f_code in (inspect.unwrap(compute).__code__, inspect.unwrap(persist).__code__)
    if not (sources := kwargs.get("collections") if is_executing else _list_written_collections(caller)):
        return scheduler
    is_traced = (getattr(scheduler, "__module__", None) or "").startswith("recell.")
    if not is_traced and (reason := _describe_untraced_function(sources)):
        if selection := kwargs.get("scheduler") or dask.config.get("scheduler", None):
            warnings.warn(f"Using recell.dask_get instead of scheduler={selection!r}: {reason}", stacklevel=4)
        scheduler = dask_get
    return scheduler if is_executing else _add_input_checks(scheduler, sources)


def _list_written_collections(caller: types.FrameType) -> list[Any]:
    """`to_npy_stack`, `to_hdf` and `to_orc` give `compute_as_if_collection` only their input's graph."""
    writer = caller.f_back if caller.f_code is inspect.unwrap(compute_as_if_collection).__code__ else None
    if writer is None or not writer.f_globals.get("__name__", "").startswith("dask."):
        return []
    return [item for item in writer.f_locals.values() if isinstance(item, DaskMethodsMixin)]


def _add_input_checks(scheduler: Callable[..., Any], sources: list[Any]) -> Callable[..., Any]:
    """Check `sources` now and after the call of `scheduler`, as `compute` would."""
    _check_expression(lambda _: None, collections_to_expr(sources))
    has_inputs, check_inputs = _watch_inputs(sources)

    def compute_checked(*args: Any, **kwargs: Any) -> Any:
        results = scheduler(*args, **kwargs)
        if has_inputs():
            check_inputs()
        return results

    return compute_checked


def _watch_client_call(original: Any, client: Any, /, collections: Any, *args: Any, **kwargs: Any) -> Any:
    """Wrap `compute` or `persist` of a `distributed.Client`, which return before their tasks have run."""
    if not (sources := unpack_collections(collections)[0]):
        return original(client, collections, *args, **kwargs)
    if reason := _describe_untraced_function(sources):
        raise InvalidInputError(
            f"Cannot compute on a distributed.Client: {reason}. Call the value's compute()"
        )
    has_inputs, check_inputs = _watch_inputs(sources)
    results = original(client, collections, *args, **kwargs)
    if has_inputs():
        watch_futures(client, sys.modules["distributed.client"].futures_of(results), check_inputs)
    return results


def _watch_client_compute(
    original: Any, client: Any, /, collections: Any, sync: bool = False, *args: Any, **kwargs: Any
) -> Any:
    futures = _watch_client_call(original, client, collections, False, *args, **kwargs)
    return client.gather(futures) if sync else futures


def _copy_checks(source: Any, copies: Iterable[Any]) -> None:
    if _is_checking.get() or not isinstance(source, DaskMethodsMixin):
        return
    source_expression = collections_to_expr([source])
    checks, layer_inputs = _find_checks(source_expression), _find_layer_inputs(source_expression)
    for copy in copies if checks or layer_inputs else ():
        expression = getattr(copy, "__dict__", {}).get("_expr")
        own_checks = {} if expression is None else _find_checks(expression)
        if expression is None and not isinstance(copy.dask, HighLevelGraph):
            # A plain dictionary has no layer that derived collections would share.
            graph = HighLevelGraph.from_collections(copy.__dask_layers__()[0], copy.dask)
            setattr(copy, "_dask" if isinstance(copy, Delayed) else "dask", graph)
        _bind_roots(roots := _list_roots(copy), layer_inputs)
        for root in roots:
            _inherit_checks(root, checks, own_checks)


def _reduce_with_inputs(original: Any, value: Any, protocol: int) -> Any:
    """Reduce the dataframe or HighLevelGraph `value` together with the inputs that it is checked against."""
    expression = HLGExpr(value) if isinstance(value, HighLevelGraph) else value.expr
    for layer in _list_deferred_layers(expression):
        if isinstance(layer.segment.binding, LoadedInputs):
            layer.is_materialized()  # Loading the layer shows whether it reads files by path.
    inputs = _find_layer_inputs(expression).union(item for item, _ in _find_checks(expression).values())
    reduction = original(value, protocol)
    return (
        (restore_bound_copy, (reduction, [item.create_pickled_inputs() for item in inputs]))
        if inputs
        else reduction
    )


class _ReducedValue:
    def __init__(self, reduction: tuple[Any, ...]) -> None:
        self._reduction = reduction

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


def restore_bound_copy(reduction: tuple[Any, ...], inputs: list[PickledInputs]) -> Any:
    """Invert `_reduce_with_inputs`. Pickles refer to this function by name."""
    value: Any = copy_object(_ReducedValue(reduction))
    if isinstance(value, HighLevelGraph):
        _bind_roots([value.layers[name] for name, names in value.dependents.items() if not names], inputs)
    else:
        _bind_roots([value.expr], inputs)
    return value


def _list_deferred_layers(expression: Any) -> list[DeferredLayer]:
    graphs = (graph for node in expression.walk() for graph in _iterate_graphs(node))
    return [layer for graph in graphs for layer in graph.layers.values() if isinstance(layer, DeferredLayer)]


def _iterate_graphs(node: Any) -> Iterator[HighLevelGraph]:
    for operand in node.operands:
        if isinstance(graph := operand.dask if isinstance(operand, Delayed) else operand, HighLevelGraph):
            yield graph


def _find_layer_inputs(expression: Any) -> set[_Inputs]:
    """Return the inputs of the arrays in `expression` whose loaded layers may read files by path."""
    return {
        layer.segment.binding
        for layer in _list_deferred_layers(expression)
        if layer.segment.changed_paths and isinstance(layer.segment.binding, LoadedInputs)
    }


def _discard_layer_checks(expression: Any) -> None:
    """Unload the layers that may read files by path, once an input has changed. Loading checks them."""
    layers = [item for item in _list_deferred_layers(expression) if item.segment.changed_paths]
    for segment in {layer.segment for layer in layers if not layer.segment.has_seen_changed_input}:
        if segment.changed_paths.get(segment) or (
            isinstance(segment.binding, LoadedInputs) and segment.binding.list_changed_files()
        ):
            segment.has_seen_changed_input = True
    for layer in layers:
        if layer.segment.has_seen_changed_input:
            vars(layer).pop("loaded_layer", None)
            layer.segment.changed_paths.clear()


def _inherit_checks(
    copy: Any, checks: dict[tuple[int, int], _Check], own_checks: dict[tuple[int, int], _Check]
) -> None:
    if missing := {key: check for key, check in checks.items() if key not in own_checks}:
        if id(copy) not in _inherited_checks:
            weakref.finalize(copy, _inherited_checks.pop, id(copy))
        _inherited_checks.setdefault(id(copy), {}).update(missing)


def _check_expression(original: Any, expression: Any) -> Any:
    if not _is_checking.get():
        _discard_layer_checks(expression)
        list_changed_files = functools.cache(lambda inputs: inputs.list_changed_files())
        with use_value(_is_checking, True):
            for inputs, build_graph in _find_checks(expression).values():
                check_graph(build_graph, list_changed_files(inputs))
    return original(expression)


def _find_checks(expression: Any) -> dict[tuple[int, int], _Check]:
    checks: dict[tuple[int, int], _Check] = {}
    for root, build_graph in _iterate_loaded_roots(expression):
        checks |= _inherited_checks.get(id(root), {})
        checks |= {(id(root), id(item)): (item, build_graph) for item in list(_bindings.get(id(root), ()))}
    return checks


def _iterate_loaded_roots(expression: Any) -> Iterator[tuple[Any, Any]]:
    """Yield each bound part of `expression`, with a function that returns its graph and output keys."""
    for node in expression.walk():
        if id(node) in _bindings or id(node) in _inherited_checks:
            yield node, functools.partial(_optimize_expression, node)
        for graph in _iterate_graphs(node):
            for name, layer in graph.layers.items():
                if id(layer) in _bindings or id(layer) in _inherited_checks:
                    yield layer, functools.partial(_select_layer, graph, name)


def _optimize_expression(expression: Any) -> tuple[Any, list[Any]]:
    optimized = expression.optimize()
    return optimized, list(flatten(optimized.__dask_keys__()))


def _select_layer(graph: HighLevelGraph, name: str) -> tuple[Any, list[Any]]:
    return graph, list(graph.layers[name].get_output_keys())
