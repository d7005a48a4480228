"""Delays the copying of old data to a substitute, because the absent node will probably return."""

import asyncio

from recell.cluster.placement import Placement
from recell.cluster.replication.messages import StreamKind
from recell.cluster.replication.tracker import PlacementTracker
from recell.storage.engine import StorageEngine

# The period is a second for this many stored bytes, so a small store soon has all of its copies again.
BYTES_PER_GRACE_SECOND = 2_000_000
# Old data has one live copy meanwhile, so this covers only a restart or a short pause (journal/catch-up.md).
MAX_GRACE_PERIOD = 5.0
# Records wait for this fraction of the period while GC, fsck or usage accounting needs them.
TRAVERSAL_FRACTION = 0.05


class GracePeriod:
    """New writes and whatever clients read go to the substitute at once."""

    def __init__(self, tracker: PlacementTracker, engine: StorageEngine) -> None:
        self.is_traversal_waiting = False
        self._tracker = tracker
        self._engine = engine
        # By partition index, when this process saw its recovery begin. Further epochs do not extend it.
        self._start_times: dict[int, float] = {}
        tracker.callbacks.append(self._apply_placement)

    def select_due_steps(self, steps: list[tuple[int, StreamKind]]) -> list[tuple[int, StreamKind]]:
        """Return the `steps`, each a partition index and a kind of data, that the backfill may begin."""
        now, placement = asyncio.get_running_loop().time(), self._tracker.placement
        duration = min(self._engine.files.get_used_bytes() / BYTES_PER_GRACE_SECOND, MAX_GRACE_PERIOD)
        durations = {
            StreamKind.RECORDS: duration * (TRAVERSAL_FRACTION if self.is_traversal_waiting else 1),
            StreamKind.BLOBS: duration,
        }
        return [
            (index, kind)
            for index, kind in steps
            if not _is_awaiting_base(placement, index) or now >= self._start_times[index] + durations[kind]
        ]

    def _apply_placement(self) -> None:
        now = asyncio.get_running_loop().time()
        self._start_times = {
            index: self._start_times.get(index, now)
            for index, partition in enumerate(self._tracker.placement.partitions)
            if not partition.is_clean
        }


def _is_awaiting_base(placement: Placement, index: int) -> bool:
    """Return whether the return of one absent node would complete the recovery of the partition at `index`.

    A set in `history` with too few nodes has lost a disk, and a draining holder waits for the recovery.
    """
    partition = placement.partitions[index]
    return (
        set(partition.target) == set(partition.base)
        and len(set(partition.base) - set(partition.replicas)) == 1
        and all(len(nodes) == placement.replica_count for nodes in partition.history)
        and not any(placement.members[node_id].is_draining for node_id in partition.holders)
    )
