"""A worker's connections to every task queue."""

import asyncio
import logging
import random
from collections.abc import Callable, Sequence
from typing import cast

import msgspec
from msgspec.structs import replace

from recell.cluster.node_connections import NodeConnections
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.protocol import Lease, TaskId
from recell.execution.worker.announcements import CacheAnnouncer
from recell.execution.worker.arbiter import AttemptArbiter
from recell.execution.worker.claims import Claims
from recell.execution.worker.quarantine import Quarantine
from recell.execution.worker.reservations import Reservations
from recell.execution.worker.writers import Writers
from recell.formats.content import Content
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.rpc.background import BackgroundTasks, wait_for_tick
from recell.rpc.connection import Connection
from recell.rpc.pool import ConnectionPool

# A queue that has not answered a pull for this long no longer counts as a source of work.
PULL_TIMEOUT = 0.25
# The connections of a starting worker are spread over this many seconds per queue.
CONNECT_JITTER = 0.02
# The seconds after a stall for which the worker's condition `has_stalled`.
STALL_MEMORY_DURATION = 60.0

_logger = logging.getLogger(__name__)


class QueueListener(msgspec.Struct):
    """`on_preemption` is called when new work arrives, and `on_change` when pulling may be possible."""

    on_lease: Callable[[Lease, Connection], None]
    on_revocation: Callable[[set[TaskId]], None]
    on_preemption: Callable[[], None]
    on_change: Callable[[], None]
    has_free_slot: Callable[[], bool]
    list_cached_contents: Callable[[], list[Content]] = list
    on_cancellation: Callable[[set[TaskId]], None] | None = None
    """Replaces `on_revocation` for the tasks that a queue revokes, whose nested tasks are unwanted too."""
    create_extra_offer: Callable[[], protocol.ExtraSlotOffer | None] | None = None
    reservations: Reservations | None = None


