"""Lets one attempt of a call at a time change real files or submit tasks, and has all report its outcome."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.messages import Failure
from recell.execution.protocol import Attempt, GroupId, TaskId
from recell.execution.worker.attempt_lock import LOCK_POLL_INTERVAL, AttemptLock, make_lock_key
from recell.execution.worker.attempts import AttemptRecord
from recell.execution.worker.claims import Claims
from recell.execution.worker.update_markers import UpdateMarker
from recell.formats.blob import Blob
from recell.formats.errors import RecellError, StorageFullError
from recell.rpc.background import BackgroundTasks
from recell.tracing.outputs.update_gate import UpdatedFile, UpdateRequest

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


class AttemptArbiter:
    def __init__(self, store: StoreClient, claims: Claims) -> None:
        self._store = store
        self._claims = claims
        self._table = claims.table
        self._records = claims.table.records
        self._background = BackgroundTasks()
        self._race_requests: dict[TaskId, asyncio.Task[bool]] = {}

    def close(self) -> None:
        self._background.cancel_tasks()

    async def select_contended(self, task_ids: Iterable[TaskId]) -> list[TaskId]:
        """Return the tasks that a failover has affected, and whose locks other attempts have taken."""
        keys = {
            task_id: make_lock_key(record.call)
            for task_id in task_ids
            if (record := self._records.get(task_id)) and record.may_have_rival and not record.lock
        }
        return list(itertools.compress(keys, await self._store.lookup(list(keys.values())))) if keys else []

    async def authorize_effect(self, task_id: TaskId) -> bool:
        """Make sure that the running `task_id` has no second attempt and gets none, or else revoke it."""
        if self._table.start_effect(task_id):
            request = self._race_requests[task_id] = asyncio.create_task(self._claims.win_race(task_id))
            request.add_done_callback(lambda _: self._race_requests.pop(task_id, None))
        # Another thread of the task may have started the request.
        if task_id in self._race_requests and not await asyncio.shield(self._race_requests[task_id]):
            self._claims.revoke_attempt(task_id)
            return False
        return True

    async def acquire_lock(self, task_id: TaskId) -> bool:
        """Take the AttemptLock of the running `task_id`, or else revoke the task."""
        if not await self.authorize_effect(task_id):
            return False
        with contextlib.suppress(RecellError):
            try:
                record = self._records.get(task_id)
                if record and (
                    (lock := self._open_lock(task_id, record)).is_held or await lock.try_acquire()
                ):
                    self._table.grant_lock(task_id)
                    return True
                self.follow_other_attempt(task_id)
                return False
            except StorageFullError as error:
                failure = protocol.TaskFailure(task_id, Failure(str(error)), can_retry=False)
                await self._claims.report_attempts(b"", self._store.gc_epoch, [failure])
        self._claims.revoke_attempt(task_id)
        return False

    def follow_other_attempt(self, task_id: TaskId) -> None:
        """Revoke `task_id` but keep its claim, to report the outcome of the attempt that holds its lock."""
        self._claims.execute_instructions(self._table.start_following(task_id))
        if record := self._records.get(task_id):
            self._background.start_task(self._report_other_outcome(task_id, record))

    async def authorize_update(
        self, task_id: TaskId, request: UpdateRequest = UpdateRequest.CHANGE, file: UpdatedFile | None = None
    ) -> bool:
        """Durably record that the running `task_id` may modify a file in place, or else revoke it.

        An attempt for which nobody waits may not: a later run may have written that file since.
        """
        if not await self.acquire_lock(task_id):
            return False
        if record := self._records.get(task_id):
            with contextlib.suppress(RecellError):
                try:
                    verdict = await self._judge_update(task_id, record, request, file)
                except StorageFullError as error:
                    verdict = Failure(str(error))
                if isinstance(verdict, Failure):
                    attempt = protocol.TaskFailure(task_id, verdict, can_retry=False)
                    await self.complete_attempts(b"", self._store.gc_epoch, [attempt])
                elif verdict:
                    return True
        self._claims.revoke_attempt(task_id)
        return False

    async def complete_attempts(
        self,
        group_id: GroupId,
        gc_epoch: int,
        attempts: list[Attempt],
        task_cost: float = 0.0,
        blobs: Sequence[Blob] = (),
    ) -> None:
        """Report `attempts` as `Claims.report_attempts` does, or the outcomes of their locks' holders."""
        task_ids = [attempt.task_id for attempt in attempts]
        if racing_ids := self._table.start_report(task_ids):
            attempts = [
                item for item in attempts if item.task_id not in racing_ids or await self._win_race(item)
            ]
        contended_ids = set(await self.select_contended(task_ids))
        unsettled = [
            attempt
            for attempt in attempts
            if attempt.task_id in contended_ids
            or ((record := self._records.get(attempt.task_id)) and record.lock)
        ]
        if unsettled:
            outcomes = await run_concurrently(map(self._settle_attempt, unsettled))
            settled = dict(zip([attempt.task_id for attempt in unsettled], outcomes, strict=True))
            self._claims.release_claims(task_id for task_id, outcome in settled.items() if outcome is None)
            attempts = [*filter(None, (settled.get(attempt.task_id, attempt) for attempt in attempts))]
        await self._claims.report_attempts(group_id, gc_epoch, attempts, task_cost, blobs)

    async def _win_race(self, attempt: Attempt) -> bool:
        concedes = isinstance(attempt, protocol.TaskFailure) and (
            attempt.crashed or bool(attempt.failure.system_error)
        )
        if not (has_won := await self._claims.win_race(attempt.task_id, concedes)):
            self._claims.release_claims([attempt.task_id])
        return has_won

    async def _judge_update(
        self, task_id: TaskId, record: AttemptRecord, request: UpdateRequest, file: UpdatedFile | None
    ) -> bool | Failure:
        """Return True if the attempt may proceed, False if no call waits for it, or else its failure."""
        is_first_request = record.marker is None
        marker = record.marker = record.marker or UpdateMarker(self._store, record.call)
        if request >= UpdateRequest.RESTART:
            is_restart = request == UpdateRequest.RESTART
            if is_restart and await marker.has_other_updates():
                return True
            message = _UNSTAGED_RESTART_MESSAGE.format(record.group_name)
            return Failure(message, has_modified_in_place=not is_restart, needs_real_files=is_restart)
        marker.has_replaced_input |= request == UpdateRequest.INPUT_REPLACEMENT
        marker.is_verified_repeat &= request in (UpdateRequest.INPUT_REPLACEMENT, UpdateRequest.PUBLICATION)
        attempt_count = await marker.publish_entry()
        if not await self._claims.wait_for_call(task_id, is_running=True):
            if is_first_request:
                await marker.remove_entry()
            if record.lock:
                await record.lock.release()
            return False
        attempt_count = max(attempt_count, await marker.publish_ancestor_entries())
        is_repeated = file is not None and await marker.publish_file_entries(file)
        if is_repeated or (attempt_count > 1 and request >= UpdateRequest.IRREVERSIBLE_CHANGE):
            return Failure(_REFUSED_UPDATE_MESSAGE.format(record.group_name), has_modified_in_place=True)
        return True

    def _open_lock(self, task_id: TaskId, record: AttemptRecord) -> AttemptLock:
        if record.lock is None:
            record.lock = AttemptLock(self._store, record.call)
            self._background.start_task(self._answer_probes(task_id, record.lock))
        return record.lock

    async def _report_other_outcome(self, task_id: TaskId, record: AttemptRecord) -> None:
        """If the lock's holder is lost or has no outcome, return the task to its queue."""
        lock = self._open_lock(task_id, record)
        try:
            with contextlib.suppress(RecellError):
                if outcome := await self._wait_for_lock(task_id, lock):
                    await self._claims.report_attempts(b"", self._store.gc_epoch, [outcome])
                else:
                    await lock.release()
        finally:
            self._claims.execute_instructions(self._table.stop_following(task_id, record))

    async def _wait_for_lock(self, task_id: TaskId, lock: AttemptLock) -> Attempt | None:
        """Return the outcome of the lock's holder, or None once `lock.is_held` or no call waits."""
        while not lock.is_held:
            # In this order, because a holder stops answering probes once it has published its outcome.
            is_held = await lock.try_acquire()
            if outcome := await lock.load_outcome():
                return replace(outcome, task_id=task_id)
            if not is_held:
                if not await self._claims.wait_for_call(task_id):
                    await lock.release()
                    break
                await asyncio.sleep(LOCK_POLL_INTERVAL)
        return None

    async def _answer_probes(self, task_id: TaskId, lock: AttemptLock) -> None:
        while True:
            await asyncio.sleep(protocol.HEARTBEAT_INTERVAL)
            if (record := self._records.get(task_id)) is None or record.lock is not lock:
                return
            with contextlib.suppress(RecellError):
                await lock.answer_probes()

    async def _settle_attempt(self, attempt: Attempt) -> Attempt | None:
        """Return what to report for `attempt`, once other attempts of its call can get that or the lock."""
        if (record := self._records.get(attempt.task_id)) is None:
            return attempt
        lock, marker = self._open_lock(attempt.task_id, record), record.marker
        if (outcome := await self._wait_for_lock(attempt.task_id, lock)) or not lock.is_held:
            return outcome
        match attempt:
            case protocol.VolatileResult(has_modified_in_place=True) if marker:
                is_repeatable = marker.has_replaced_input and marker.is_verified_repeat
                if not is_repeatable and await marker.count_attempts() > 1:
                    failure = Failure(_REPEATED_UPDATE_MESSAGE.format(record.group_name))
                    attempt = protocol.TaskFailure(attempt.task_id, failure, can_retry=False)
            case protocol.TaskFailure(can_retry=True) if marker:
                await marker.remove_entry()
        with contextlib.suppress(StorageFullError):
            match attempt:
                case protocol.VolatileResult() | protocol.TaskFailure(can_retry=False):
                    attempt = replace(attempt, call_id=record.call.id)
                    await lock.publish_outcome(attempt)
                case protocol.TaskFailure() | protocol.MissingInput():
                    await lock.release()
        return attempt
