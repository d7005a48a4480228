"""A client's registration with the garbage collector, and the commits that depend on it."""

import asyncio

from recell.client.lost_results import are_tasks_saved, load_task_results
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.reachability import find_missing_contents
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content
from recell.formats.errors import ContentMissingError, SessionExpiredError


class Registration:
    """After an expiry it registers again, and later commits first reconfirm all that they reference."""

    def __init__(self, store: BlockingStore, catalog: CatalogClient) -> None:
        self._store = store
        self._catalog = catalog
        self._lock = asyncio.Lock()
        self._has_expired = False
        store.client.on_session_expired = self._register_again

    async def register(self) -> None:
        async with self._lock:
            if self._catalog.session is None:
                await self._catalog.open_session()

    async def commit_checkpoint(
        self,
        name: str,
        checkpoint: Content,
        run_id: str,
        namespace: str,
        cell_outcomes: tuple[tuple[str, str], ...],
    ) -> None:
        while True:
            await self.register()
            token = self._catalog.session
            if self._has_expired:
                await self._reconfirm_checkpoint(name, checkpoint, namespace)
            if self._catalog.session is token:
                try:
                    return await self._catalog.commit(
                        name, checkpoint, run_id, namespace, cell_outcomes=cell_outcomes
                    )
                except SessionExpiredError:
                    await self._register_again()

    async def _register_again(self) -> None:
        token = self._catalog.session
        async with self._lock:
            if self._catalog.session is token:
                self._has_expired = True
                await self._catalog.open_session()

    async def _reconfirm_checkpoint(self, name: str, checkpoint: Content, namespace: str) -> None:
        client, contents = self._store.client, self._store.contents
        if not await find_missing_contents(client, [checkpoint]):
            cells = (await contents.load_records([checkpoint], Checkpoint))[0].cells
            tasks = await load_task_results(contents, [cell.tasks for cell in cells])
            if await are_tasks_saved(client, tasks, namespace):
                return
        raise ContentMissingError(
            f"The checkpoint of {name} was not committed: this client was disconnected for so long that "
            "garbage collection reclaimed some of its results. Run the notebook again"
        )
