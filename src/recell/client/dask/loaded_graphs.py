"""Checks the reads of each computation whose graph has a part from `load_checkpoint`.

graph_data.py decides how. Sources that check themselves need nothing here. The files of Dask's readers are
checked before and after the computation, under any scheduler. A graph with any other step runs on recell's
workers, and what its tasks were observed to read is checked at the end (function_reads.py).

Every computation starts with `Expr.simplify`. Until then, a derived collection contains the loaded
dataframe's expression, or the loaded output layer of another collection, as the same object. An optimized,
converted or pickled copy inherits the checks of its original.
"""

import contextvars
import functools
import inspect
import sys
import types
import warnings
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from copy import copy as copy_object
from dataclasses import dataclass
from typing import Any

import dask.config
from dask._expr import HLGExpr, _ExprSequence
from dask.base import (
    DaskMethodsMixin,
    collections_to_expr,
    compute,
    compute_as_if_collection,
    is_dask_collection,
    optimize,
    persist,
    unpack_collections,
)
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from recell.client.dask.client_watches import gather_checked, get_checked_result, watch_futures
from recell.client.dask.function_reads import GraphBuilder, GraphObserver, select_used_keys
from recell.client.dask.graph.loaded_steps import mark_tasks
from recell.client.dask.graph_data import (
    GraphReads,
    find_traced_step,
    inspect_objects,
    inspect_segment,
    mark_layer,
)
from recell.client.dask.layers.segments import DeferredLayer, Segment
from recell.client.dask.local.steps import local_step_listener
from recell.client.dask.recorded_calls import computed_checkpoints
from recell.client.dask.scheduler import dask_get
from recell.client.pickled_inputs import PickledInputs
from recell.client.recorded_files import RecordedFiles
from recell.client.recorded_inputs import LoadedInputs
from recell.fingerprint.open_handles import read_file_version
from recell.formats.context_variables import use_value
from recell.formats.errors import InputChangedError
from recell.libraries.patching import patch_function


@dataclass(eq=False)
class LoadedPart:
    """What the graph of a loaded value may read, and what those reads are checked against."""

    reads: GraphReads
    files: RecordedFiles
    checkpoint: LoadedInputs | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return LoadedPart, (self.reads, self.files)


# By the id of a live expression or layer. Equal expressions of two checkpoints are one object.
_bindings: dict[int, set[LoadedPart]] = {}
_Check = tuple[LoadedPart, GraphBuilder]
# By the id of a live copy, and then by those of the loaded root and its LoadedPart.
_inherited_checks: dict[int, dict[tuple[int, int], _Check]] = {}
_segment_parts: weakref.WeakKeyDictionary[Segment, LoadedPart | None] = weakref.WeakKeyDictionary()
_FRAME_MODULE = "dask.dataframe.dask_expr._collection"
_SHUFFLE_OPTION = "dataframe.shuffle.method"
_is_checking = contextvars.ContextVar("is_checking", default=False)


def bind_collections(collections: Iterable[Any], inputs: LoadedInputs) -> None:
    """Make each computation with one of `collections` raise InputChangedError if it reads a changed input."""
    _install_hook()
    for collection in collections:
        if "_expr" in getattr(collection, "__dict__", {}):
            reads = inspect_objects([collection._expr])
        else:
            reads = GraphReads((), _mark_layers(collection))
        if any(reads):
            _bind_roots(_list_roots(collection), [LoadedPart(reads, inputs.files, inputs)])


def _mark_layers(collection: Any) -> str:
    """Mark the layers of `collection` that need a tracer. Return the name of such a step, or ""."""
    _list_roots(collection)
    layers, traced_name = collection.dask.layers, ""
    for name, layer in list(layers.items()):
        if step_name := find_traced_step([layer]):
            layers[name], traced_name = mark_layer(layer), traced_name or step_name
    vars(collection.dask).pop("_to_dict", None)
    return traced_name


def _bind_roots(roots: list[Any], parts: Collection[LoadedPart]) -> None:
    for root in roots:
        if id(root) not in _bindings:
            weakref.finalize(root, _bindings.pop, id(root))
        _bindings.setdefault(id(root), set()).update(parts)


