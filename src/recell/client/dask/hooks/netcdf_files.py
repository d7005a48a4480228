"""Writes each file of `save_mfdataset` in a task of its own.

xarray creates all files in the caller and then fills one after another, so one core would compress them all.
A task instead creates its whole file, which is staged, saved and put back on a hit like any other output.
"""

import inspect
import os
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import dask
import dask.array
import numpy as np
import xarray
from dask._task_spec import DataNode, List, Task, TaskRef
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph
from xarray.backends.file_manager import FILE_CACHE

from recell.libraries.patching import Function

# A task holds all blocks of its file. The kernel streams the blocks of a larger one.
MAX_DATASET_SIZE = 512 * 2**20
_LAYER_NAME = "save_mfdataset"


@dataclass(frozen=True)
class LazyVariable:
    """A Dask-backed variable without its graph."""

    dims: tuple[Any, ...]
    attrs: dict[Any, Any]
    encoding: dict[Any, Any]
    chunks: tuple[tuple[int, ...], ...]
    dtype: Any


@dataclass(frozen=True)
class FileTemplate:
    """All but the blocks of the dataset for `path`. `options` are those of `save_mfdataset`."""

    path: str
    options: dict[str, Any]
    variables: dict[Any, xarray.Variable | LazyVariable]
    coordinate_names: list[Any]
    attrs: dict[Any, Any]
    encoding: dict[Any, Any]


def write_netcdf_file(template: FileTemplate, blocks: list[Any]) -> None:
    """The variables become lazy again, because xarray encodes a loaded one differently."""
    remaining, variables = iter(blocks), {}
    for index, (name, item) in enumerate(template.variables.items()):
        if isinstance(item, LazyVariable):
            keys = [(f"blocks-{index}", *position) for position in np.ndindex(*map(len, item.chunks))]
            graph = {key: DataNode(key, next(remaining)) for key in keys}
            array = dask.array.Array(graph, keys[0][0], item.chunks, item.dtype)
            item = xarray.Variable(item.dims, array, item.attrs, item.encoding)
        variables[name] = item
    dataset = xarray.Dataset(variables, attrs=template.attrs).set_coords(template.coordinate_names)
    dataset.encoding = template.encoding
    with dask.config.set(scheduler="sync"):
        xarray.save_mfdataset([dataset], [template.path], **template.options)  # type: ignore[no-untyped-call]


def write_files_in_tasks(save_mfdataset: Function, /, *args: Any, **kwargs: Any) -> bool:
    """Do what `save_mfdataset(*args, **kwargs)` does, or return False if the kernel must."""
    from recell.client.dask.scheduler import dask_get

    options = dict(inspect.signature(save_mfdataset).bind(*args, **kwargs).arguments)
    datasets, paths, groups = options.pop("datasets"), options.pop("paths"), options.pop("groups", None)
    options |= options.pop("kwargs", {})
    if not (
        dask.base.get_scheduler() is dask_get
        and (options.get("mode", "w"), options.get("compute", True), groups) == ("w", True, None)
        and all(isinstance(items, list | tuple) for items in (datasets, paths))
        and len(datasets) == len(paths) > 1
        and all(map(_fits_in_task, datasets))
        and _can_replace_files(paths, datasets)
    ):
        return False
    tasks: dict[Any, Task] = {}
    arrays = []
    for index, (dataset, path) in enumerate(zip(datasets, paths, strict=True)):
        lazy = [variable.data for variable in dataset.variables.values() if variable.chunks is not None]
        blocks = List(*(TaskRef(key) for array in lazy for key in flatten(array.__dask_keys__())))
        template = DataNode(None, _create_template(dataset, os.fspath(path), options))
        tasks[_LAYER_NAME, index] = Task((_LAYER_NAME, index), write_netcdf_file, template, blocks)
        arrays += lazy
    dask_get(HighLevelGraph.from_collections(_LAYER_NAME, tasks, arrays), list(tasks))
    return True


def _create_template(dataset: xarray.Dataset, path: str, options: dict[str, Any]) -> FileTemplate:
    variables = {
        name: item
        if item.chunks is None
        else LazyVariable(item.dims, item.attrs, item.encoding, item.chunks, item.dtype)
        for name, item in dataset.variables.items()
    }
    return FileTemplate(path, options, variables, list(dataset.coords), dataset.attrs, dataset.encoding)


def _fits_in_task(dataset: Any) -> bool:
    if type(dataset) is not xarray.Dataset:
        return False
    arrays = [variable.data for variable in dataset.variables.values() if variable.chunks is not None]
    return (
        bool(arrays)
        and all(type(array) is dask.array.Array and not array.dtype.hasobject for array in arrays)
        and dataset.nbytes <= MAX_DATASET_SIZE
    )


def _can_replace_files(paths: list[Any], datasets: list[xarray.Dataset]) -> bool:
    """Return whether `paths` are distinct, tracked, closed local files that `datasets` do not read."""
    from recell.client.dask.graph.array_files import locate_store
    from recell.client.dask.hooks.zarr_overwrite import iterate_source_paths
    from recell.client.dask.writes import list_untracked_paths
    from recell.client.session import get_session
    from recell.tracing.locations.paths import is_covered
    from recell.tracing.scope import suspend_tracing

    if sys.platform != "linux" or get_session().file_view.uses_legacy_plans:
        return False
    targets = {locate_store(path) if isinstance(path, str | Path) else None for path in paths}
    if None in targets or len(targets) < len(paths):
        return False
    with suspend_tracing():
        untracked = list_untracked_paths()
        has_existing_file = any(os.path.exists(str(target)) for target in targets)
        open_paths = [key[1][0] for key in list(FILE_CACHE) if key[1] and isinstance(key[1][0], str)]
        if has_existing_file and not targets.isdisjoint(map(locate_store, open_paths)):
            return False  # In the kernel, the netCDF library refuses to replace it.
    return not any(is_covered(str(target), untracked) for target in targets) and not (
        has_existing_file and any(not targets.isdisjoint(iterate_source_paths(item)) for item in datasets)
    )
