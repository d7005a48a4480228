"""Small uses of Dask's private interfaces. graph/source.py and layers/ have the others."""

import functools
from collections.abc import Callable
from typing import Any, TypeAlias

import dask.base
from dask._task_spec import (
    Alias,
    DataNode,
    List,
    Task,
    TaskRef,
    Tuple,
    _execute_subgraph,
    convert_legacy_graph,
    cull,
)
from dask.core import flatten

from recell.client.dask.graph.portable_paths import make_dataset_portable

DaskKey: TypeAlias = Any

_LAYER_CACHE_NAMES = ("_cached_dict", "_dims", "has_legacy_tasks")


class PersistedTask(Task):
    """The task of a persisted block. Code that inspects persisted graphs expects a Future's `result`."""

    __slots__ = ()

    def result(self) -> Any:
        return self()


def create_view_tasks(graphs: list[Any], keys: set[DaskKey]) -> dict[DaskKey, PersistedTask]:
    """Return a task without dependencies for each of `keys` that the high-level `graphs` define."""
    tasks = convert_legacy_graph(dict(item for graph in graphs for item in graph.items())) if keys else {}
    return {
        key: PersistedTask(key, _execute_subgraph, cull(tasks, [key]), key, ()) for key in keys & tasks.keys()
    }


def optimize_collection(collection: Any) -> tuple[Any, list[DaskKey]]:
    """Return the expression and the keys that a scheduler would receive for `collection`."""
    if not hasattr(dask.base, "collections_to_expr"):  # Before 2025.4
        return vars(dask.base)["collections_to_dsk"]([collection]), list(flatten(collection.__dask_keys__()))
    expression = dask.base.collections_to_expr(collection).optimize()
    return expression, list(flatten(expression.__dask_keys__()))


def get_layer_state(layer: Any) -> dict[str, Any]:
    """Return the attributes that `layer` had before anything materialized it."""
    state = {name: value for name, value in vars(layer).items() if name not in _LAYER_CACHE_NAMES}
    if "_cached_keys" in state:
        state["_cached_keys"] = None
    return state


def reduce_expression(expression: Any) -> tuple[Any, tuple[Any, ...]]:
    """Return the constructor and arguments of a dataframe expression, without its cached properties.

    Only `_meta` is kept, because inferring it again calls the user's functions with other globals.
    """
    function, arguments = expression.__reduce__()
    if function is not getattr(expression.__class__, "_reconstruct", None):
        return function, arguments
    if type(expression).__name__ == "ReadParquetFSSpec":
        info = expression.operand("_dataset_info_cache")
        arguments = [make_dataset_portable(info) if info and item is info else item for item in arguments]
    has_meta = isinstance(getattr(type(expression), "_meta", None), functools.cached_property)  # noqa: TID251
    return function, (*arguments[:-1], {"_meta": expression._meta} if has_meta else {})


def rebuild_task(
    cls: type[Task], key: DaskKey, function: Any, args: Any, kwargs: Any, is_producer: bool
) -> Task:
    task = cls.__new__(cls)
    Task.__init__(task, key, function, *args, _data_producer=is_producer, **kwargs)
    return task


def _reduce_task(task: Task) -> tuple[Any, ...]:
    return rebuild_task, (type(task), task.key, task.func, task.args, task.kwargs, task.data_producer)


# Pickle reducers that leave out cached tokens and unordered sets of dependencies.
GRAPH_NODE_REDUCERS: dict[type, Callable[[Any], Any]] = {
    **dict.fromkeys((Task, List, Tuple), _reduce_task),
    **{cls: cls.__reduce__ for cls in (Alias, DataNode, TaskRef)},
}


def get_global_generator(random_module: Any) -> Any:
    """Return the numpy RandomState behind the functions of `random_module`, which is `dask.array.random`."""
    if "numpy" not in random_module._cached_states:
        random_module._cached_states["numpy"] = random_module.RandomState()
    return random_module._cached_states["numpy"]._numpy_state


def is_finalize_key(key: DaskKey) -> bool:
    """Return whether `key` names the step of `compute` that assembles a collection's blocks."""
    return isinstance(key, str) and key.startswith("finalize-hlgfinalizecompute")
