"""Tells the replicas of a primary's clean partitions which of their recent writes all of them have."""

import asyncio
import collections
import contextlib

from recell.cluster.concurrency import run_concurrently
from recell.cluster.placement import NodeId
from recell.cluster.replication.messages import TRIM_WRITES, StreamKind
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.recent_writes import RecentWrites, WritePosition
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import RecellError

TRIM_INTERVAL = 1.0


class LogTrimmer:
    def __init__(
        self, tracker: PlacementTracker, peers: Peers, replicator: Replicator, recent_writes: RecentWrites
    ) -> None:
        self._tracker = tracker
        self._peers = peers
        self._replicator = replicator
        self._recent_writes = recent_writes
        self._trimmed_numbers: dict[tuple[NodeId, ...], int] = collections.defaultdict(int)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TRIM_INTERVAL)
            groups = collections.defaultdict(list)
            for index in sorted(self._tracker.primary_indexes):
                partition = self._tracker.placement.partitions[index]
                if partition.is_clean and partition.backups:
                    groups[partition.backups].append(index)
            end = self._replicator.next_position
            await run_concurrently(self._trim_logs(*group, end) for group in groups.items())

    async def _trim_logs(self, backups: tuple[NodeId, ...], indexes: list[int], end: WritePosition) -> None:
        # A backup logs a whole batch at its last position, which may be that of another partition's write.
        last_number = self._replicator.last_write_numbers.get(backups, 0)
        if last_number <= self._trimmed_numbers[backups] and not self._recent_writes.has_names(indexes):
            return
        with contextlib.suppress(RecellError):
            await self._commit_writes(indexes)
            self._tracker.check_primary(indexes, end[0])
            await run_concurrently(self._peers.call(node, TRIM_WRITES, (indexes, end)) for node in backups)
            self._recent_writes.trim_names(indexes, end)
            self._trimmed_numbers[backups] = end[1] - 1

    async def _commit_writes(self, indexes: list[int]) -> None:
        await run_concurrently(
            self._replicator.commit(kind, indexes) for kind in (StreamKind.RECORDS, StreamKind.BLOBS)
        )
