"""Holds disk space for a failover, after which a replica must rewrite an entry before it returns it."""

import asyncio
from pathlib import Path

from recell.cluster.store_service import StoreService
from recell.storage.node_storage import NodeStorage
from recell.storage.space_reserve import RESERVE_SIZE, adjust_space_reserve

_RESERVE_NAME = "failover.reserve"
_MIN_RESERVE_SIZE = 256 << 10
# A failover adds the lost node's entries to both the log and the index, which merges then copy.
_INDEX_SIZE_FACTOR = 4
# The bytes by which a row that is still only in the log will extend the index.
_ROW_SIZE = 256
_CHECK_INTERVAL = 1.0


class FailoverReserve:
    def __init__(self, store: StoreService, storage: NodeStorage, directory: Path) -> None:
        self._storage = storage
        self._store = store
        self._directory = directory

    async def run(self) -> None:
        while True:
            is_recovering = any(
                self._store.node_id in partition.replicas and not partition.is_clean
                for partition in self._store.placement.partitions
            )
            engine = self._storage.engine
            index_size = engine.index.size + _ROW_SIZE * engine.table.unindexed_row_count
            await asyncio.to_thread(self._adjust_reserve, index_size, is_recovering)
            await asyncio.sleep(_CHECK_INTERVAL)

    def _adjust_reserve(self, index_size: int, is_recovering: bool) -> None:
        size = max(_MIN_RESERVE_SIZE, min(_INDEX_SIZE_FACTOR * index_size, RESERVE_SIZE))
        adjust_space_reserve(self._directory, _RESERVE_NAME, size, may_release=is_recovering)