def _list_roots(collection: Any) -> list[Any]:
    if "_expr" in getattr(collection, "__dict__", {}):
        return [collection._expr]
    if not isinstance(collection.__dask_graph__(), HighLevelGraph):
        # A plain dictionary has no layer that derived collections would share.
        graph = HighLevelGraph.from_collections(collection.__dask_layers__()[0], collection.dask)
        setattr(collection, "_dask" if isinstance(collection, Delayed) else "dask", graph)
    layers = collection.__dask_graph__().layers
    return [layers[name] for name in collection.__dask_layers__() if name in layers] or list(layers.values())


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
    patch_function("dask._expr", "Expr.__dask_graph__", _mark_outputs, is_optional=True)
    patch_function("dask.dataframe.io.io", "from_dask_array", _bind_converted, is_optional=True)
    patch_function("dask.dataframe.io", "from_dask_array", _bind_converted, is_optional=True)
    patch_function("dask.graph_manipulation", "_bind_one", _bind_converted, is_optional=True)
    patch_function("dask.array.core", "Array.to_delayed", _bind_converted, is_optional=True)
    patch_function("dask.base", "unpack_collections", _wrap_repacking, is_optional=True)
    patch_function("dask.base", "get_scheduler", _select_scheduler)
    patch_function("dask.delayed", "unpack_collections", _bind_arguments, is_optional=True)
    patch_function("distributed.client", "Client.compute", _watch_client_compute, is_optional=True)
    patch_function("distributed.client", "Client.persist", _watch_client_call, is_optional=True)
    patch_function("distributed.client", "Client._gather", gather_checked, is_optional=True)
    patch_function("distributed.client", "Future._result", get_checked_result, is_optional=True)
    patch_function(_FRAME_MODULE, "FrameBase.__reduce_ex__", _reduce_with_inputs, is_optional=True)
    patch_function("dask.highlevelgraph", "HighLevelGraph.__reduce_ex__", _reduce_with_inputs)


def _bind_optimized(original: Any, expression: Any, stage: str) -> Any:
    checks = _find_checks(expression)
    # The other shuffle methods need one disk or Dask's own workers.
    is_traced = any(part.reads.traced_name for part, _ in checks.values())
    with dask.config.set({_SHUFFLE_OPTION: "tasks"} if is_traced else {}):
        optimized = original(expression, stage)
    if checks and not _is_checking.get():
        _inherit_checks(optimized, checks, _find_checks(optimized))
    return optimized


def _mark_outputs(original: Any, expression: Any) -> Any:
    """Wrap the materialization of a dataframe's graph, which may then be used without its collection."""
    graph = original(expression)
    if _is_checking.get() or local_step_listener.get(None):
        return graph
    for output in expression.operands if isinstance(expression, _ExprSequence) else [expression]:
        if type(output).__module__.startswith("dask.dataframe.") and (
            checks := _find_checks(output).values()
        ):
            _watch_named_files(checks)
            if any(part.reads.traced_name for part, _ in checks):
                keys = graph.keys() & set(flatten(output.__dask_keys__()))
                graph = {**graph, **mark_tasks({key: graph[key] for key in keys})}
    return graph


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
    """Wrap the last step of `optimize`, which may be imported before the load."""
    sources, repack = original(*args, **kwargs)
    if sys._getframe(2).f_code is not inspect.unwrap(optimize).__code__:
        return sources, repack

    def repack_copies(copies: list[Any]) -> Any:
        for source, copy in zip(sources, copies, strict=True):
            _copy_checks(source, [copy])
        return repack(copies)

    return sources, repack_copies


def _watch_named_files(checks: Collection[_Check]) -> Callable[[], None]:
    """Check the files of Dask's readers. The result raises if one was written since, or written back."""
    versions = {path: read_file_version(path) for part, _ in checks for path in part.reads.paths}
    for part in {part for part, _ in checks}:
        part.files.check_files(part.reads.paths)

    def check_versions() -> None:
        for path, version in versions.items():
            if read_file_version(path) != version:
                raise InputChangedError(path)

    return check_versions


def _describe_traced_step(sources: list[Any], checks: Collection[_Check]) -> str:
    """Return why `sources` must run on recell's workers, or ""."""
    parts = [part for part, _ in checks if part.reads.traced_name]
    if not parts:
        return ""
    expression = collections_to_expr(sources)
    if set(parts) <= set(map(_segment_parts.get, _list_segments(expression))):
        # Saved blocks replace the layers that made them, which only the materialized graph shows.
        with use_value(_is_checking, True):
            if not any(inspect_objects(dict(expression.optimize().__dask_graph__()).values())):
                return ""
    return f"recell must trace the files that {parts[0].reads.traced_name}, from load_checkpoint, opens"