class QueueLinks:
    """Pulls in rotation from the queues that may have work.

    `pool` is separate from that of `store`, so that heartbeats never wait behind uploads.
    """

    def __init__(
        self,
        store: StoreClient,
        pool: ConnectionPool,
        info: protocol.WorkerInfo,
        listener: QueueListener,
        generator: random.Random,
    ) -> None:
        self._store = store
        self._routes = store.routes
        self._node_connections = NodeConnections(pool)
        self.node_id = info.node_id
        self._info = info
        self._deadline = asyncio.get_running_loop().time() + info.remaining_time
        self._listener = listener
        self._reservations = listener.reservations
        self._generator = generator
        self._background = BackgroundTasks()
        self._maintainers: dict[str, asyncio.Task[None]] = {}
        self._connections: dict[str | None, Connection] = {}
        self._lost_addresses: set[str] = set()
        # In the order of the rotation, each with its last grant unless new work has arrived since.
        self._with_work: dict[Connection, protocol.Grant | None] = {}
        self._urgent: dict[Connection, None] = {}  # Those of `_with_work` that precede the rotation.
        self._min_depth = 0
        self._bounded_users: frozenset[str] = frozenset()
        self._pulls: dict[Connection, tuple[int, asyncio.TimerHandle]] = {}
        # The queues that have asked for an extra slot, in rotation, and when the unanswered offer expires.
        self._with_short_work: dict[Connection, None] = {}
        self._offer_deadline = 0.0
        self.announcer = CacheAnnouncer()
        self.claims = Claims(store, self._connections, listener.on_revocation)
        self.claims.on_stall = self._handle_stall
        self._last_stall_time = float("-inf")
        self.arbiter = AttemptArbiter(store, self.claims)
        self.quarantine = Quarantine()
        self._condition = protocol.WorkerCondition()
        self.writers = Writers(self.claims, info.node_id, self._announce_condition)
        pool.list_relays = store.list_relays
        # A busy worker waits for no wake-up, and probing two connections per store node would slow its tasks.
        pool.is_expecting_push = lambda: listener.has_free_slot() and not self._pulls
        store.pool.is_expecting_push = lambda: False
        pool.register(protocol.LIST_OWN_ABANDONED_WRITERS, lambda item, _: self.writers.list_abandoned(item))
        pool.register(protocol.RECORD_FAULT, self._handle_fault)
        pool.register(protocol.WAKE, self._handle_wake)
        pool.register(protocol.PREEMPT, self._handle_preemption)
        pool.register(protocol.GRANT, self._handle_grant)
        pool.register(protocol.REQUEST_EXTRA_SLOT, self._handle_extra_slot_request)
        pool.register(protocol.GRANT_EXTRA, self._handle_extra_grant)
        on_cancellation = listener.on_cancellation or listener.on_revocation
        pool.register(protocol.REVOKE, lambda task_ids, _: on_cancellation(set(task_ids)))

    @property
    def is_connected(self) -> bool:
        return bool(self._connections) and len(self._connections) == len(self._maintainers)

    async def run(self) -> None:
        self._store.add_placement_callback(self._follow_placement)
        self._follow_placement()
        self._background.start_task(self._store.watch_second_node())
        self._background.start_task(self.writers.mark_abandoned_files())
        try:
            while True:
                await wait_for_tick(protocol.HEARTBEAT_INTERVAL)
                self.claims.send_heartbeats()
                self.writers.remove_finished()
                self._announce_condition()
                if self._reservations:  # The task of a reservation may have gone elsewhere.
                    self._reservations.record_release()
                    if self._reservations.list_queues_to_retry():
                        self._listener.on_change()
        finally:
            self._background.cancel_tasks()
            self.arbiter.close()
            self._node_connections.close()

    def request_leases(
        self,
        lease_count: int,
        max_duration: float,
        preferred_groups: Sequence[protocol.GroupId] = (),
        min_depth: int = 0,
        bounded_users: frozenset[str] = frozenset(),
    ) -> None:
        """Pull until `lease_count` leases are on their way, or every queue is known to be empty."""
        lease_count -= sum(count for count, _ in self._pulls.values())
        if lease_count > 0:
            if min_depth < self._min_depth or bounded_users != self._bounded_users:
                self._with_work |= dict.fromkeys(self._connections.values())
            self._min_depth, self._bounded_users = min_depth, bounded_users
            self._retry_oversized_tasks()
        while lease_count > 0 and self._with_work:
            connection = next(iter(self._urgent), None) or self._choose_queue()
            self._urgent.pop(connection, None)
            count = -(-lease_count // len(self._with_work))
            del self._with_work[connection]
            self._remove_pull(connection)
            timer = asyncio.get_running_loop().call_later(PULL_TIMEOUT, self._expire_pull, connection)
            self._pulls[connection] = (count, timer)
            request = protocol.PullRequest(
                count, len(self._connections), max_duration, preferred_groups, min_depth, bounded_users
            )
            request.has_local_work = any(grant and grant.has_local_work for grant in self._with_work.values())
            request.remaining_time = self._get_remaining_time()
            if self._reservations:
                request.free, request.nested_free = self._reservations.start_pull(connection)
            connection.notify(protocol.PULL, request)
            lease_count -= count
        if self._with_short_work and not self._pulls:
            self._offer_extra_slot()

    def offer_extra_slot_again(self, queue: Connection) -> None:
        """Record that an extra lease from `queue` has ended, so that it may have more."""
        if queue in self._connections.values():
            self._handle_extra_slot_request(None, queue)

    def require_regular_slots(self, group_id: protocol.GroupId) -> None:
        for connection in self._connections.values():
            connection.notify(protocol.REQUIRE_REGULAR_SLOTS, group_id)

    def announce_environment(self, environment: dict[str, str], can_read_keys: bool) -> None:
        self._info = replace(self._info, environment=environment, can_read_keys=can_read_keys)
        for connection in self._connections.values():
            connection.notify(protocol.REGISTER_WORKER, self._info)

    def cancel_nested_calls(self, attempt_id: bytes) -> None:
        for connection in self._connections.values():
            connection.notify(protocol.CANCEL_NESTED, attempt_id)

    def report_modules(self, names: list[str]) -> None:
        for connection in self._connections.values():
            connection.notify(protocol.REPORT_MODULES, names)

    def _get_remaining_time(self) -> float:
        return self._deadline - asyncio.get_running_loop().time()

    def _retry_oversized_tasks(self) -> None:
        if self._reservations and (queues := self._reservations.list_queues_to_retry()):
            ready_queue = self._reservations.find_ready_queue()
            for connection in cast(list[Connection], queues):
                self._with_work.setdefault(connection, None)
                if connection is ready_queue:
                    self._urgent[connection] = None

    def _handle_fault(self, fault: protocol.Fault, connection: Connection) -> None:
        self.quarantine.record_fault(fault, asyncio.get_running_loop().time())
        self._announce_condition()

    def _handle_stall(self) -> None:
        self._last_stall_time = asyncio.get_running_loop().time()
        self._announce_condition()

    def _announce_condition(self) -> None:
        """Tell the queues if it has changed."""
        is_quarantined = self.quarantine.is_active(now := asyncio.get_running_loop().time())
        if is_quarantined and not self._condition.is_quarantined:
            _logger.warning("quarantined: %s", self.quarantine.describe(now))
        has_stalled = now - self._last_stall_time < STALL_MEMORY_DURATION
        condition = protocol.WorkerCondition(self.writers.directories, is_quarantined, has_stalled)
        for connection in self._connections.values() if condition != self._condition else ():
            connection.notify(protocol.UPDATE_CONDITION, condition)
        self._condition = condition

    def _choose_queue(self) -> Connection:
        """Skip a queue that offers other workers' tasks of a group of which this one still has its own."""
        local_groups = {grant.local_group for grant in self._with_work.values() if grant} - {None}
        return next(
            connection
            for connection, grant in self._with_work.items()
            if grant is None or grant.foreign_group not in local_groups
        )

    def _handle_wake(self, is_urgent: bool, connection: Connection) -> None:
        # Workers receive wake-ups in the same order. If they kept it, all would pull from the same queue at
        # once, and the other queues would wait for a whole rotation.
        connections = list(self._with_work | {connection: None})
        self._generator.shuffle(connections)
        self._with_work = {item: self._with_work.get(item) for item in connections} | {connection: None}
        if is_urgent:
            self._urgent[connection] = None
            self._with_short_work[connection] = None  # A proxy wakes every holder, whether busy or not.
        self._listener.on_preemption()
        self._listener.on_change()
        has_offered = is_urgent and connection not in self._with_short_work
        if connection in self._with_work and not has_offered:
            connection.notify(protocol.PULL, protocol.PullRequest(lease_count=0))

    def _handle_preemption(self, request: None, connection: Connection) -> None:
        self._with_work.pop(connection, None)
        self._with_work = {connection: None, **self._with_work}
        self._listener.on_preemption()
        self._listener.on_change()

    def _handle_grant(self, grant: protocol.Grant, connection: Connection) -> None:
        self._remove_pull(connection)
        if self._reservations:
            self._reservations.record_grant(connection, grant)
        if grant.has_more:
            self._with_work[connection] = replace(grant, leases=[])
        elif connection not in self._with_work and not (self._min_depth or grant.has_oversized_tasks):
            self._with_short_work.pop(connection, None)  # It has nothing for an extra slot either.
        self._accept_leases(grant.leases, connection)

    def _handle_extra_slot_request(self, request: None, connection: Connection) -> None:
        self._with_short_work[connection] = None
        self._with_work = {connection: None, **self._with_work}
        self._listener.on_change()

    def _offer_extra_slot(self) -> None:
        now, create_offer = asyncio.get_running_loop().time(), self._listener.create_extra_offer
        if now >= self._offer_deadline and create_offer and (offer := create_offer()):
            connection = next(iter(self._with_short_work))
            del self._with_short_work[connection]
            offer.has_other_requests = bool(self._with_short_work)
            self._offer_deadline = now + PULL_TIMEOUT
            connection.notify(protocol.OFFER_EXTRA_SLOT, offer)

    def _handle_extra_grant(self, leases: list[Lease], connection: Connection) -> None:
        self._offer_deadline = 0.0
        self._accept_leases(leases, connection)

    def _accept_leases(self, leases: list[Lease], connection: Connection) -> None:
        for lease in leases:
            self.claims.table.add_lease(lease, connection)
            if lease.task_ids:
                self._listener.on_lease(lease, connection)
        self._listener.on_change()

    def _remove_pull(self, connection: Connection) -> None:
        if pull := self._pulls.pop(connection, None):
            pull[1].cancel()

    def _expire_pull(self, connection: Connection) -> None:
        self._remove_pull(connection)
        self._listener.on_change()

    def _follow_placement(self) -> None:
        for address in self._store.routes.list_restarted_nodes(self._routes):
            if connection := self._connections.get(address):
                connection.notify(protocol.HEARTBEAT, None)
        if self._routes.primaries and self._routes.primaries != self._store.routes.primaries:
            self.claims.record_failover()
        self._routes = self._store.routes
        addresses = list(self._store.routes.addresses.values())
        for address in [address for address in self._maintainers if address not in addresses]:
            self._maintainers.pop(address).cancel()
        new_addresses = [address for address in addresses if address not in self._maintainers]
        for address in new_addresses:
            delay = self._generator.uniform(0, CONNECT_JITTER * (len(new_addresses) - 1))
            self._maintainers[address] = self._background.start_task(self._maintain_link(address, delay))
        self.claims.move_claims()

    async def _maintain_link(self, address: str, delay: float) -> None:
        while True:
            await asyncio.sleep(delay)
            delay = self._generator.uniform(0.02, 0.2)
            try:
                await self._store.connections.get_connection(address)
                await self._hold_link(address, await self._node_connections.get_connection(address))
            except ClusterUnavailableError:
                continue
            except RecellError as error:
                _logger.warning("cannot register with %s: %s", address, error)
                delay = 10.0

    async def _hold_link(self, address: str, connection: Connection) -> None:
        closed = asyncio.Event()
        connection.add_close_callback(closed.set)
        connection.notify(
            protocol.REGISTER_WORKER, replace(self._info, remaining_time=self._get_remaining_time())
        )
        if self._condition != protocol.WorkerCondition():
            connection.notify(protocol.UPDATE_CONDITION, self._condition)
        self.announcer.add_queue(connection, self._listener.list_cached_contents())
        self._connections[address] = connection
        try:
            if address in self._lost_addresses:
                self.claims.record_failover()
            self.claims.move_claims()
            self._with_work[connection] = None
            self._listener.on_change()
            await closed.wait()
        finally:
            del self._connections[address]
            self._lost_addresses.add(address)
            self._with_work.pop(connection, None)
            self._urgent.pop(connection, None)
            self._with_short_work.pop(connection, None)
            self.announcer.remove_queue(connection)
            if self._reservations:
                self._reservations.remove_queue(connection)
            connection.reset()
            self.claims.move_claims()
