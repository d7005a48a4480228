"""A worker's connections to every task queue, and the claims that it holds on them."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from recell.cluster.node_connections import NodeConnections
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.messages import Call, Failure
from recell.execution.protocol import Attempt, GroupId, Lease, TaskId
from recell.execution.worker.update_markers import UpdateMarker
from recell.formats.errors import ClusterUnavailableError, RecellError, StorageFullError
from recell.rpc.background import BackgroundTasks
from recell.rpc.connection import Connection
from recell.rpc.pool import ConnectionPool

# A queue that has not answered a pull for this long no longer counts as a source of work.
PULL_TIMEOUT = 0.25
# The connections of a starting worker are spread over this many seconds per queue.
CONNECT_JITTER = 0.02
# After a claim moves to another queue, an outcome that is not saved waits this long for its call to follow.
RESUBMISSION_TIMEOUT = 5.0
_RESUBMISSION_POLL_INTERVAL = 0.05

_REPEATED_UPDATE = Failure(
    "The task modified a file in place, and was started again after a node failure, "
    "so the change may have been applied twice. Check the file before running it again. "
    "If the file is a log, put its directory in RECELL_IGNORE_PATHS"
)

_logger = logging.getLogger(__name__)


class QueueListener(msgspec.Struct):
    """`on_change` is called when pulling may have become possible."""

    on_lease: Callable[[Lease, Connection], None]
    on_revocation: Callable[[set[TaskId]], None]
    on_change: Callable[[], None]
    has_free_slot: Callable[[], bool]


class _Claim(msgspec.Struct, frozen=True):
    """The tasks of a lease share one. `calls` are those of the whole lease."""

    connection: Connection
    calls: dict[TaskId, Call]
    marker: UpdateMarker | None = None
    resubmission_deadline: float = 0.0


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
        self._node_connections = NodeConnections(pool)
        self._info = info
        self._listener = listener
        self._generator = generator
        self._background = BackgroundTasks()
        self._maintainers: dict[str, asyncio.Task[None]] = {}
        self._connections: dict[str | None, Connection] = {}
        self._with_work: dict[Connection, None] = {}
        self._pulls: dict[Connection, tuple[int, asyncio.TimerHandle]] = {}
        self._claims: dict[TaskId, _Claim] = {}
        self._regranted: set[TaskId] = set()
        pool.list_relays = store.list_relays
        pool.register(protocol.WAKE, self._handle_wake)
        pool.register(protocol.GRANT, self._handle_grant)
        pool.register(protocol.OFFER, self._handle_offer)
        pool.register(protocol.REVOKE, lambda task_ids, _: listener.on_revocation(set(task_ids)))

    @property
    def is_connected(self) -> bool:
        return bool(self._connections) and len(self._connections) == len(self._maintainers)

    @property
    def claim_count(self) -> int:
        return len(self._claims)

    async def run(self) -> None:
        self._store.add_placement_callback(self._follow_placement)
        self._follow_placement()
        try:
            while True:
                await asyncio.sleep(protocol.HEARTBEAT_INTERVAL)
                for connection in {claim.connection: None for claim in self._claims.values()}:
                    connection.notify(protocol.HEARTBEAT, None)
        finally:
            self._background.cancel_tasks()
            self._node_connections.close()

    def request_leases(self, lease_count: int) -> None:
        """Pull until `lease_count` leases are on their way, or every queue is known to be empty."""
        lease_count -= sum(count for count, _ in self._pulls.values())
        while lease_count > 0 and self._with_work:
            connection = next(iter(self._with_work))
            count = -(-lease_count // len(self._with_work))
            del self._with_work[connection]
            self._remove_pull(connection)
            timer = asyncio.get_running_loop().call_later(PULL_TIMEOUT, self._expire_pull, connection)
            self._pulls[connection] = (count, timer)
            connection.notify(protocol.PULL, protocol.PullRequest(count, len(self._connections)))
            lease_count -= count

    def release_claims(self, task_ids: Iterable[TaskId]) -> None:
        """Return tasks to their queues. Tasks that this worker no longer holds are ignored."""
        released: dict[Connection, list[TaskId]] = {}
        for task_id in task_ids:
            if claim := self._claims.pop(task_id, None):
                released.setdefault(claim.connection, []).append(task_id)
        for connection, ids in released.items():
            connection.notify(protocol.RELEASE, ids)

    def announce_environment(self, environment: dict[str, str]) -> None:
        self._info = replace(self._info, environment=environment)
        for connection in self._connections.values():
            connection.notify(protocol.REGISTER_WORKER, self._info)

    async def select_awaited(self, task_ids: list[TaskId]) -> set[TaskId]:
        """Return the tasks whose claims are valid and whose submitters still wait."""
        awaited: set[TaskId] = set()
        for connection in {
            self._claims[task_id].connection for task_id in task_ids if task_id in self._claims
        }:
            with contextlib.suppress(ClusterUnavailableError):
                awaited.update(await connection.call(protocol.SELECT_AWAITED, task_ids))
        return awaited

    async def authorize_update(self, task_id: TaskId) -> bool:
        """Durably record that the running `task_id` may modify a file in place, or else revoke it."""
        if claim := self._claims.get(task_id):
            marker = UpdateMarker(self._store, claim.calls[task_id])
            self._claims[task_id] = replace(claim, marker=marker)
            with contextlib.suppress(RecellError):
                try:
                    if await marker.publish_entry() == 1 or await self.select_awaited([task_id]):
                        return True
                    await marker.remove_entry()
                except StorageFullError as error:
                    failure = protocol.TaskFailure(task_id, Failure(str(error)), can_retry=False)
                    await self.complete_attempts(b"", self._store.gc_epoch, [failure])
        self._listener.on_revocation({task_id})
        return False

    async def complete_attempts(
        self, group_id: GroupId, gc_epoch: int, attempts: list[Attempt], task_cost: float = 0.0
    ) -> None:
        """Report `attempts`, as a Completion, to the present primaries of their keys, which commit them."""

        async def send_batch(address: str, batch: list[Attempt]) -> list[None]:
            if (connection := self._connections.get(address)) is None:
                raise ClusterUnavailableError(f"{address}: this worker is not registered")
            batch = [
                attempt if isinstance(attempt, protocol.TaskResult) else await self._prepare_unsaved(attempt)
                for attempt in batch
            ]
            completion = protocol.create_completion(group_id, gc_epoch, batch, task_cost)
            await connection.call(protocol.COMPLETE, completion)
            # The queue may have leased an unsaved task to this worker again, which `_handle_grant` skipped.
            regranted = (
                self._regranted.intersection(item.task_id for item in batch) if self._regranted else set()
            )
            self._regranted -= regranted
            self.release_claims(sorted(regranted))
            for attempt in batch:
                self._claims.pop(attempt.task_id, None)
            return [None] * len(batch)

        keys = [protocol.get_task_key(attempt.task_id) for attempt in attempts]
        await self._store.route_items(keys, attempts, send_batch)

    async def _prepare_unsaved(self, attempt: Attempt) -> Attempt:
        """Return what to report for `attempt`, once its queue has the call that it answers."""
        if (claim := self._claims.get(attempt.task_id)) is None:
            return attempt
        loop = asyncio.get_running_loop()
        while loop.time() < claim.resubmission_deadline and not await self.select_awaited([attempt.task_id]):
            await asyncio.sleep(_RESUBMISSION_POLL_INTERVAL)
        match attempt:
            case protocol.VolatileResult(has_modified_in_place=True) if claim.marker:
                if await claim.marker.count_attempts() > 1:
                    return protocol.TaskFailure(attempt.task_id, _REPEATED_UPDATE, can_retry=False)
            case protocol.TaskFailure(can_retry=True) if claim.marker:
                await claim.marker.remove_entry()
        return attempt

    def _handle_wake(self, request: None, connection: Connection) -> None:
        # Workers receive wake-ups in the same order. If they kept it, all would pull from the same queue at
        # once, and the other queues would wait for a whole rotation.
        connections = list(self._with_work | {connection: None})
        self._generator.shuffle(connections)
        self._with_work = dict.fromkeys(connections)
        self._listener.on_change()
        if connection in self._with_work:
            connection.notify(protocol.PULL, protocol.PullRequest(lease_count=0))

    def _handle_grant(self, grant: protocol.Grant, connection: Connection) -> None:
        self._remove_pull(connection)
        if grant.has_more:
            self._with_work[connection] = None
        self._accept_leases(grant.leases, connection)

    def _handle_offer(self, lease: Lease, connection: Connection) -> None:
        """A busy worker declines unless there is a backlog, because other workers may be idle."""
        if (
            self._with_work
            or self._listener.has_free_slot()
            or not self._claims.keys().isdisjoint(lease.task_ids)
        ):
            self._accept_leases([lease], connection)
        else:
            connection.notify(protocol.RELEASE, lease.task_ids)

    def _accept_leases(self, leases: list[Lease], connection: Connection) -> None:
        for lease in leases:
            if held := self._claims.keys() & lease.task_ids:
                self._claims |= {
                    task_id: replace(self._claims[task_id], connection=connection) for task_id in held
                }
                self._regranted |= held
                lease.remove_tasks(held)
            if calls := dict(zip(lease.task_ids, lease.calls, strict=True)):
                self._claims.update(dict.fromkeys(calls, _Claim(connection, calls)))
                self._listener.on_lease(lease, connection)
        self._listener.on_change()

    def _remove_pull(self, connection: Connection) -> None:
        if pull := self._pulls.pop(connection, None):
            pull[1].cancel()

    def _expire_pull(self, connection: Connection) -> None:
        self._remove_pull(connection)
        self._listener.on_change()

    def _follow_placement(self) -> None:
        # A node that lost power and restarted resets its old connections only when they carry a message.
        for connection in self._connections.values():
            connection.notify(protocol.HEARTBEAT, None)
        addresses = list(self._store.routes.addresses.values())
        for address in [address for address in self._maintainers if address not in addresses]:
            self._maintainers.pop(address).cancel()
        new_addresses = [address for address in addresses if address not in self._maintainers]
        for address in new_addresses:
            delay = self._generator.uniform(0, CONNECT_JITTER * (len(new_addresses) - 1))
            self._maintainers[address] = self._background.start_task(self._maintain_link(address, delay))
        self._move_claims()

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
        connection.notify(protocol.REGISTER_WORKER, self._info)
        self._connections[address] = connection
        try:
            self._move_claims()
            self._with_work[connection] = None
            self._listener.on_change()
            await closed.wait()
        finally:
            del self._connections[address]
            self._with_work.pop(connection, None)
            connection.close()

    def _move_claims(self) -> None:
        """Claim each task at the present primary of its key, unless it is claimed there already."""
        deadline = asyncio.get_running_loop().time() + RESUBMISSION_TIMEOUT
        moves: dict[Connection, dict[TaskId, _Claim]] = {}
        addresses = self._store.get_primaries(list(map(protocol.get_task_key, self._claims)))
        for (task_id, claim), address in zip(self._claims.items(), addresses, strict=True):
            connection = self._connections.get(address)
            if connection is not None and connection is not claim.connection:
                moved_claim = replace(claim, connection=connection, resubmission_deadline=deadline)
                moves.setdefault(connection, {})[task_id] = moved_claim
        for connection, claims in moves.items():
            self.release_claims(claims)
            self._claims |= claims
            connection.notify(
                protocol.RECLAIM, {task_id: claim.calls[task_id].id for task_id, claim in claims.items()}
            )
