"""Calls to other store nodes, and monitoring of the links to them."""

import asyncio

from recell.cluster.node_connections import NodeConnections
from recell.cluster.placement import Member, NodeId, Partition
from recell.cluster.replication.messages import PROBE
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.rpc.method import Method, Request, Response
from recell.rpc.pool import ConnectionPool
from recell.storage.latency import LatencyWindow

PROBE_INTERVAL = 0.25
PROBE_TIMEOUT = 1.5
# A link is broken after two or more consecutive probes have failed over this long.
LINK_TIMEOUT = 2.4
# Polling every member would cost a TLS handshake for each pair of nodes.
MAX_VOTER_COUNT = 4


class Peers:
    def __init__(self, tracker: PlacementTracker, pool: ConnectionPool, bulk_pool: ConnectionPool) -> None:
        self.connections = NodeConnections(pool)
        self._bulk_connections = NodeConnections(bulk_pool)
        self._tracker = tracker
        self._live_addresses: set[str] = set()
        self._needed_members: dict[str, Member] = {}
        self._unreachable_boot_ids: set[str] = set()
        self._round_trips: dict[str, LatencyWindow] = {}
        tracker.callbacks.append(self._apply_placement)

    async def call(
        self, node_id: NodeId, method: Method[Request, Response], request: Request, *, is_bulk: bool = False
    ) -> Response:
        """Raises ClusterUnavailableError as soon as the placement map lists `node_id` as down."""
        member = self._tracker.placement.members.get(node_id)
        if member is None or not member.is_up:
            raise ClusterUnavailableError(f"store node {node_id} is down")
        connections = self._bulk_connections if is_bulk else self.connections
        return await connections.call(member.address, method, request)

    def list_evicted_partners(self, partition: Partition) -> list[Member]:
        """Return the target replicas of `partition` that are listed as down but answer probes."""
        placement = self._tracker.placement
        members = [placement.members[node] for node in partition.target if node in placement.probations]
        return [
            member
            for member in members
            if not member.is_up
            and member.boot_id in self._needed_members
            and member.boot_id not in self._unreachable_boot_ids
        ]

    def close(self) -> None:
        self.connections.close()
        self._bulk_connections.close()

    def list_unreachable_boot_ids(self) -> list[str]:
        return sorted(self._unreachable_boot_ids)

    def measure_round_trips(self) -> dict[NodeId, float]:
        """Return the recent duration of an answered probe of each monitored node, in seconds."""
        now = asyncio.get_running_loop().time()
        return {
            node_id: window.compute_median(now)
            for node_id, member in self._tracker.placement.members.items()
            if (window := self._round_trips.get(member.boot_id))
        }

    async def poll_lost_contact(self, controller_id: NodeId) -> bool:
        """Return whether most of this node and one on each of the next few machines have no controller."""
        members, node_id = self._tracker.placement.members, self._tracker.node_id
        others = sorted(
            members.keys() - {controller_id, node_id}, key=lambda n: (not members[n].is_up, n < node_id, n)
        )
        excluded_machines = {self._tracker.member.machine}
        if controller_id in members:
            excluded_machines.add(members[controller_id].machine)
        voters: list[Member] = []
        for member in map(members.__getitem__, others):
            if member.machine not in excluded_machines and len(voters) < MAX_VOTER_COUNT:
                excluded_machines.add(member.machine)
                voters.append(member)
        missing_votes = (len(voters) + 1) // 2
        probes = [asyncio.create_task(self._probe_member(member)) for member in voters]
        try:
            for probe in asyncio.as_completed(probes):
                missing_votes -= await probe is False
                if not missing_votes:
                    return True
            return False
        finally:
            for task in probes:
                task.cancel()

    async def poll_wider_reach(self, controller_id: NodeId) -> bool:
        """Return whether this node reaches more members that the controller lacks than it would lose."""
        members = self._tracker.placement.members
        others = [members[node] for node in sorted(members.keys() - {controller_id, self._tracker.node_id})]
        answers = list(zip(others, await asyncio.gather(*map(self._probe_member, others)), strict=True))
        gained_count = sum(not member.is_up and answer is False for member, answer in answers)
        return gained_count > sum(member.is_up and answer is None for member, answer in answers)

    async def run(self) -> None:
        """Probe the peers of this primary, its partners on probation, and unreachable nodes."""
        monitors: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                monitors = {boot_id: task for boot_id, task in monitors.items() if not task.done()}
                for boot_id, member in self._needed_members.items():
                    if boot_id not in monitors:
                        monitors[boot_id] = tasks.create_task(self._monitor_link(member))
                await asyncio.sleep(PROBE_INTERVAL)

    def _apply_placement(self) -> None:
        placement = self._tracker.placement
        live_addresses = {member.address for member in placement.members.values() if member.is_up}
        for address in sorted(self._live_addresses - live_addresses):
            self.connections.disconnect(address)
            self._bulk_connections.disconnect(address)
        self._live_addresses = live_addresses
        own_id = self._tracker.node_id
        needed_ids = [
            node for index in self._tracker.primary_indexes for node in placement.partitions[index].peers
        ]
        if placement.probations and self._tracker.is_up:
            targets = {partition.target for partition in placement.partitions if own_id in partition.target}
            needed_ids += sorted(
                {node for target in targets for node in target} & placement.probations.keys() - {own_id}
            )
        self._needed_members = {
            placement.members[node].boot_id: placement.members[node] for node in needed_ids
        }

    async def _monitor_link(self, member: Member) -> None:
        get_time = asyncio.get_running_loop().time
        success_time, failure_count = get_time(), 0
        round_trips = self._round_trips[member.boot_id] = LatencyWindow()
        while self._is_monitored(member.boot_id):
            start_time = get_time()
            if await self._probe_member(member) is None:
                failure_count += 1
                if failure_count >= 2 and get_time() - success_time >= LINK_TIMEOUT:
                    self._unreachable_boot_ids.add(member.boot_id)
            else:
                success_time, failure_count = get_time(), 0
                round_trips.add_sample(success_time - start_time, success_time)
                self._unreachable_boot_ids.discard(member.boot_id)
            await asyncio.sleep(PROBE_INTERVAL)
        self._unreachable_boot_ids.discard(member.boot_id)
        del self._round_trips[member.boot_id]

    def _is_monitored(self, boot_id: str) -> bool:
        return boot_id in self._needed_members or (
            boot_id in self._unreachable_boot_ids
            and any(member.boot_id == boot_id for member in self._tracker.placement.members.values())
        )

    async def _probe_member(self, member: Member) -> bool | None:
        """Return whether `member` is in contact with a controller, or None if it does not answer."""
        try:
            return await self.connections.call(member.address, PROBE, None, PROBE_TIMEOUT)
        except RecellError:
            return None
