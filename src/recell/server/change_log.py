"""Copies each change of runs, pins, revocations and limits to store nodes' disks before it is confirmed.

The serving node keeps a copy, and so do the replicas of the partition whose primary runs GC. Each of them
detects a coordinator that has lost the change, and adds it again after `recell cluster restore`.
"""

import asyncio
import contextlib

from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.replication.messages import PEER_ROLES
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterUnavailableError, RecellError, StorageFullError
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method
from recell.server.coordinator_backup import BackupService
from recell.server.coordinator_guard import CatalogChange, GuardedCoordinator

SAVE_CHANGE = Method("catalog.save_change", CatalogChange, None)
# The seconds for which a change waits for all of its copies. One that needs a copy then waits for the first.
ALL_COPIES_TIMEOUT = 1.0


class ChangeLogService:
    def __init__(self, store: StoreService, coordinator: GuardedCoordinator, backups: BackupService) -> None:
        self._store = store
        self._coordinator = coordinator
        self._backups = backups
        coordinator.replicate_change = self._replicate_change

    def register(self, server: HandlerTable) -> None:
        server.register(SAVE_CHANGE, lambda change, peer: self._save_change(change), PEER_ROLES)

    async def _replicate_change(self, change: CatalogChange) -> None:
        placement = self._store.placement
        (index,) = placement.get_indexes([COLLECTOR_NAME])

        async def send_change(node_id: str) -> RecellError | None:
            try:
                if node_id == self._store.node_id:
                    await self._save_change(change)
                else:
                    address = placement.members[node_id].address
                    await self._store.client.connections.call(address, SAVE_CHANGE, change)
            except RecellError as error:
                return error
            return None

        node_ids = dict.fromkeys([self._store.node_id, *placement.partitions[index].replicas])
        tasks = [asyncio.create_task(send_change(node_id)) for node_id in node_ids]
        try:
            await asyncio.wait(tasks, timeout=ALL_COPIES_TIMEOUT)
            if change.needs_copy:
                await _wait_for_first_copy(tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _save_change(self, change: CatalogChange) -> None:
        self._coordinator.expect_change(change)
        await self._backups.save_change(change)
        with contextlib.suppress(StorageFullError):  # The copy is a file of its own.
            await self._store.storage.sync()


async def _wait_for_first_copy(tasks: list[asyncio.Task[RecellError | None]]) -> None:
    """If all `tasks` fail, raise an error that the client retries, unless every disk is full."""
    errors = []
    for task in asyncio.as_completed(tasks):
        if (error := await task) is None:
            return
        errors.append(error)
    is_full = all(isinstance(error, StorageFullError) for error in errors)
    error_type = StorageFullError if is_full else ClusterUnavailableError
    raise error_type(f"The change is not confirmed, because no store node could save a copy: {errors[0]}")
