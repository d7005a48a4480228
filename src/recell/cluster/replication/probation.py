"""The controller's record of which slow nodes are on probation, and until when. It performs no I/O."""

import collections
import dataclasses
import math
from collections.abc import Collection, Iterable, Mapping

from recell.cluster.placement import Member, NodeId, Placement, Probation
from recell.cluster.replication.messages import Heartbeat
from recell.cluster.replication.outliers import find_slow_disks, find_slow_responders

# A node is slow once it has been an outlier for this long without interruption.
CONFIRMATION_DURATION = 1.5
# The same for a disk whose latency the node's own index updates can explain. Under load they never end.
INDEX_UPDATE_CONFIRMATION_DURATION = 10.0
# Each probation is twice as long as the previous one, unless that ended RELAPSE_INTERVAL ago.
MIN_PROBATION_DURATION = 10.0
MAX_PROBATION_DURATION = 1800.0
RELAPSE_INTERVAL = 3600.0
# At most one of this many machines has nodes evicted as slow at a time. A smaller cluster evicts from one.
MACHINES_PER_EVICTION = 4
# A process is slow too if it is declared down this often in FAILURE_INTERVAL, unless processes were declared
# down twice on more machines than may be evicted.
MAX_FAILURE_COUNT = 3
FAILURE_INTERVAL = 60.0
# The copies that replace an evicted node's may take this share of each receiver's available space.
MAX_EVICTION_SPACE_SHARE = 0.5

# A controller that was paused has outdated heartbeats, so the pause counts as at most this many seconds.
_MAX_TIME_STEP = 1.0


@dataclasses.dataclass
class _NodeRecord:
    """The times are those of `ProbationTracker._time`."""

    boot_id: str = ""
    machine: str = ""
    was_up: bool = False
    failure_times: list[float] = dataclasses.field(default_factory=list)
    confirmed_share: float = 0.0
    """The part of its confirmation duration for which the node has been an outlier without interruption."""
    last_unhealthy_time: float = 0.0
    """When it was last slow or down."""
    last_probation_time: float = -math.inf
    probation_duration: float = 0.0


class ProbationTracker:
    def __init__(self, now: float) -> None:
        self.should_probe_disks = False
        """Whether a disk is an outlier that only current latencies of the idle nodes can confirm."""
        self._records: dict[NodeId, _NodeRecord] = {}
        self._time = 0.0
        self._assessment_time = now

    def assess_nodes(
        self,
        placement: Placement,
        members: Mapping[NodeId, Member],
        heartbeats: Mapping[NodeId, Heartbeat],
        now: float,
    ) -> dict[NodeId, Probation]:
        """Return the successor of `placement.probations`. `members` is the failure detector's assessment."""
        time_step = min(now - self._assessment_time, _MAX_TIME_STEP)
        self._time += time_step
        self._assessment_time = now
        self._update_records(placement, members)
        reports = {
            node_id: heartbeats[node_id].latencies
            for node_id, member in members.items()
            if member.is_up and node_id in heartbeats
        }
        machines = {node_id: member.machine for node_id, member in members.items()}
        slow_disks = find_slow_disks(reports, machines, placement.probations)
        suspect_disks = find_slow_disks(reports, machines, placement.probations, index_update_allowance=0.0)
        self.should_probe_disks = not suspect_disks.keys() <= placement.probations.keys()
        # A node that is denied the CPU also measures slow writes.
        outliers = slow_disks | find_slow_responders(reports, machines, placement.probations)
        probations = {}
        for node_id, record in self._records.items():
            probation = placement.probations.get(node_id)
            if probation and probation.boot_id != record.boot_id:
                probation = None
            duration = CONFIRMATION_DURATION if node_id in outliers else INDEX_UPDATE_CONFIRMATION_DURATION
            reason = outliers.get(node_id) or suspect_disks.get(node_id)
            record.confirmed_share = record.confirmed_share + time_step / duration if reason else 0.0
            confirmed_reason = reason if record.confirmed_share >= 1 else None
            if probation := self._assess_node(record, probation, confirmed_reason, node_id in reports):
                probations[node_id] = probation
        return probations

    def _update_records(self, placement: Placement, members: Mapping[NodeId, Member]) -> None:
        self._records = {node_id: self._records.get(node_id) or _NodeRecord() for node_id in members}
        for node_id, record in self._records.items():
            member = placement.members.get(node_id)
            is_up = bool(member and member.is_up)
            if record.boot_id != members[node_id].boot_id:
                record.boot_id, record.failure_times = members[node_id].boot_id, []
                record.confirmed_share, is_up = 0.0, False
            elif record.was_up and not is_up and node_id not in placement.probations:
                record.failure_times.append(self._time)
            record.was_up, record.machine = is_up, members[node_id].machine
            record.failure_times = [
                item for item in record.failure_times if item > self._time - FAILURE_INTERVAL
            ]

    def _assess_node(
        self, record: _NodeRecord, probation: Probation | None, reason: str | None, is_live: bool
    ) -> Probation | None:
        if is_live and not probation and self._is_unsteady(record):
            reason = (
                f"unsteady: it stopped answering {len(record.failure_times)} times in {FAILURE_INTERVAL:g} s"
            )
        if reason or not is_live:
            record.last_unhealthy_time = self._time
        if probation:
            record.last_probation_time, record.probation_duration = self._time, probation.duration
            record.failure_times.clear()
            return probation if self._time - record.last_unhealthy_time < probation.duration else None
        if reason is None:
            return None
        is_relapse = self._time - record.last_probation_time < RELAPSE_INTERVAL
        duration = 2 * record.probation_duration if is_relapse else MIN_PROBATION_DURATION
        return Probation(record.boot_id, reason, min(duration, MAX_PROBATION_DURATION))

    def _is_unsteady(self, record: _NodeRecord) -> bool:
        if len(record.failure_times) < MAX_FAILURE_COUNT:
            return False
        records = self._records.values()
        unsteady_machines = {item.machine for item in records if len(item.failure_times) > 1}
        return len(unsteady_machines) <= compute_eviction_limit(item.machine for item in records)


def compute_eviction_limit(machines: Iterable[str]) -> int:
    """Return how many of the distinct `machines` may have evicted nodes at a time."""
    return max(1, len(set(machines)) // MACHINES_PER_EVICTION)


def has_space_for_eviction(
    placement: Placement,
    successor: Placement,
    node_ids: Collection[NodeId],
    heartbeats: Mapping[NodeId, Heartbeat],
) -> bool:
    """Return whether the machines that replace `node_ids` in `successor` can store their new partitions.

    A full disk refuses writes until GC compacts it, while a slow one only delays them. The nodes of a machine
    may share one disk.
    """
    added_bytes: dict[str, float] = collections.defaultdict(float)
    receiver_ids = set()
    for node_id in node_ids:
        indexes = [
            index for index, partition in enumerate(successor.partitions) if node_id in partition.target
        ]
        for index in indexes:
            for receiver_id in (
                set(successor.partitions[index].replicas) - placement.partitions[index].holders.keys()
            ):
                if not heartbeats.keys() >= {node_id, receiver_id}:
                    return False
                added_bytes[successor.members[receiver_id].machine] += heartbeats[node_id].used_bytes / len(
                    indexes
                )
                receiver_ids.add(receiver_id)
    return all(
        added_bytes[successor.members[receiver_id].machine]
        <= MAX_EVICTION_SPACE_SHARE * heartbeats[receiver_id].available_bytes
        for receiver_id in receiver_ids
    )