class _CheckedScheduler:
    """Calls `scheduler`, and then checks the reads of the loaded parts of its graph."""

    def __init__(self, scheduler: Any, checks: Collection[_Check], is_traced: bool) -> None:
        self._scheduler, self._check_named_files = scheduler, _watch_named_files(checks)
        self._is_traced = is_traced
        self._traced_checks = [check for check in checks if check[0].reads.traced_name]
        if method := getattr(getattr(scheduler, "__self__", scheduler), "persist", None):
            self.persist = method  # It calls Dask's `persist` again.

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        checkpoints = [part.checkpoint for part, _ in self._traced_checks if part.checkpoint]
        with use_value(computed_checkpoints, checkpoints):
            return self._compute_checked(*args, **kwargs)

    def _compute_checked(self, *args: Any, **kwargs: Any) -> Any:
        observer = GraphObserver() if self._is_traced else None
        try:
            with use_value(local_step_listener, observer.add_local_steps if observer else None):
                results = self._scheduler(*args, **kwargs)
            if observer:
                observer.finish_tasks()
        finally:
            self._check_named_files()  # It explains a reader's own error too.
        if observer:
            with use_value(_is_checking, True):
                for part, build_graph in self._traced_checks:
                    observer.check_part(part.files, part.checkpoint, build_graph)
        return results


