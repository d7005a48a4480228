"""Refuses `to_zarr(mode="w")` over a store that the dataset still reads lazily.

xarray deletes the store before it computes anything, so every block would be read back as fill values.
"""

import functools
import inspect
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from recell.client.dask.graph.array_files import get_store_directory, locate_array


def guard_to_zarr(to_zarr: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap xarray's `to_zarr(dataset, store, mode, group, ...)` function."""

    @functools.wraps(to_zarr)
    def write_dataset(dataset: Any, *arguments: Any, **options: Any) -> Any:
        bound = inspect.signature(to_zarr).bind(dataset, *arguments, **options).arguments
        store = bound.get("store")
        root = store if isinstance(store, str | os.PathLike) else get_store_directory(store)
        if bound.get("mode") == "w" and root:
            _wait_for_dask_tasks()
            for source in _iterate_source_paths(dataset):
                if source.is_relative_to(Path(root, (bound.get("group") or "").strip("/")).resolve()):
                    raise ValueError(
                        f"to_zarr(mode='w') would delete {source} before the dataset has read it. "
                        "Write to another store, or call load() first"
                    )
        return to_zarr(dataset, *arguments, **options)

    return write_dataset


def _wait_for_dask_tasks() -> None:
    """The tasks of a persisted collection may still be reading the store."""
    from recell.client.refs import RefList
    from recell.client.session import get_session

    for batch in list(get_session().evaluator.pending_batches):
        if batch.name.startswith("dask:"):
            RefList.from_column(batch).wait()


def _iterate_source_paths(dataset: Any) -> Iterator[Path]:
    """Yield the path of each local array that the Dask graph of `dataset` reads."""
    if not any(variable.chunks is not None for variable in dataset.variables.values()):
        return
    from recell.client.dask.graph.translation import list_constants

    yield from filter(None, map(locate_array, list_constants(dataset)))
