"""Finds the controller, and takes over when it fails."""

import asyncio
import logging
from collections.abc import Collection

import msgspec

from recell.cluster.concurrency import Notifier
from recell.cluster.coordinator import Coordinator
from recell.cluster.placement import NodeId
from recell.cluster.replication import messages
from recell.cluster.replication.controller import LEASE_KEY, Controller, Lease
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

# A node reads the lease only after this long without an answered heartbeat.
CONTACT_TIMEOUT = 0.6
# It takes a lease that it has seen unchanged for this long.
LEASE_TIMEOUT = 1.2
# It takes a renewed lease if its holder has been out of contact with most nodes for this long.
ISOLATION_TIMEOUT = 1.5
# A node that was evicted as slow takes the lease only if no other has for this long.
EVICTED_LEASE_TIMEOUT = 5.0

_POLL_INTERVAL = 0.1
_POLL_INTERVAL_PER_MEMBER = 0.002

_logger = logging.getLogger(__name__)


class Election:
    def __init__(
        self, tracker: PlacementTracker, coordinator: Coordinator, peers: Peers, seed_ids: Collection[NodeId]
    ) -> None:
        self.controller: Controller | None = None
        """Set while this node is the controller."""
        self.controller_changed = Notifier()
        self._tracker = tracker
        self._coordinator = coordinator
        self._peers = peers
        self._seed_ids = seed_ids
        self._get_time = asyncio.get_running_loop().time
        self._heartbeat_timeout: asyncio.Timeout | None = None
        self._lease = Lease()
        self._lease_revision = 0
        # When this node last had a heartbeat answered, saw the lease renewed, and saw its holder change.
        self._contact_time = self._renewal_time = self._election_time = float("-inf")

    @property
    def has_contact(self) -> bool:
        return self._get_time() - self._contact_time < CONTACT_TIMEOUT

    def register(self, server: HandlerTable) -> None:
        server.register(messages.HEARTBEAT, self._receive_heartbeat, messages.PEER_ROLES)
        server.register(messages.PROBE, lambda request, peer: self.has_contact, messages.PEER_ROLES)

    async def send_heartbeat(self, heartbeat: messages.Heartbeat) -> messages.HeartbeatReply:
        """Raises ClusterUnavailableError if no controller answers."""
        if self.controller is not None or self._lease.node_id in ("", self._tracker.node_id):
            reply = await self._receive_heartbeat(heartbeat, None)
        else:
            reply = await self._call_controller(heartbeat)
        self._contact_time = self._get_time()
        return reply

    async def run(self) -> None:
        while True:
            if not self.has_contact:
                try:
                    await self._read_lease()
                    if await self._is_lease_available():
                        await self._run_term()
                except ClusterUnavailableError as error:
                    _logger.debug("controller election: %s", error)
                    self._renewal_time = self._election_time = self._get_time()
            member_count = len(self._tracker.placement.members)
            await asyncio.sleep(_POLL_INTERVAL + _POLL_INTERVAL_PER_MEMBER * member_count)

    async def _call_controller(self, heartbeat: messages.Heartbeat) -> messages.HeartbeatReply:
        try:
            async with asyncio.timeout(None) as self._heartbeat_timeout:
                return await self._peers.connections.call(
                    self._lease.address, messages.HEARTBEAT, heartbeat, LEASE_TIMEOUT
                )
        except TimeoutError:
            raise ClusterUnavailableError("the controller has changed") from None
        finally:
            self._heartbeat_timeout = None

    def _announce_controller(self) -> None:
        """Abandon the heartbeat in flight, so that the next one reaches the new controller at once."""
        if self._heartbeat_timeout is not None and not self._heartbeat_timeout.expired():
            self._heartbeat_timeout.reschedule(self._get_time())
        self.controller_changed.notify_all()

    async def _receive_heartbeat(
        self, heartbeat: messages.Heartbeat, peer: Connection | None
    ) -> messages.HeartbeatReply:
        if self.controller is None:
            raise ClusterUnavailableError(f"{self._tracker.node_id} is not the controller")
        return await self.controller.receive_heartbeat(heartbeat, peer)

    async def _read_lease(self) -> None:
        snapshot = await self._coordinator.read(LEASE_KEY)
        value, revision = snapshot.get_value(LEASE_KEY), snapshot.get_revision(LEASE_KEY)
        lease = msgspec.msgpack.decode(value, type=Lease) if value else Lease()
        if revision != self._lease_revision:
            self._renewal_time = self._get_time()
        if (lease.node_id, lease.address) != (self._lease.node_id, self._lease.address):
            self._election_time = self._get_time()
            self._announce_controller()
        self._lease, self._lease_revision = lease, revision

    async def _is_lease_available(self) -> bool:
        now = self._get_time()
        if self._tracker.is_evicted:
            return now - self._renewal_time >= EVICTED_LEASE_TIMEOUT
        if self._lease.node_id in ("", self._tracker.node_id) or now - self._renewal_time >= LEASE_TIMEOUT:
            return True
        if now - max(self._election_time, self._contact_time) < ISOLATION_TIMEOUT:
            return False
        holder = self._lease.node_id
        if not (await self._peers.poll_lost_contact(holder) or await self._can_end_outage(holder)):
            return False
        await self._read_lease()
        return self._lease.node_id == holder

    async def _can_end_outage(self, holder: NodeId) -> bool:
        """A controller that is cut off from a minority takes those nodes out, which may be a replica set."""
        await self._tracker.refresh()
        is_available = all(partition.replicas for partition in self._tracker.placement.partitions)
        return not is_available and await self._peers.poll_wider_reach(holder)

    async def _run_term(self) -> None:
        controller = Controller(self._tracker, self._coordinator, self._lease, self._seed_ids)
        await controller.write_lease(self._lease_revision)
        await self._tracker.refresh()
        _logger.info("%s is the controller", self._tracker.node_id)
        self._lease = Lease(self._tracker.node_id)
        self.controller = controller
        self._announce_controller()
        try:
            await controller.run()
        finally:
            self.controller = None
            self._contact_time = float("-inf")