def _select_scheduler(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Wrap `get_scheduler`. Dask's own schedulers hide the reads of native code and of other processes."""
    scheduler, caller = original(*args, **kwargs), sys._getframe(2)
    is_executing = caller.f_code in (inspect.unwrap(compute).__code__, inspect.unwrap(persist).__code__)
    sources = kwargs.get("collections") if is_executing else _list_written_collections(caller)
    if not sources or not (checks := list(_find_checks(collections_to_expr(sources)).values())):
        return scheduler
    is_traced = (getattr(scheduler, "__module__", None) or "").startswith("recell.")
    if not is_traced and (reason := _describe_traced_step(sources, checks)):
        if selection := kwargs.get("scheduler") or dask.config.get("scheduler", None):
            warnings.warn(f"Using recell.dask_get instead of scheduler={selection!r}: {reason}", stacklevel=4)
        scheduler, is_traced = dask_get, True
    if _is_client_method(scheduler) and caller.f_code is inspect.unwrap(persist).__code__:
        return scheduler  # `persist` then calls that of the Client.
    return _CheckedScheduler(scheduler, checks, is_traced)


def _is_client_method(scheduler: Any) -> bool:
    return inspect.ismethod(scheduler) and type(scheduler.__self__).__module__ == "distributed.client"


def _list_written_collections(caller: types.FrameType) -> list[Any]:
    """`to_npy_stack`, `to_hdf` and `to_orc` give `compute_as_if_collection` only their input's graph."""
    writer = caller.f_back if caller.f_code is inspect.unwrap(compute_as_if_collection).__code__ else None
    if writer is None or not writer.f_globals.get("__name__", "").startswith("dask."):
        return []
    return [item for item in writer.f_locals.values() if isinstance(item, DaskMethodsMixin)]


def _watch_client_call(original: Any, client: Any, /, collections: Any, *args: Any, **kwargs: Any) -> Any:
    """Wrap `compute` or `persist` of a `distributed.Client`, which return before their tasks have run."""
    sources, repack = unpack_collections(collections)
    if not sources or not (checks := list(_find_checks(collections_to_expr(sources)).values())):
        return original(client, collections, *args, **kwargs)
    if reason := _describe_traced_step(sources, checks):
        warnings.warn(f"Using recell.dask_get before the distributed.Client: {reason}", stacklevel=4)
        return original(client, *repack(dask_get.persist(sources)), *args, **kwargs)
    check_named_files = _watch_named_files(checks)
    results = original(client, collections, *args, **kwargs)
    watch_futures(client, sys.modules["distributed.client"].futures_of(results), check_named_files)
    return results


def _watch_client_compute(
    original: Any, client: Any, /, collections: Any, sync: bool = False, *args: Any, **kwargs: Any
) -> Any:
    futures = _watch_client_call(original, client, collections, False, *args, **kwargs)
    return client.gather(futures) if sync else futures


def _copy_checks(source: Any, copies: Iterable[Any]) -> None:
    if _is_checking.get() or not is_dask_collection(source):
        return
    checks = _find_checks(collections_to_expr([source]))
    for copy in copies if checks else ():
        expression = getattr(copy, "__dict__", {}).get("_expr")
        own_checks = {} if expression is None else _find_checks(expression)
        for root in _list_roots(copy):
            _inherit_checks(root, checks, own_checks)


def list_loaded_parts(value: Any) -> list[LoadedPart]:
    """Return the parts of the dataframe or HighLevelGraph `value` that need a check."""
    expression = HLGExpr(value) if isinstance(value, HighLevelGraph) else value.expr
    return list(dict.fromkeys(part for part, _ in _find_checks(expression).values()))


def _reduce_with_inputs(original: Any, value: Any, protocol: int) -> Any:
    """Reduce the dataframe or HighLevelGraph `value` together with the inputs that it is checked against."""
    reduction, parts = original(value, protocol), list_loaded_parts(value)
    return (restore_bound_copy, (reduction, parts)) if parts else reduction


class _ReducedValue:
    def __init__(self, reduction: tuple[Any, ...]) -> None:
        self._reduction = reduction

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


def restore_bound_copy(reduction: tuple[Any, ...], parts: list[LoadedPart | PickledInputs]) -> Any:
    """Invert `_reduce_with_inputs`. Pickles refer to this function by name."""
    return bind_copy(copy_object(_ReducedValue(reduction)), parts)


def bind_copy(value: Any, parts: list[LoadedPart | PickledInputs]) -> Any:
    """Give the dataframe or HighLevelGraph `value` the checks of `parts`. Saved values name this function."""
    _install_hook()
    if isinstance(value, HighLevelGraph):
        graph, roots = value, [value.layers[name] for name, names in value.dependents.items() if not names]
    else:
        graph, roots = value.expr, [value.expr]
    _bind_roots(
        roots,
        [
            item
            if isinstance(item, LoadedPart)
            else LoadedPart(inspect_objects([graph]), item.convert_files())
            for item in parts
        ],
    )
    return value


def _list_segments(expression: Any) -> list[Segment]:
    graphs = (graph for node in expression.walk() for graph in _iterate_graphs(node))
    return [segment for graph in graphs for segment in _list_loaded_segments(graph)]


def _list_loaded_segments(graph: HighLevelGraph) -> set[Segment]:
    segments = {layer.segment for layer in graph.layers.values() if isinstance(layer, DeferredLayer)}
    return {segment for segment in segments if isinstance(segment.binding, LoadedInputs)}


def _iterate_graphs(node: Any) -> Iterator[HighLevelGraph]:
    for operand in node.operands:
        if isinstance(graph := operand.dask if isinstance(operand, Delayed) else operand, HighLevelGraph):
            yield graph


def _inherit_checks(
    copy: Any, checks: dict[tuple[int, int], _Check], own_checks: dict[tuple[int, int], _Check]
) -> None:
    if missing := {key: check for key, check in checks.items() if key not in own_checks}:
        if id(copy) not in _inherited_checks:
            weakref.finalize(copy, _inherited_checks.pop, id(copy))
        _inherited_checks.setdefault(id(copy), {}).update(missing)


def _check_expression(original: Any, expression: Any) -> Any:
    """Dask's planner reads Parquet files too, and can answer `len` without a task."""
    if not _is_checking.get():
        _watch_named_files(_find_checks(expression).values())
    return original(expression)


def _find_checks(expression: Any) -> dict[tuple[int, int], _Check]:
    checks: dict[tuple[int, int], _Check] = {}
    for root, build_graph in _iterate_loaded_roots(expression):
        checks |= _inherited_checks.get(id(root), {})
        checks |= {(id(root), id(item)): (item, build_graph) for item in list(_bindings.get(id(root), ()))}
    for graph in (graph for node in expression.walk() for graph in _iterate_graphs(node)):
        checks |= _find_segment_checks(graph)
    return checks


def _find_segment_checks(graph: HighLevelGraph) -> dict[tuple[int, int], _Check]:
    """Return one check for all the saved arrays of each checkpoint in `graph`."""
    names, parts = defaultdict[int, set[str]](set), dict[int, LoadedPart]()
    for segment in _list_loaded_segments(graph):
        assert isinstance(segment.binding, LoadedInputs)
        if segment not in _segment_parts:
            name = next(iter(inspect_segment(segment).values()), "")
            _segment_parts[segment] = (
                LoadedPart(GraphReads((), name), segment.binding.files, segment.binding) if name else None
            )
        names[id(segment.binding)].update({segment.index.output} & graph.layers.keys())
        if part := _segment_parts[segment]:
            parts[id(segment.binding)] = part
    return {
        (id(graph), id(part)): (part, functools.partial(select_used_keys, graph, names[key]))
        for key, part in parts.items()
    }


def _iterate_loaded_roots(expression: Any) -> Iterator[tuple[Any, GraphBuilder]]:
    for node in expression.walk():
        if id(node) in _bindings or id(node) in _inherited_checks:
            yield node, functools.partial(_optimize_expression, node)
        for graph in _iterate_graphs(node):
            for name, layer in graph.layers.items():
                if id(layer) in _bindings or id(layer) in _inherited_checks:
                    yield layer, functools.partial(select_used_keys, graph, {name})


def _optimize_expression(expression: Any) -> tuple[Any, list[Any]]:
    optimized = expression.optimize()
    return optimized, list(flatten(optimized.__dask_keys__()))
