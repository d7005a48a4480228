"""Saves and reports finished tasks in the background, while their slot runs the next lease."""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from recell.cluster.gc.messages import GET_EPOCH
from recell.cluster.reachability import find_missing_contents
from recell.execution.attachments import MAX_ATTACHED_CONTENT_SIZE, MAX_ATTACHED_SIZE
from recell.execution.child.channel import TaskRecord
from recell.execution.child.origins import describe_origin
from recell.execution.messages import Failure, TaskGroup
from recell.execution.protocol import (
    Attempt,
    GroupId,
    TaskFailure,
    TaskId,
    TaskResult,
    VolatileResult,
    WorkerInfo,
)
from recell.execution.worker.arbiter import AttemptArbiter
from recell.execution.worker.claims import Claims
from recell.execution.worker.disk_cache import CacheFile
from recell.execution.worker.results import ResultWriter
from recell.execution.worker.store_access import StoreAccess
from recell.formats.blob import Blob
from recell.formats.errors import ClusterUnavailableError, RecellError, SessionExpiredError
from recell.rpc.background import BackgroundTasks
from recell.tracing.outputs.effects import discard_staged

# A waiting lease needs this many loop steps to start. Hashing results earlier would leave its slot idle.
LEASE_START_STEP_COUNT = 3
MAX_DELAYED_REPORT_SIZE = MAX_ATTACHED_SIZE // 8

_UNSAVED_TYPES = (VolatileResult, TaskFailure)
_logger = logging.getLogger(__name__)


class Report(msgspec.Struct, eq=False):
    """Tasks of one lease that have `records` to save, or whose `attempts` are ready to report.

    `gc_epoch` is the worker's epoch when the lease began. No upload used a lower one, so a queue that
    accepts it knows that GC has deleted none of them. `uploads` must finish before any entry is published,
    and `mapped_files`, which the tasks read, must still be intact. A queue has given the `revoked_ids` to
    other attempts since they finished.
    """

    group_id: GroupId
    gc_epoch: int
    group: TaskGroup | None = None
    uploads: list[asyncio.Task[None]] = []
    records: dict[TaskId, TaskRecord] = {}
    attempts: list[Attempt] = []
    task_cost: float = 0.0
    is_proxied: bool = False
    mapped_files: list[CacheFile] = []
    revoked_ids: set[TaskId] = set()


def convert_error(task_ids: Iterable[TaskId], error: Exception) -> list[Attempt]:
    """Return the failures that a worker-side `error` causes, or none if the tasks should just run again."""
    if isinstance(error, ClusterUnavailableError | SessionExpiredError):
        _logger.warning("releasing tasks: %s", error)
        return []
    _logger.error("failing tasks: %s", error, exc_info=None if isinstance(error, RecellError) else error)
    failure = Failure(f"{type(error).__name__} on the worker: {error}")
    return [TaskFailure(task_id, failure, can_retry=False) for task_id in task_ids]


def _discard_records(records: dict[TaskId, TaskRecord]) -> list[Attempt]:
    """Return failures that repeat the tasks of `records` as a crash would, and remove their staged files."""
    failure = Failure("A file in the worker's cache was damaged while the task read it")
    attempts: list[Attempt] = []
    for task_id, record in records.items():
        log = record.details.log if record.details else None
        discard_staged(log)
        attempts.append(
            TaskFailure(task_id, failure, crashed=True, can_retry=not (log and log.modified_in_place))
        )
    return attempts


def _measure_blobs(report: Report) -> int:
    return sum(len(blob.data) for record in report.records.values() for blob in record.blobs)


