"""The controller's judgement of which members are up, from their heartbeats. It performs no I/O."""

import collections
import itertools
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from recell.cluster.placement import Member, NodeId, Placement
from recell.cluster.replication.admission import can_replace_disk, can_trust_disk
from recell.cluster.replication.messages import DiskMark, FinalMark, Heartbeat

FAILURE_TIMEOUT = 2.0
# The timeout for a node whose connection closed, or that stopped renewing the controller lease.
SUSPECT_TIMEOUT = 0.6
# A node that reports being busy stays up for this long after its last heartbeat, in case its loop is endless.
MAX_BUSY_DURATION = 30.0
# A new controller needs this much longer for each member, all of which connect at once.
HANDSHAKE_TIME_PER_MEMBER = 0.02


class FailureDetector:
    """`time` is the number of seconds for which this controller has been running. The caller advances it."""

    def __init__(self, controller_id: NodeId, generations: Mapping[NodeId, int], member_count: int) -> None:
        self.time = 0.0
        self.generations = dict(generations)
        """The highest disk generation that each node has reported."""
        self.heartbeats: dict[NodeId, Heartbeat] = {}
        self._marks: dict[NodeId, DiskMark] = {}
        self._final_marks: dict[NodeId, dict[NodeId, FinalMark]] = collections.defaultdict(dict)
        self._controller_id = controller_id
        self._initial_deadline = FAILURE_TIMEOUT + HANDSHAKE_TIME_PER_MEMBER * member_count
        self._deadlines: dict[NodeId, float] = {}
        self._heartbeat_times: dict[NodeId, float] = {}
        self._busy_deadlines: dict[NodeId, float] = {}
        # The positions, in the order of arrival, of the first and the last two heartbeats of each boot.
        self._arrival_numbers = itertools.count()
        self._first_arrivals: dict[NodeId, int] = {}
        self._previous_arrivals: dict[NodeId, int] = {}
        self._last_arrivals: dict[NodeId, int] = {}

    def record_heartbeat(self, heartbeat: Heartbeat, members: Mapping[NodeId, Member]) -> None:
        node_id = heartbeat.node_id
        if _is_from_current_boot(heartbeat, members):
            self._previous_arrivals[node_id] = self._last_arrivals.get(node_id, -1)
            self._last_arrivals[node_id] = next(self._arrival_numbers)
            previous = self.heartbeats.get(node_id)
            if previous is None or previous.member.boot_id != heartbeat.member.boot_id:
                self._first_arrivals[node_id] = self._last_arrivals[node_id]
            self.heartbeats[node_id] = heartbeat
            self._deadlines[node_id] = self.time + FAILURE_TIMEOUT
            self._heartbeat_times[node_id] = self.time
            for node, generation in {
                **heartbeat.witnessed_generations,
                node_id: heartbeat.generation,
            }.items():
                self.generations[node] = max(self.generations.get(node, 0), generation)
            self._record_marks(heartbeat)

    def record_busy_report(self, node_id: NodeId) -> None:
        """Excuse the missed heartbeats and probes of `node_id`. It does not return if it has timed out."""
        is_endless = self.time - self._heartbeat_times.get(node_id, 0.0) > MAX_BUSY_DURATION
        if self.time < self._get_deadline(node_id) and not is_endless:
            self._busy_deadlines[node_id] = self.time + FAILURE_TIMEOUT
            self._deadlines[node_id] = max(self._get_deadline(node_id), self.time + FAILURE_TIMEOUT)

    def suspect_node(self, node_id: NodeId) -> None:
        self._deadlines[node_id] = min(self._get_deadline(node_id), self.time + SUSPECT_TIMEOUT)

    def assess_members(self, placement: Placement) -> tuple[dict[NodeId, Member], list[NodeId]]:
        """Return the present state of the members, and those that rejoin with an empty or outdated disk."""
        members = placement.members
        heartbeats = {
            node_id: item for node_id, item in self.heartbeats.items() if _is_from_current_boot(item, members)
        }
        lost_disks, waiting_ids = self._assess_disks(placement, heartbeats)
        assessed = dict(members)
        for node_id, heartbeat in heartbeats.items():
            previous = members.get(node_id, heartbeat.member)
            if node_id in lost_disks:
                # The node stays down until it has seen that it holds nothing, and erased its records.
                heartbeat.member = replace(heartbeat.member, is_up=False)
            if node_id in waiting_ids:
                assessed[node_id] = replace(previous, is_up=False)
            else:
                assessed[node_id] = replace(heartbeat.member, is_draining=previous.is_draining)
        live = {
            member.boot_id: node_id
            for node_id, member in assessed.items()
            if member.is_up and self.time < self._get_deadline(node_id)
        }
        usable = set(live.values()) - self._select_disconnected(live, members)
        return {node: replace(member, is_up=node in usable) for node, member in assessed.items()}, lost_disks

    def _record_marks(self, heartbeat: Heartbeat) -> None:
        marks = list(heartbeat.partner_marks.items())
        if heartbeat.stop_mark:
            marks.append((heartbeat.node_id, heartbeat.stop_mark.mark))
        for item in heartbeat.final_marks:
            marks.append((item.node_id, item.mark))
            known = self._final_marks[item.node_id].get(item.partner_id, item)
            if item.down_version >= known.down_version:
                self._final_marks[item.node_id][item.partner_id] = item
        for node_id, mark in marks:
            self._marks[node_id] = max(mark, self._marks.get(node_id, mark))

    def _assess_disks(
        self, placement: Placement, heartbeats: Mapping[NodeId, Heartbeat]
    ) -> tuple[list[NodeId], set[NodeId]]:
        """Return the restarted nodes that may join with a changed disk, and those that may not join yet."""
        members = placement.members
        is_disk_changed = {
            node_id: item.member.disk_id != members[node_id].disk_id
            or item.generation < self.generations[node_id]
            or (item.generation, item.commit_count) < self._marks.get(node_id, (0, 0))
            for node_id, item in heartbeats.items()
            if node_id in members and item.member.boot_id != members[node_id].boot_id
        }

        waiting_ids: set[NodeId] = set()

        def can_join(node_id: NodeId) -> bool:
            # An earlier heartbeat may come from a node that has failed or lost its disk in the same outage.
            first_arrival = self._first_arrivals[node_id]
            running_ids = [other for other in heartbeats if self._last_arrivals[other] > first_arrival]
            if is_disk_changed[node_id]:
                intact_ids = [other for other in running_ids if not is_disk_changed.get(other)]
                return can_replace_disk(placement, node_id, heartbeats, intact_ids)
            stop_mark = heartbeats[node_id].stop_mark
            if stop_mark and stop_mark.boot_id == members[node_id].boot_id:
                return True
            # A partner that waits with an intact disk corrects nothing. A partner's first heartbeat after
            # this node's may have been delayed, and have marks from before the node's last write.
            partner_ids = [
                other
                for other in running_ids
                if self._previous_arrivals[other] > first_arrival
                and (other not in waiting_ids or is_disk_changed[other])
            ]
            partner_ids += [
                item.partner_id
                for item in self._final_marks[node_id].values()
                if item.down_version == placement.down_versions.get(node_id)
            ]
            return can_trust_disk(placement, node_id, heartbeats[node_id].generation, partner_ids)

        while refused_ids := set(itertools.filterfalse(can_join, is_disk_changed.keys() - waiting_ids)):
            waiting_ids |= refused_ids
        changed_ids = [node_id for node_id, is_changed in is_disk_changed.items() if is_changed]
        return [node_id for node_id in changed_ids if node_id not in waiting_ids], waiting_ids

    def _get_deadline(self, node_id: NodeId) -> float:
        return self._deadlines.get(node_id, self._initial_deadline)

    def _select_disconnected(
        self, live: Mapping[str, NodeId], members: Mapping[NodeId, Member]
    ) -> set[NodeId]:
        """Return a small set of nodes without which all others in `live` (by boot id) reach each other."""
        busy_ids = {node_id for node_id, deadline in self._busy_deadlines.items() if self.time < deadline}
        up_ids = {node_id for node_id, member in members.items() if member.is_up}
        failed_probes = {
            (node_id, live[boot_id])
            for node_id, heartbeat in self.heartbeats.items()
            for boot_id in heartbeat.unreachable_boot_ids
            if boot_id in live and heartbeat.member.boot_id in live
            # A node that is down is probed until it answers. Its report must not bring it back earlier.
            if busy_ids.isdisjoint((node_id, live[boot_id])) or not up_ids >= {node_id, live[boot_id]}
        }
        machines = {node_id: heartbeat.member.machine for node_id, heartbeat in self.heartbeats.items()}
        machines |= {node_id: member.machine for node_id, member in members.items()}
        down_ids = machines.keys() - up_ids
        # Keeping only the first choice would take out the partners of one unreachable node, one by one.
        return min(
            (self._cover_links(failed_probes, machines, preferred_ids) for preferred_ids in (down_ids, ())),
            key=lambda node_ids: len(set(map(machines.get, node_ids))),
        )

    def _cover_links(
        self,
        failed_probes: Collection[tuple[NodeId, NodeId]],
        machines: Mapping[NodeId, str],
        preferred_ids: Collection[NodeId],
    ) -> set[NodeId]:
        """Return at least one end of each of `failed_probes`, which are pairs of a sender and a receiver."""
        broken_links = set(map(frozenset, failed_probes))
        unanswered_counts = collections.Counter(receiver_id for _, receiver_id in failed_probes)
        disconnected: set[NodeId] = set()
        while broken_links:
            link_counts = collections.Counter(node for link in broken_links for node in link)
            machine_counts = collections.Counter(map(machines.get, link_counts.elements()))
            # Nodes of both ends of one broken link between machines could be a whole replica set.
            disconnected_machines = set(map(machines.get, disconnected))
            *_, node_id = max(
                (
                    node in preferred_ids,
                    machines[node] in disconnected_machines,
                    machine_counts[machines[node]],
                    count,
                    machines[node] != machines.get(self._controller_id),
                    unanswered_counts[node],
                    node,
                )
                for node, count in link_counts.items()
            )
            disconnected.add(node_id)
            broken_links = {link for link in broken_links if node_id not in link}
        return disconnected


def _is_from_current_boot(heartbeat: Heartbeat, members: Mapping[NodeId, Member]) -> bool:
    """Return False for a delayed heartbeat from a process that has been replaced or removed."""
    member = members.get(heartbeat.node_id)
    return (member.boot_id if member else "") in (heartbeat.member.boot_id, heartbeat.previous_boot_id)
