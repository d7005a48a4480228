"""The tasks that a worker holds, from their lease until their outcome is reported."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.messages import Call, Failure
from recell.execution.protocol import Attempt, GroupId, Lease, TaskId
from recell.execution.worker.attempt_lock import LOCK_POLL_INTERVAL, AttemptLock, make_lock_key
from recell.execution.worker.update_markers import UpdateMarker
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.errors import ClusterUnavailableError, RecellError, StorageFullError
from recell.rpc.background import BackgroundTasks
from recell.rpc.connection import Connection
from recell.tracing.outputs.update_gate import UpdatedFile, UpdateRequest

# An attempt waits this long for its withdrawn call: a client resubmits a whole batch when one key moves.
RESUBMISSION_TIMEOUT = 5.0
# The timeout before an attempt whose claim has moved is killed. Its client may be paused.
MOVED_ATTEMPT_TIMEOUT = 60.0
_RESUBMISSION_POLL_INTERVAL = 0.05

_REPEATED_UPDATE_MESSAGE = (
    "Task {} modified a file in place, and was started again after a node failure, "
    "so the change may have been applied twice. Check the file before running it again. "
    "If the file is a log, put its directory in RECELL_IGNORE_PATHS"
)
_REFUSED_UPDATE_MESSAGE = (
    "Task {} was stopped before it modified a file in place. It or its parent task was started again after a "
    "failure, so the change may have been applied twice had it continued. Check the file before running it "
    "again. If the file is a log, put its directory in RECELL_IGNORE_PATHS"
)
_UNSTAGED_RESTART_MESSAGE = (
    "Task {} must start again to make its changes on the real files, but it or one of its nested tasks may "
    "already have modified a file in place, or it has created a file exclusively in an ignored directory. "
    "Check that file. In the task, take locks first, and close new files and directories before updating a "
    "file, submitting tasks, creating a symbolic link or executing a new file"
)


class _Claim(msgspec.Struct, frozen=True):
    """The tasks of a lease share one. `calls` are those of the whole lease."""

    connection: Connection
    group_name: str
    calls: dict[TaskId, Call]
    is_proxied: bool
    marker: UpdateMarker | None = None
    resubmission_deadline: float = 0.0
    lock: AttemptLock | None = None


class Claims:
    """`connections` is a live view, by address, of the queues with which the worker is registered."""

    def __init__(
        self,
        store: StoreClient,
        connections: Mapping[str | None, Connection],
        on_revocation: Callable[[set[TaskId]], None],
    ) -> None:
        self._store = store
        self._connections = connections
        self._on_revocation = on_revocation
        self._claims: dict[TaskId, _Claim] = {}
        self._regranted: set[TaskId] = set()
        self._background = BackgroundTasks()
        self.task_ids = self._claims.keys()

    def close(self) -> None:
        self._background.cancel_tasks()

    def add_lease(self, lease: Lease, connection: Connection) -> None:
        """Claim the tasks of `lease`, and remove from it those that this worker already holds."""
        if held := self._claims.keys() & lease.task_ids:
            self._claims |= {
                task_id: replace(self._claims[task_id], connection=connection, is_proxied=lease.is_proxied)
                for task_id in held
            }
            self._regranted |= held
            lease.remove_tasks(held)
        if calls := dict(zip(lease.task_ids, lease.calls, strict=True)):
            self._claims.update(
                dict.fromkeys(calls, _Claim(connection, lease.group_name, calls, lease.is_proxied))
            )

    def get_rejected_variants(self, task_id: TaskId) -> Sequence[bytes]:
        claim = self._claims.get(task_id)
        return claim.calls[task_id].rejected_variants if claim else ()

    def send_heartbeats(self) -> None:
        for connection in {claim.connection: None for claim in self._claims.values()}:
            connection.notify(protocol.HEARTBEAT, None)

    def release_claims(self, task_ids: Iterable[TaskId]) -> None:
        """Return tasks to their queues. Tasks that this worker no longer holds are ignored."""
        released: dict[Connection, list[TaskId]] = {}
        for task_id in task_ids:
            if claim := self._claims.pop(task_id, None):
                released.setdefault(claim.connection, []).append(task_id)
        for connection, ids in released.items():
            self._regranted.difference_update(ids)
            connection.notify(protocol.RELEASE, ids)

    def move_claims(self) -> None:
        """Claim each task at the present primary of its key, unless that or a live proxy has the claim."""
        deadline = asyncio.get_running_loop().time() + RESUBMISSION_TIMEOUT
        moves: dict[Connection, dict[TaskId, _Claim]] = {}
        addresses = self._store.get_primaries(list(map(protocol.get_task_key, self._claims)))
        for (task_id, claim), address in zip(self._claims.items(), addresses, strict=True):
            if claim.is_proxied and not claim.connection.is_closed:
                continue
            connection = self._connections.get(address)
            if connection is not None and connection is not claim.connection:
                moved_claim = replace(
                    claim, connection=connection, is_proxied=False, resubmission_deadline=deadline
                )
                moves.setdefault(connection, {})[task_id] = moved_claim
        for connection, claims in moves.items():
            self.release_claims(claims)
            self._claims |= claims
            connection.notify(
                protocol.RECLAIM, {task_id: claim.calls[task_id].id for task_id, claim in claims.items()}
            )
            if attempt_ids := {
                task_id: ancestors[-1].attempt_id
                for task_id, claim in claims.items()
                if (ancestors := claim.calls[task_id].ancestors)
            }:
                connection.notify(protocol.RESTORE_PARENTS, attempt_ids)

    async def select_awaited(self, task_ids: list[TaskId]) -> set[TaskId]:
        """Return the tasks whose claims are valid and whose submitters still wait."""
        awaited: set[TaskId] = set()
        for connection in {
            self._claims[task_id].connection for task_id in task_ids if task_id in self._claims
        }:
            with contextlib.suppress(ClusterUnavailableError):
                awaited.update(await connection.call(protocol.SELECT_AWAITED, task_ids))
        return awaited

    async def select_contended(self, task_ids: Iterable[TaskId]) -> list[TaskId]:
        """Return the tasks that a failover has affected, and whose locks other attempts have taken."""
        keys = {
            task_id: make_lock_key(claim.calls[task_id])
            for task_id in task_ids
            if (claim := self._claims.get(task_id))
            and (claim.resubmission_deadline or claim.calls[task_id].is_resubmitted)
            and not claim.lock
        }
        return list(itertools.compress(keys, await self._store.lookup(list(keys.values())))) if keys else []

    async def acquire_lock(self, task_id: TaskId) -> bool:
        """Take the AttemptLock of the running `task_id`, or else revoke the task."""
        with contextlib.suppress(RecellError):
            try:
                if (lock := self._open_lock(task_id)) and (lock.is_held or await lock.try_acquire()):
                    return True
                self.follow_other_attempt(task_id)
                return False
            except StorageFullError as error:
                failure = protocol.TaskFailure(task_id, Failure(str(error)), can_retry=False)
                await self._report_attempts(b"", self._store.gc_epoch, [failure])
        self._on_revocation({task_id})
        return False

    def follow_other_attempt(self, task_id: TaskId) -> None:
        """Revoke `task_id` but keep its claim, to report the outcome of the attempt that holds its lock.

        A process that waited would occupy a slot and a supervisor, which that attempt may need.
        """
        claim = self._claims.pop(task_id, None)  # The revocation would release it.
        self._on_revocation({task_id})
        if claim:
            self._claims[task_id] = claim
            self._background.start_task(self._report_other_outcome(task_id))

    async def authorize_update(
        self, task_id: TaskId, request: UpdateRequest = UpdateRequest.CHANGE, file: UpdatedFile | None = None
    ) -> bool:
        """Durably record that the running `task_id` may modify a file in place, or else revoke it.

        An attempt for which nobody waits may not: a later run may have written that file since.
        """
        if not await self.acquire_lock(task_id):
            return False
        if claim := self._claims.get(task_id):
            marker = claim.marker or UpdateMarker(self._store, claim.calls[task_id])
            self._claims[task_id] = replace(claim, marker=marker)
            with contextlib.suppress(RecellError):
                failure = None
                try:
                    if request >= UpdateRequest.RESTART:
                        is_restart = request == UpdateRequest.RESTART
                        if is_restart and await marker.has_other_updates():
                            return True
                        message = _UNSTAGED_RESTART_MESSAGE.format(claim.group_name)
                        failure = Failure(
                            message, has_modified_in_place=not is_restart, needs_real_files=is_restart
                        )
                    else:
                        marker.has_replaced_input |= request == UpdateRequest.INPUT_REPLACEMENT
                        marker.is_verified_repeat &= request in (
                            UpdateRequest.INPUT_REPLACEMENT,
                            UpdateRequest.PUBLICATION,
                        )
                        attempt_count = await marker.publish_entry()
                        if await self._wait_for_call(task_id, is_running=True):
                            attempt_count = max(attempt_count, await marker.publish_ancestor_entries())
                            is_repeated = file is not None and await marker.publish_file_entries(file)
                            if not is_repeated and (
                                attempt_count <= 1 or request < UpdateRequest.IRREVERSIBLE_CHANGE
                            ):
                                return True
                            message = _REFUSED_UPDATE_MESSAGE.format(claim.group_name)
                            failure = Failure(message, has_modified_in_place=True)
                        else:
                            if claim.marker is None:
                                await marker.remove_entry()
                            if claim.lock:
                                await claim.lock.release()
                except StorageFullError as error:
                    failure = Failure(str(error))
                if failure:
                    attempt = protocol.TaskFailure(task_id, failure, can_retry=False)
                    await self.complete_attempts(b"", self._store.gc_epoch, [attempt])
        self._on_revocation({task_id})
        return False

    async def complete_attempts(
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
        contended_ids = set(await self.select_contended(attempt.task_id for attempt in attempts))
        unsettled = [
            attempt
            for attempt in attempts
            if attempt.task_id in contended_ids
            or ((claim := self._claims.get(attempt.task_id)) and claim.lock)
        ]
        if unsettled:
            outcomes = await run_concurrently(map(self._settle_attempt, unsettled))
            settled = dict(zip([attempt.task_id for attempt in unsettled], outcomes, strict=True))
            self.release_claims(task_id for task_id, outcome in settled.items() if outcome is None)
            attempts = [*filter(None, (settled.get(attempt.task_id, attempt) for attempt in attempts))]
        await self._report_attempts(group_id, gc_epoch, attempts, task_cost, blobs)

    async def _report_attempts(
        self,
        group_id: GroupId,
        gc_epoch: int,
        attempts: list[Attempt],
        task_cost: float = 0.0,
        blobs: Sequence[Blob] = (),
    ) -> None:
        async def report_batch(connection: Connection, batch: list[Attempt], is_proxied: bool) -> None:
            for attempt in batch:
                if (
                    not isinstance(attempt, protocol.TaskResult)
                    and (claim := self._claims.get(attempt.task_id))
                    and asyncio.get_running_loop().time() < claim.resubmission_deadline
                ):
                    await self._wait_for_call(attempt.task_id)
            for part in split_by_size(batch, _measure_failure, protocol.MESSAGE_SIZE):
                completion = protocol.create_completion(group_id, gc_epoch, part, task_cost)
                if is_proxied:
                    completion.is_proxied, completion.blobs = True, blobs
                await connection.call(protocol.COMPLETE, completion)
                self._remove_reported(connection, part)

        async def send_batch(address: str, batch: list[Attempt]) -> list[None]:
            if (connection := self._connections.get(address)) is None:
                raise ClusterUnavailableError(f"{address}: this worker is not registered")
            await report_batch(connection, batch, is_proxied=False)
            return [None] * len(batch)

        direct: list[Attempt] = []
        proxied: dict[Connection, list[Attempt]] = {}
        for attempt in attempts:
            claim = self._claims.get(attempt.task_id)
            (proxied.setdefault(claim.connection, []) if claim and claim.is_proxied else direct).append(
                attempt
            )
        for connection, batch in proxied.items():
            try:
                await report_batch(connection, batch, is_proxied=True)
            except RecellError:
                direct += batch
                for task_id in self._claims.keys() & [attempt.task_id for attempt in batch]:
                    self._claims[task_id] = replace(self._claims[task_id], is_proxied=False)
                self.move_claims()
        if direct:
            if blobs:
                await self._store.put_blobs(blobs)
            keys = [protocol.get_task_key(attempt.task_id) for attempt in direct]
            await self._store.route_items(keys, direct, send_batch)

    def _open_lock(self, task_id: TaskId) -> AttemptLock | None:
        if (claim := self._claims.get(task_id)) is None:
            return None
        lock = claim.lock or AttemptLock(self._store, claim.calls[task_id])
        if claim.lock is None:
            self._claims[task_id] = replace(claim, lock=lock)
            self._background.start_task(self._answer_probes(task_id, lock))
        return lock

    async def _report_other_outcome(self, task_id: TaskId) -> None:
        """If the lock's holder is lost or has no outcome, return the task to its queue."""
        if (lock := self._open_lock(task_id)) is None:
            return
        try:
            with contextlib.suppress(RecellError):
                if outcome := await self._wait_for_lock(task_id, lock):
                    await self._report_attempts(b"", self._store.gc_epoch, [outcome])
                else:
                    await lock.release()
        finally:
            if (claim := self._claims.get(task_id)) and claim.lock is lock:
                self.release_claims([task_id])

    async def _wait_for_lock(self, task_id: TaskId, lock: AttemptLock) -> Attempt | None:
        """Return the outcome of the lock's holder, or None once `lock.is_held` or no call waits."""
        while not lock.is_held:
            # In this order, because a holder stops answering probes once it has published its outcome.
            is_held = await lock.try_acquire()
            if outcome := await lock.load_outcome():
                return replace(outcome, task_id=task_id)
            if not is_held:
                if not await self._wait_for_call(task_id):
                    await lock.release()
                    break
                await asyncio.sleep(LOCK_POLL_INTERVAL)
        return None

    async def _answer_probes(self, task_id: TaskId, lock: AttemptLock) -> None:
        while True:
            await asyncio.sleep(protocol.HEARTBEAT_INTERVAL)
            if (claim := self._claims.get(task_id)) is None or claim.lock is not lock:
                return
            with contextlib.suppress(RecellError):
                await lock.answer_probes()

    def _remove_reported(self, connection: Connection, attempts: list[Attempt]) -> None:
        # Meanwhile a claim may have moved to a new primary, or the queue may have leased an unsaved task
        # to this worker again, which `add_lease` skipped. Calls would wait behind those claims.
        renewed_ids = []
        for attempt in attempts:
            if claim := self._claims.get(attempt.task_id):
                if claim.connection is not connection or attempt.task_id in self._regranted:
                    renewed_ids.append(attempt.task_id)
                else:
                    del self._claims[attempt.task_id]
        self.release_claims(renewed_ids)

    async def _wait_for_call(self, task_id: TaskId, *, is_running: bool = False) -> bool:
        """Return whether the call of `task_id` waits, after giving its client time to resubmit it."""
        waited_time = 0.0
        while not await self.is_call_waiting(task_id):
            if (claim := self._claims.get(task_id)) is None:
                return False
            deadline = claim.resubmission_deadline
            timeout = MOVED_ATTEMPT_TIMEOUT if is_running and deadline else RESUBMISSION_TIMEOUT
            if waited_time >= timeout and asyncio.get_running_loop().time() >= deadline:
                return False
            if claim.connection.is_closed:  # No client can resubmit until the key has a primary.
                await self._store.lookup([protocol.get_task_key(task_id)])
            await asyncio.sleep(_RESUBMISSION_POLL_INTERVAL)
            waited_time += _RESUBMISSION_POLL_INTERVAL
        return True

    async def is_call_waiting(self, task_id: TaskId) -> bool:
        """An attempt with a lock needs no valid claim, because the claimant will report its outcome."""
        if await self.select_awaited([task_id]):
            return True
        if (claim := self._claims.get(task_id)) and claim.lock:
            unique_id = protocol.get_unique_task_id(claim.calls[task_id])
            with contextlib.suppress(RecellError):
                has_call = await claim.connection.call(protocol.HAS_CALL, unique_id)
                return has_call and not await claim.lock.is_expired()
        return False

    async def _settle_attempt(self, attempt: Attempt) -> Attempt | None:
        """Return what to report for `attempt`, once other attempts of its call can get that or the lock."""
        if (lock := self._open_lock(attempt.task_id)) is None:
            return attempt
        claim = self._claims[attempt.task_id]
        if (outcome := await self._wait_for_lock(attempt.task_id, lock)) or not lock.is_held:
            return outcome
        match attempt:
            case protocol.VolatileResult(has_modified_in_place=True) if claim.marker:
                is_repeatable = claim.marker.has_replaced_input and claim.marker.is_verified_repeat
                if not is_repeatable and await claim.marker.count_attempts() > 1:
                    failure = Failure(_REPEATED_UPDATE_MESSAGE.format(claim.group_name))
                    attempt = protocol.TaskFailure(attempt.task_id, failure, can_retry=False)
            case protocol.TaskFailure(can_retry=True) if claim.marker:
                await claim.marker.remove_entry()
        with contextlib.suppress(StorageFullError):
            match attempt:
                case protocol.VolatileResult() | protocol.TaskFailure(can_retry=False):
                    attempt = replace(attempt, call_id=claim.calls[attempt.task_id].id)
                    await lock.publish_outcome(attempt)
                case protocol.TaskFailure() | protocol.MissingInput():
                    await lock.release()
        return attempt


def _measure_failure(attempt: Attempt) -> int:
    """Only a failure carries its output inline."""
    return protocol.measure_message(attempt) if isinstance(attempt, protocol.TaskFailure) else 0
