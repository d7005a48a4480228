"""The elected store node that turns heartbeats into placement maps.

Every new map is a conditional write, so two controllers at once cost time but never safety.
"""

import asyncio
import collections
import itertools
import logging
from collections.abc import Callable, Collection, Iterable

import msgspec
from msgspec.structs import replace

from recell.cluster.concurrency import Notifier, run_concurrently
from recell.cluster.coordinator import Coordinator
from recell.cluster.placement import NodeId, Placement
from recell.cluster.replication.busy_reports import BUSY_PREFIX
from recell.cluster.replication.failure_detector import FailureDetector
from recell.cluster.replication.messages import Heartbeat, HeartbeatReply
from recell.cluster.replication.planner import plan_placement
from recell.cluster.replication.probation import (
    ProbationTracker,
    compute_eviction_limit,
    has_space_for_eviction,
)
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection

LEASE_KEY = "replication/controller"
RENEWAL_INTERVAL = 0.35
HEARTBEAT_INTERVAL = 0.25
# How long the first placement waits for all configured nodes.
BOOTSTRAP_TIMEOUT = 5.0

_TICK_INTERVAL = 0.1
# Every member reads each new map from the coordinator, so finished recoveries are published in batches.
_RECOVERY_DELAY_PER_MEMBER = 0.02

_logger = logging.getLogger(__name__)


class Lease(msgspec.Struct):
    """The controller rewrites this record to show that it is alive."""

    node_id: NodeId = ""
    address: str = ""
    generations: dict[NodeId, int] = {}


class Controller:
    """One node's term as the controller."""

    def __init__(
        self,
        tracker: PlacementTracker,
        coordinator: Coordinator,
        previous: Lease,
        seed_ids: Collection[NodeId],
    ) -> None:
        self._tracker = tracker
        self._coordinator = coordinator
        self._seed_ids = seed_ids
        self._detector = FailureDetector(
            tracker.node_id, previous.generations, len(tracker.placement.members)
        )
        self._detector.suspect_node(previous.node_id)
        self._probations = ProbationTracker(asyncio.get_running_loop().time())
        self._lease_revision = 0
        self._connections: dict[NodeId, Connection] = {}
        self._node_joined = Notifier()
        self._publication_time = 0.0
        self._is_traversal_waiting = False

    async def write_lease(self, expected_revision: int) -> None:
        """Raises ClusterUnavailableError unless this node holds the lease afterwards."""
        lease = Lease(self._tracker.node_id, self._tracker.member.address, self._detector.generations)
        snapshot = await self._coordinator.transact(
            {LEASE_KEY: expected_revision}, {LEASE_KEY: msgspec.msgpack.encode(lease)}, [BUSY_PREFIX]
        )
        if snapshot is None:
            raise ClusterUnavailableError("another node holds the controller lease")
        self._lease_revision = snapshot.revision
        for node_id, record in snapshot.select_prefix(BUSY_PREFIX).items():
            if record.revision > expected_revision:
                self._detector.record_busy_report(node_id)

    async def run(self) -> None:
        """Raises ClusterUnavailableError when the term ends."""
        await run_concurrently([self._renew_lease(), self._advance_time(), self._reconfigure()])

    async def receive_heartbeat(self, heartbeat: Heartbeat, peer: Connection | None) -> HeartbeatReply:
        tracker, node_id = self._tracker, heartbeat.node_id
        if peer is not None and self._connections.get(node_id) is not peer:
            self._connections[node_id] = peer
            peer.add_close_callback(lambda: self._detector.suspect_node(node_id))
        await tracker.require_version(heartbeat.version)
        self._detector.record_heartbeat(heartbeat, tracker.placement.members)
        if heartbeat.member.boot_id != heartbeat.previous_boot_id:
            self._node_joined.notify_all()
        if heartbeat.version == tracker.placement.version:
            await tracker.changed.wait(HEARTBEAT_INTERVAL)
        return HeartbeatReply(
            tracker.placement.version, self._probations.should_probe_disks, self._is_traversal_waiting
        )

    async def _renew_lease(self) -> None:
        was_evicted = self._tracker.is_evicted
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL)
            if self._tracker.is_evicted and not was_evicted:
                raise ClusterUnavailableError("the controller is slow, and leaves the lease to another node")
            if len({*self._seed_ids, *self._tracker.placement.members}) > 1:
                await self.write_lease(self._lease_revision)

    async def _advance_time(self) -> None:
        # Counting ticks keeps a controller that was itself paused from declaring the other nodes down.
        while True:
            await asyncio.sleep(_TICK_INTERVAL)
            self._detector.time += _TICK_INTERVAL

    async def _reconfigure(self) -> None:
        while True:
            placement = self._tracker.placement
            successor = placement if self._is_awaiting_nodes(placement) else self._plan_successor(placement)
            if successor is placement:
                await self._node_joined.wait(_TICK_INTERVAL)
                if placement.is_restored:
                    await self._tracker.refresh()  # Removing an awaited node does not change the version.
            elif await self._tracker.publish_placement(successor):
                self._publication_time = self._detector.time
                _log_member_changes(placement, successor)

    def _is_awaiting_nodes(self, placement: Placement) -> bool:
        reported_ids = self._detector.heartbeats.keys()
        if placement.is_restored:
            return not reported_ids >= set(placement.list_awaited_nodes())
        is_bootstrapping = not placement.version and self._detector.time < BOOTSTRAP_TIMEOUT
        return is_bootstrapping and not reported_ids >= set(self._seed_ids)

    def _plan_successor(self, placement: Placement) -> Placement:
        members, lost_disks = self._detector.assess_members(placement)
        members = {node: item for node, item in members.items() if placement.is_node_awaited.get(node, True)}
        for node_id in lost_disks:
            _logger.warning("store node %s returned with an empty or outdated disk", node_id)
        heartbeats = self._detector.heartbeats.values()
        requests = [
            item.deferred_node_ids
            for item in heartbeats
            if item.deferred_node_ids is not None and item.node_id in members and members[item.node_id].is_up
        ]
        self._is_traversal_waiting = bool(requests)
        is_due = self._detector.time - self._publication_time >= _RECOVERY_DELAY_PER_MEMBER * len(members)
        recovered_epochs = _merge_epochs(item.recovered_epochs for item in heartbeats if is_due)
        # Only GC needs this step, which makes a node that is down briefly copy its records again.
        record_epochs = _merge_epochs(item.record_epochs for item in heartbeats if is_due and requests)
        damaged_ids = {item.node_id for item in heartbeats if item.has_corrupt_blobs}
        needed_ids = {
            node_id
            for partition in (placement.partitions if damaged_ids else ())
            if not damaged_ids.isdisjoint(partition.replicas + partition.sources)
            for node_id in partition.holders
        }
        deferred_ids = {
            node_id
            for node_id in itertools.chain.from_iterable(requests)
            if node_id in placement.members
            and not placement.members[node_id].is_up
            and node_id not in needed_ids
        }
        deferred_ids |= {
            item.node_id
            for item in heartbeats
            if item.is_disk_full and item.node_id in members and _needs_recovery(placement, item.node_id)
        }
        now = asyncio.get_running_loop().time()
        probations = self._probations.assess_nodes(placement, members, self._detector.heartbeats, now)

        def plan_without(node_ids: Collection[NodeId]) -> Placement:
            planned = {
                node: replace(item, is_up=False) if node in node_ids else item
                for node, item in members.items()
            }
            return plan_placement(placement, planned, lost_disks, recovered_epochs, record_epochs, probations)

        def can_evict(node_ids: list[NodeId]) -> bool:
            # A node that is listed as down has been replaced already.
            new_ids = [node_id for node_id in node_ids if node_id not in placement.down_versions]
            return not new_ids or has_space_for_eviction(
                placement, plan_without(node_ids), new_ids, self._detector.heartbeats
            )

        slow_ids_by_machine = collections.defaultdict(list)
        for node_id in sorted(probations):
            if members[node_id].is_up and node_id not in needed_ids:
                slow_ids_by_machine[members[node_id].machine].append(node_id)
        slow_groups = list(filter(can_evict, slow_ids_by_machine.values()))
        slow_groups.sort(key=placement.down_versions.keys().isdisjoint)
        eviction_limit = compute_eviction_limit(member.machine for member in members.values())
        return _plan_exclusions(plan_without, deferred_ids, slow_groups, eviction_limit)


