"""Copies each change of runs, pins and revocations to store nodes' disks before it is confirmed.

The serving node keeps a copy, and so do the replicas of the partition whose primary runs GC. Each of them
detects a coordinator that has lost the change, and adds it again after `recell cluster restore`.
"""

import asyncio
import contextlib

from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.replication.messages import PEER_ROLES
from recell.cluster.store_service import StoreService
from recell.formats.errors import RecellError
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method
from recell.server.coordinator_backup import BackupService
from recell.server.coordinator_guard import CatalogChange, GuardedCoordinator

SAVE_CHANGE = Method("catalog.save_change", CatalogChange, None)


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

        async def send_change(node_id: str) -> None:
            with contextlib.suppress(RecellError):  # The coordinator's quorum has the change in any case.
                if node_id == self._store.node_id:
                    await self._save_change(change)
                else:
                    address = placement.members[node_id].address
                    await self._store.client.connections.call(address, SAVE_CHANGE, change)

        await asyncio.gather(*map(send_change, {self._store.node_id, *placement.partitions[index].replicas}))

    async def _save_change(self, change: CatalogChange) -> None:
        self._coordinator.expect_change(change)
        await self._backups.save_change(change)
        await self._store.storage.sync()
