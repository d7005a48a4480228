"""Moves most of the concatenation of `open_mfdataset(parallel=True)` from the client to tasks.

xarray opens the files in parallel, but then concatenates them in the caller, one after another. With many
workers that takes longer than opening them. For a grid of paths, such as members by years, xarray first
combines each column along the first dimension. Those calls are independent, so each becomes a task with the
same arguments, and the client receives one dataset per column.

A flat list is left to xarray. Concatenation is not associative: whether a variable is stacked depends on
all the datasets of one call (journal/xarray-first-run.md).
"""

import inspect
from typing import Any

import dask
import numpy as np
import xarray
from dask._task_spec import List, Task, TaskRef
from dask.utils import funcname
from xarray.backends import api

from recell.client.dask.graph.source import WriteFreeGraph
from recell.client.dask.scheduler import dask_get
from recell.fingerprint.adapters.xarray import FileCloser
from recell.libraries.core import is_core
from recell.libraries.patching import Function

_COMBINE_PARAMETERS = ("compat", "data_vars", "coords", "join", "combine_attrs")
_SUPPORTED_PARAMETERS = frozenset(
    ("paths", "chunks", "concat_dim", "preprocess", "engine", "combine", "parallel", "kwargs")
).union(_COMBINE_PARAMETERS)


def open_path_grid(open_mfdataset: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Return `open_mfdataset(*args, **kwargs)`, or None if the call cannot be divided into columns."""
    arguments = inspect.signature(open_mfdataset).bind(*args, **kwargs).arguments
    if (paths := _find_path_grid(arguments)) is None:
        return None
    first_dimension, *other_dimensions = arguments["concat_dim"]
    combine_options = {name: arguments[name] for name in _COMBINE_PARAMETERS if name in arguments}
    combine_options.setdefault("combine_attrs", "override")  # `combine_nested` has another default.
    open_options = {"engine": arguments.get("engine"), "chunks": arguments.get("chunks") or {}}
    open_options |= arguments.get("kwargs", {})
    graph = WriteFreeGraph()  # The first files are opened while the other tasks are planned.

    def add_task(function: Function, /, *operands: Any, **options: Any) -> Any:
        # `dask.delayed` would take 0.2 ms for each file, before any task starts.
        key = (funcname(function), len(graph))
        graph[key] = Task(key, function, *operands, **options)
        return TaskRef(key)

    datasets = [add_task(api.open_dataset, path, **open_options) for path in paths.flat]
    if arguments.get("preprocess") is not None:
        datasets = [add_task(arguments["preprocess"], dataset) for dataset in datasets]
    column_count = paths[0].size
    columns = [
        add_task(
            xarray.combine_nested, List(*datasets[index::column_count]), [first_dimension], **combine_options
        )
        for index in range(column_count)
    ]
    nested = list(dask_get(graph, [column.key for column in columns]))
    for length in reversed(paths.shape[2:]):
        nested = [nested[start : start + length] for start in range(0, len(nested), length)]
    combined = xarray.combine_nested(nested, other_dimensions, **combine_options)
    combined.set_close(FileCloser(list(map(str, paths.flat))))
    return combined


def _find_path_grid(arguments: dict[str, Any]) -> Any:
    """Return an array of absolute paths with several rows and columns, or None."""
    paths, dimensions = arguments["paths"], arguments.get("concat_dim")
    if not (
        arguments.get("combine") == "nested"
        and _SUPPORTED_PARAMETERS.issuperset(arguments)
        and isinstance(paths, list)
        and isinstance(dimensions, list | tuple)
        and len(dimensions) > 1
        and not any(map(dask.base.is_dask_collection, [arguments.get("preprocess"), *dimensions]))
        and is_core("xarray")
        and dask.base.get_scheduler() is dask_get
    ):
        return None
    paths = vars(api)["_find_absolute_paths"](paths)
    grid = np.array(paths, dtype=object)
    is_regular = grid.ndim == len(dimensions) and all(isinstance(path, str) for path in grid.flat)
    is_regular = is_regular and grid.tolist() == paths  # Only lists nest in xarray.
    return grid if is_regular and 1 < len(grid) < grid.size else None