def _plan_exclusions(
    plan_without: Callable[[Collection[NodeId]], Placement],
    deferred_ids: set[NodeId],
    slow_groups: list[list[NodeId]],
    max_eviction_count: int,
) -> Placement:
    """Leave out `deferred_ids` and the first `slow_groups`, as far as that makes no partition unavailable."""
    successor = plan_without(deferred_ids.union(*slow_groups[:max_eviction_count]))
    if not (deferred_ids or slow_groups) or not successor.unavailable_count:
        return successor
    successor, evicted_groups = plan_without(deferred_ids), list[list[NodeId]]()
    if deferred_ids and successor.unavailable_count:
        successor, deferred_ids = plan_without(()), set()
    for group in slow_groups:
        if len(evicted_groups) < max_eviction_count:
            candidate = plan_without(deferred_ids.union(group, *evicted_groups))
            if candidate.unavailable_count == successor.unavailable_count:
                successor = candidate
                evicted_groups.append(group)
    return successor


def _needs_recovery(placement: Placement, node_id: NodeId) -> bool:
    """Return whether `node_id` would have to write in order to serve reads."""
    member = placement.members.get(node_id)
    return not (member and member.is_up) or any(
        node_id in partition.replicas and not partition.is_clean for partition in placement.partitions
    )


def _merge_epochs(reports: Iterable[dict[int, int]]) -> dict[int, int]:
    """Return the highest epoch that `reports` give for each partition index."""
    return dict(sorted(item for report in reports for item in report.items()))


def _log_member_changes(previous: Placement, placement: Placement) -> None:
    for node_id, member in placement.members.items():
        if member != previous.members.get(node_id):
            state = "up" if member.is_up else "down"
            _logger.info("placement %d: store node %s is %s", placement.version, node_id, state)
    for node_id in placement.probations.keys() - previous.probations.keys():
        _logger.warning("store node %s is on probation (%s)", node_id, placement.probations[node_id].reason)
