"""How much of a node's disk the copies of a recovery may use."""

import asyncio
from collections.abc import Collection

from recell.cluster.placement import NodeId, Partition
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import StorageFullError
from recell.storage.engine import REPAIR_RESERVE_FRACTION

# The parts of its reserve that a node keeps while it is filled. A disk may replace an equal one that was
# slightly below its reserve. GC waits for a substitute's records, but they must not fill its disk.
NEW_REPLICA_RESERVE_FRACTION = 0.75
SUBSTITUTE_RECORDS_RESERVE_FRACTION = 0.125
# During a short outage, old blobs leave this part of a substitute's space above its reserve to new work.
NEW_WORK_FRACTION = 0.25
SHORT_OUTAGE_DURATION = 600.0


class CopySpace:
    """Each check raises StorageFullError. Only the nodes that receive a copy need space."""

    def __init__(self, tracker: PlacementTracker, replicator: Replicator) -> None:
        self._tracker = tracker
        self._replicator = replicator
        # By substitute, until when it keeps how many bytes free.
        self._floors: dict[NodeId, tuple[float, float]] = {}
        self._blocked_ids: set[NodeId] = set()
        tracker.callbacks.append(self._apply_placement)

    async def check_record_backfill(self, partition: Partition, indexes: Collection[int]) -> None:
        await self._replicator.recheck_full_backups(indexes)
        for node_id in sorted(set(partition.replicas) - set(partition.target)):
            self._replicator.check_node_space(node_id, SUBSTITUTE_RECORDS_RESERVE_FRACTION)

    async def refresh_spaces(self, partition: Partition, indexes: Collection[int]) -> None:
        if not self._blocked_ids.isdisjoint(partition.backups):
            self._blocked_ids.difference_update(partition.backups)
            await self._replicator.verify_epochs(indexes)
        else:
            await self._replicator.recheck_full_backups(indexes)

    def check_blob_copy(self, partition: Partition, node_id: NodeId, is_backfill: bool) -> None:
        if not is_backfill or node_id in partition.base:
            self._replicator.check_node_space(node_id, REPAIR_RESERVE_FRACTION)
        elif node_id in partition.target:
            self._replicator.check_node_space(node_id, NEW_REPLICA_RESERVE_FRACTION)
        elif space := self._replicator.get_space(node_id):
            space.require_reserve(1.0, node_id)
            now = asyncio.get_running_loop().time()
            floor = space.reserved_bytes + NEW_WORK_FRACTION * (space.free_bytes - space.reserved_bytes)
            end_time, floor = self._floors.setdefault(node_id, (now + SHORT_OUTAGE_DURATION, floor))
            if now < end_time and space.free_bytes < floor:
                self._blocked_ids.add(node_id)
                raise StorageFullError(f"{node_id} keeps {int(floor) >> 20} MiB free for new work")

    def _apply_placement(self) -> None:
        if not self._tracker.placement.down_versions:
            self._floors = {}
