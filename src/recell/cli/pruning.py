"""The operation behind `recell prune` and `recell delete`."""

from recell.cli.store_access import run_with_store
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.store_client import StoreClient


def prune_notebook(name: str, keep_count: int) -> tuple[str, int]:
    """Return the full name and the number of runs dropped. An unknown `name` is tried as `<user>/name`."""

    async def prune_runs(store: StoreClient) -> tuple[str, int]:
        catalog, full_name = CatalogClient(store), f"{store.config.credential.user}/{name}"
        if await catalog.get_head(name) or not await catalog.get_head(full_name):
            full_name = name
        return full_name, await catalog.prune(full_name, keep_count)

    return run_with_store(prune_runs)