class Reporter:
    def __init__(
        self,
        store: StoreAccess,
        claims: Claims,
        arbiter: AttemptArbiter,
        info: WorkerInfo,
        counters: Counter[str],
        on_change: Callable[[], None],
    ) -> None:
        self.pending_count = self.delayed_count = 0
        """The unfinished reports, and those of them that are small and wait for a proxy's commit."""
        self.resolving: dict[Report, float] = {}
        """The reports whose files are being hashed and saved, each with the loop time at which that began."""
        self._client = store.client
        self._client.on_session_expired = self._adopt_current_epoch
        self._uploader = store.uploader
        self._writer = ResultWriter(store, claims, info.slot_count, info.node_id)
        self._node_id = info.node_id
        self._claims = claims
        self._arbiter = arbiter
        self._counters = counters
        self._on_change = on_change
        self._background = BackgroundTasks()

    def start_report(self, report: Report) -> asyncio.Task[None]:
        self.pending_count += 1
        self._counters["tasks_total"] += len(report.records) + len(report.attempts)
        return self._background.start_task(self._send_report(report))

    def revoke_tasks(self, task_ids: set[TaskId]) -> None:
        """Give up those of `task_ids` that have stalled in `resolving`. Their threads cannot be killed."""
        for report in self.resolving:
            revoked_ids = set(filter(self._claims.table.is_racing, task_ids & report.records.keys()))
            self._claims.release_claims(revoked_ids - report.revoked_ids)
            report.revoked_ids |= revoked_ids

    def _add_origins(self, attempts: list[Attempt], records: dict[TaskId, TaskRecord]) -> None:
        for attempt in attempts:
            if isinstance(attempt, _UNSAVED_TYPES):
                record = records.get(attempt.task_id)
                origin = describe_origin(self._node_id, record.details if record else None)
                if isinstance(attempt, VolatileResult):
                    attempt.origin = origin
                else:
                    system_error = attempt.failure.system_error if origin.is_repeatable else ""
                    attempt.failure = replace(attempt.failure, origin=origin, system_error=system_error)

    async def _adopt_current_epoch(self) -> None:
        self._client.gc_epoch = await self._client.call_any(GET_EPOCH, None)

    async def _repeat_report(
        self, report: Report, attempts: list[Attempt], blobs: list[Blob]
    ) -> list[Attempt]:
        """Report and return those `attempts` whose contents are confirmed under the current epoch.

        The session of the lease has ended, but a later one may wait for the same tasks.
        """
        while True:
            await self._adopt_current_epoch()
            gc_epoch = self._client.gc_epoch
            await self._client.put_blobs(blobs)
            contents = {
                item.task_id: item.entry.get_contents()
                for item in attempts
                if isinstance(item, TaskResult | VolatileResult)
            }
            lost = set(await find_missing_contents(self._client, list(itertools.chain(*contents.values()))))
            attempts = [item for item in attempts if lost.isdisjoint(contents.get(item.task_id, ()))]
            claimed = [item for item in attempts if item.task_id in self._claims.task_ids]
            with contextlib.suppress(SessionExpiredError):
                await self._arbiter.complete_attempts(report.group_id, gc_epoch, claimed, report.task_cost)
                return attempts

    async def _send_report(self, report: Report) -> None:
        unreported = {*report.records, *(attempt.task_id for attempt in report.attempts)}
        attached: list[Blob] = []
        is_delayed = False

        async def save_blobs(blobs: list[Blob]) -> None:
            size = sum(len(blob.data) for blob in blobs)
            if report.is_proxied and size <= min(MAX_ATTACHED_SIZE, len(blobs) * MAX_ATTACHED_CONTENT_SIZE):
                attached.extend(blobs)
            else:
                await (await self._uploader.start_upload(blobs))

        try:
            attempts = report.attempts
            if report.group and report.records:
                for _ in range(LEASE_START_STEP_COUNT):
                    await asyncio.sleep(0)
                await asyncio.gather(*report.uploads)
                if all(await asyncio.gather(*(file.confirm_digests() for file in report.mapped_files))):
                    report.mapped_files = []
                    self.resolving[report] = asyncio.get_running_loop().time()
                    try:
                        attempts += await self._writer.store_results(report.group, report.records, save_blobs)
                    finally:
                        del self.resolving[report]
                        unreported -= report.revoked_ids
                    attempts = [item for item in attempts if item.task_id not in report.revoked_ids]
                else:
                    attempts += _discard_records(report.records)
            self._add_origins(attempts, report.records)
            if report.is_proxied and _measure_blobs(report) <= MAX_DELAYED_REPORT_SIZE:
                is_delayed = True
                self.delayed_count += 1
                self._on_change()
            try:
                await self._arbiter.complete_attempts(
                    report.group_id, report.gc_epoch, attempts, report.task_cost, attached
                )
            except SessionExpiredError:
                attempts = await self._repeat_report(report, attempts, attached)
            unreported.difference_update(attempt.task_id for attempt in attempts)
        except Exception as error:
            if failures := convert_error(unreported, error):
                self._add_origins(failures, {})
                await self._arbiter.complete_attempts(report.group_id, report.gc_epoch, failures)
                unreported.clear()
        finally:
            self._claims.release_claims(unreported)
            self.pending_count -= 1
            self.delayed_count -= is_delayed
            self._on_change()
