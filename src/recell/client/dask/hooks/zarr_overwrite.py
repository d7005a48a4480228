"""Refuses `to_zarr(mode="w")` over a store that the dataset still reads lazily.

xarray deletes the store before it computes anything, so every block would be read back as fill values.
"""

import functools
import inspect
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from recell.client.dask.graph.array_files import locate_source, locate_store


def guard_to_zarr(to_zarr: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap xarray's `to_zarr(dataset, store, mode, group, ...)` function, or that of a DataTree."""

    @functools.wraps(to_zarr)
    def write_dataset(dataset: Any, *arguments: Any, **options: Any) -> Any:
        bound = inspect.signature(to_zarr).bind(dataset, *arguments, **options).arguments
        if bound.get("mode") == "w" and "dask" in sys.modules and (root := locate_store(bound.get("store"))):
            _wait_for_dask_tasks()
            target = locate_store(root / (bound.get("group") or "").strip("/")) or root
            for source in iterate_source_paths(dataset):
                if source.is_relative_to(target):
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

    for batch in list(get_session().submitter.evaluator.pending_batches):
        if batch.name.startswith("dask:"):
            RefList.from_column(batch).wait()


def iterate_source_paths(dataset: Any) -> Iterator[Path]:
    """Yield the path of each local array that the Dask graph of `dataset` reads."""
    is_tree = hasattr(type(dataset), "subtree")
    for item in [node.to_dataset() for node in dataset.subtree] if is_tree else [dataset]:
        if any(variable.chunks is not None for variable in item.variables.values()):
            from recell.client.dask.graph.translation import list_constants

            yield from filter(None, map(locate_source, list_constants(item)))
