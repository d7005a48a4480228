"""Connects a worker's AttemptTable to the queues at which its tasks are claimed."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import cast

from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.protocol import Attempt, GroupId, TaskId
from recell.execution.worker.attempts import (
    RESUBMISSION_TIMEOUT,
    AttemptRecord,
    AttemptTable,
    Instruction,
    Reclaim,
    Release,
    ReportStall,
    Revoke,
)
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.rpc.connection import Connection

# The timeout before an attempt whose claim has moved is killed. Its client may be paused.
MOVED_ATTEMPT_TIMEOUT = 60.0
_RESUBMISSION_POLL_INTERVAL = 0.05


class Claims:
    """`connections` is a live view, by address, of the queues with which the worker is registered."""

    def __init__(
        self,
        store: StoreClient,
        connections: Mapping[str | None, Connection],
        on_revocation: Callable[[set[TaskId]], None],
    ) -> None:
        self.table = AttemptTable()
        self._records = self.table.records
        self.task_ids = self._records.keys()
        self.on_stall: Callable[[], None] = lambda: None
        self._store = store
        self._connections = connections
        self._on_revocation = on_revocation
        self._resubmission_deadline = 0.0  # That of the last failover of any queue.

    def execute_instructions(self, instructions: Iterable[Instruction]) -> None:
        for instruction in instructions:
            match instruction:
                case Release(queue, task_ids):
                    cast(Connection, queue).notify(protocol.RELEASE, task_ids)
                case Reclaim():
                    _send_reclaim(instruction)
                case ReportStall(queue, stall):
                    cast(Connection, queue).notify(protocol.REPORT_STALL, stall)
                case Revoke(revoked_ids):
                    self._on_revocation(revoked_ids)

    def get_rejected_variants(self, task_id: TaskId) -> Sequence[bytes]:
        record = self._records.get(task_id)
        return record.call.rejected_variants if record else ()

    def send_heartbeats(self) -> None:
        records = (item for item in self._records.values() if item.committing_proxy is not item.queue)
        for connection in dict.fromkeys(map(_get_connection, records)):
            connection.notify(protocol.HEARTBEAT, None)

    def release_claims(self, task_ids: Iterable[TaskId]) -> None:
        """Return tasks to their queues. Tasks that this worker no longer holds are ignored."""
        self.execute_instructions(self.table.release_attempts(task_ids))

    def report_stall(self, stall: protocol.Stall) -> None:
        self.on_stall()
        self.execute_instructions(self.table.record_stall(stall))

    def report_blocked(self, task_id: TaskId, is_blocked: bool) -> None:
        if record := self._records.get(task_id):
            _get_connection(record).notify(protocol.REPORT_BLOCKED, protocol.BlockedTask(task_id, is_blocked))

    async def win_race(self, task_id: TaskId, concedes: bool = False) -> bool:
        """Return whether the queue confirms that the attempt of `task_id` is now the only one."""
        with contextlib.suppress(RecellError):
            if record := self._records.get(task_id):
                request = protocol.EndRaceRequest(task_id, concedes)
                return await _get_connection(record).call(protocol.END_RACE, request)
        return False

    def revoke_attempt(self, task_id: TaskId) -> None:
        self._on_revocation({task_id})

    def move_claims(self) -> None:
        """Claim each task at the present primary of its key, unless that or a live proxy has the claim."""
        records = self._records
        self.table.leave_proxy(task_id for task_id in records if _get_connection(records[task_id]).is_closed)
        addresses = self._store.get_primaries(list(map(protocol.get_task_key, records)))
        queues = {
            task_id: self._connections[address]
            for task_id, address in zip(records, addresses, strict=True)
            if address in self._connections
        }
        self.execute_instructions(self.table.move_claims(queues, asyncio.get_running_loop().time()))

    async def select_awaited(self, task_ids: list[TaskId]) -> set[TaskId]:
        """Return the tasks whose claims are valid and whose submitters still wait."""
        awaited: set[TaskId] = set()
        for connection in dict.fromkeys(map(_get_connection, filter(None, map(self._records.get, task_ids)))):
            with contextlib.suppress(ClusterUnavailableError):
                awaited.update(await connection.call(protocol.SELECT_AWAITED, task_ids))
        return awaited

    async def is_call_waiting(self, task_id: TaskId) -> bool:
        """An attempt with a lock or in a race needs no valid claim, because its outcome can still count."""
        if await self.select_awaited([task_id]):
            return True
        if (record := self._records.get(task_id)) and (record.lock or self.table.is_racing(task_id)):
            unique_id = protocol.get_unique_task_id(record.call)
            with contextlib.suppress(RecellError):
                has_call = await _get_connection(record).call(protocol.HAS_CALL, unique_id)
                return has_call and not (record.lock and await record.lock.is_expired())
        return False

    async def has_no_waiter(self, task_id: TaskId) -> bool:
        """Return whether the queue says that no call of any run waits for `task_id`."""
        with contextlib.suppress(RecellError):
            if record := self._records.get(task_id):
                return not await _get_connection(record).call(protocol.HAS_WAITER, task_id)
        return False

    async def has_run_ended(self, task_id: TaskId) -> bool:
        """Return whether the call of `task_id`, or that of its outermost ancestor, no longer waits."""
        if not await self.is_call_waiting(task_id):
            return True
        if not ((record := self._records.get(task_id)) and record.call.ancestors):
            return False

        async def has_root_call(connection: Connection) -> bool:
            with contextlib.suppress(ClusterUnavailableError):
                call_ids = {record.call.ancestors[0].call_id}
                return bool(await connection.call(protocol.SELECT_RUNNING_CALLS, call_ids))
            self.record_failover()
            return False

        return not any(await asyncio.gather(*map(has_root_call, self._connections.values())))

    def record_failover(self) -> None:
        """Record that a queue has failed, returned or taken over keys, so that clients must resubmit."""
        self._resubmission_deadline = asyncio.get_running_loop().time() + RESUBMISSION_TIMEOUT

    def is_failing_over(self, record: AttemptRecord) -> bool:
        """Return whether the queue of `record` is lost, or so new that a living client may be absent.

        For a nested task, this holds of every queue, since any may have the call of its outermost ancestor.
        """
        now = asyncio.get_running_loop().time()
        if record.call.ancestors and (
            now < self._resubmission_deadline or set(self._store.routes.primaries) - self._connections.keys()
        ):
            return True
        return _get_connection(record).is_closed or now < record.resubmission_deadline

    async def wait_for_call(self, task_id: TaskId, *, is_running: bool = False) -> bool:
        """Return whether the call of `task_id` waits, after giving its client time to resubmit it."""
        waited_time = 0.0
        while not await self.is_call_waiting(task_id):
            if (record := self._records.get(task_id)) is None:
                return False
            deadline = record.resubmission_deadline
            timeout = MOVED_ATTEMPT_TIMEOUT if is_running and deadline else RESUBMISSION_TIMEOUT
            if waited_time >= timeout and asyncio.get_running_loop().time() >= deadline:
                return False
            if _get_connection(record).is_closed:  # No client can resubmit until the key has a primary.
                await self._store.lookup([protocol.get_task_key(task_id)])
            await asyncio.sleep(_RESUBMISSION_POLL_INTERVAL)
            waited_time += _RESUBMISSION_POLL_INTERVAL
        return True

    async def report_attempts(
        self,
        group_id: GroupId,
        gc_epoch: int,
        attempts: list[Attempt],
        task_cost: float = 0.0,
        blobs: Sequence[Blob] = (),
    ) -> None:
        """Store `blobs`, and then have the present primaries of their keys commit `attempts`.

        The proxy that leased the tasks does both, unless it fails.
        """

        async def report_batch(connection: Connection, batch: list[Attempt], is_proxied: bool) -> None:
            for attempt in batch:
                if (
                    not isinstance(attempt, protocol.TaskResult)
                    and (record := self._records.get(attempt.task_id))
                    and asyncio.get_running_loop().time() < record.resubmission_deadline
                ):
                    await self.wait_for_call(attempt.task_id)
            for part in split_by_size(batch, _measure_failure, protocol.MESSAGE_SIZE):
                completion = protocol.create_completion(group_id, gc_epoch, part, task_cost)
                if is_proxied:
                    completion.is_proxied, completion.blobs = True, blobs
                task_ids = [attempt.task_id for attempt in part]
                for task_id, record in zip(task_ids, map(self._records.get, task_ids), strict=True):
                    if record and record.usage:
                        completion.usages[task_id] = record.usage
                completion.report_time = time.perf_counter()
                committing_ids = [item.task_id for item in completion.results] if is_proxied else []
                self.table.set_committing_proxy(committing_ids, connection)
                try:
                    await connection.call(protocol.COMPLETE, completion)
                finally:
                    self.table.set_committing_proxy(committing_ids, None)
                self.execute_instructions(self.table.confirm_report(task_ids, connection))

        async def send_batch(address: str, batch: list[Attempt]) -> list[None]:
            if (connection := self._connections.get(address)) is None:
                raise ClusterUnavailableError(f"{address}: this worker is not registered")
            await report_batch(connection, batch, is_proxied=False)
            return [None] * len(batch)

        direct: list[Attempt] = []
        proxied: dict[Connection, list[Attempt]] = {}
        for attempt in attempts:
            if (record := self._records.get(attempt.task_id)) and record.is_proxied:
                proxied.setdefault(_get_connection(record), []).append(attempt)
            else:
                direct.append(attempt)
        for connection, batch in proxied.items():
            try:
                await report_batch(connection, batch, is_proxied=True)
            except RecellError:
                direct += batch
                self.table.leave_proxy(attempt.task_id for attempt in batch)
                self.move_claims()
        if direct:
            if blobs:
                await self._store.put_blobs(blobs)
            keys = [protocol.get_task_key(attempt.task_id) for attempt in direct]
            await self._store.route_items(keys, direct, send_batch)


def _get_connection(record: AttemptRecord) -> Connection:
    return cast(Connection, record.queue)


def _send_reclaim(reclaim: Reclaim) -> None:
    connection, calls = cast(Connection, reclaim.queue), reclaim.calls
    connection.notify(protocol.RECLAIM, {task_id: call.id for task_id, call in calls.items()})
    if attempt_ids := {id_: call.ancestors[-1].attempt_id for id_, call in calls.items() if call.ancestors}:
        connection.notify(protocol.RESTORE_PARENTS, attempt_ids)


def _measure_failure(attempt: Attempt) -> int:
    """Only a failure carries its output inline."""
    return protocol.measure_message(attempt) if isinstance(attempt, protocol.TaskFailure) else 0
