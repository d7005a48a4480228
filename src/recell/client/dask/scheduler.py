"""`recell.dask_get`, a Dask scheduler whose tasks run on the cluster and are memoized.

This module does not import Dask, because importing Dask in a kernel imports this module.
"""

from collections.abc import Sequence
from typing import Any

from recell.client.dask.reducers import register_dask_reducers


class Scheduler:
    """Dask calls it to compute, and calls its `persist` method to persist. Scheduler options are ignored."""

    def __call__(self, dask_graph: Any, keys: Any, **options: Any) -> Any:
        from recell.client.dask.evaluation import compute_keys

        return compute_keys(dask_graph, keys)

    def persist(self, collections: Sequence[Any], **options: Any) -> tuple[Any, ...]:
        """Return `collections` backed by Refs: at once if a Client is open, or else once they are saved."""
        from dask.base import persist

        from recell.client.dask.evaluation import persist_keys

        return tuple(persist(*collections, traverse=False, scheduler=persist_keys))

    def __reduce__(self) -> str:
        return "dask_get"

    def __repr__(self) -> str:
        return "recell.dask_get"


dask_get = Scheduler()
register_dask_reducers()
