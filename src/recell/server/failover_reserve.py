"""Holds disk space for a failover, after which a replica must rewrite an entry before it returns it."""

import asyncio
from pathlib import Path

from recell.cluster.store_service import StoreService
from recell.storage.space_reserve import adjust_space_reserve

_RESERVE_NAME = "failover.reserve"
_CHECK_INTERVAL = 1.0


class FailoverReserve:
    def __init__(self, store: StoreService, directory: Path) -> None:
        self._store = store
        self._directory = directory

    async def run(self) -> None:
        while True:
            is_recovering = any(
                self._store.node_id in partition.replicas and not partition.is_clean
                for partition in self._store.placement.partitions
            )
            await asyncio.to_thread(
                adjust_space_reserve, self._directory, _RESERVE_NAME, may_release=is_recovering
            )
            await asyncio.sleep(_CHECK_INTERVAL)
