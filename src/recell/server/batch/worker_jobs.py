"""Runs workers as batch jobs, in numbers that follow the task queue."""

import asyncio
import contextlib
import math
import os
import sys
from collections.abc import Callable, Collection, Sequence

from recell.cluster.config import ClusterConfig
from recell.cluster.store_client import StoreClient
from recell.execution.demand import count_concurrent_tasks
from recell.execution.protocol import GroupStatus, JobReport, WorkerInfo
from recell.execution.running_work import fetch_queue_status, report_jobs
from recell.fingerprint.environment import find_differences, refresh_environment
from recell.formats.digest import compute_short_id
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.server.batch.job_shapes import WORKER_ID_PREFIX, JobShape
from recell.server.batch.scaling import ScalingPolicy
from recell.server.batch.schedulers import JobState, Scheduler, SchedulerError

MAX_FAILED_JOBS = 5
# The queues remember the job shapes for this many seconds beyond the scaling interval.
SHAPE_RETENTION = 120.0


def compute_job_name(config: ClusterConfig) -> str:
    """Return a name for this cluster and environment, by which a restarted scaler finds its jobs."""
    return f"recell-{compute_short_id(config.cluster_id + sys.prefix)}"


def count_queued_slots(groups: Sequence[GroupStatus], workers: Sequence[WorkerInfo]) -> list[int]:
    """Return the slots that queued tasks need of each of `workers`. A task takes the first that fits."""
    slot_counts = [0.0] * len(workers)
    for group in groups:
        for index, worker in enumerate(workers):
            task_count = count_concurrent_tasks(group.resources, worker, worker.remaining_time)
            if (
                task_count
                and worker.owner in (None, group.user)
                and worker.serves_cluster(group.job_cluster_id)
            ):
                slot_counts[index] += group.queued_count * worker.slot_count / task_count
                break
    return list(map(math.ceil, slot_counts))


class _JobPool:
    """The jobs of one shape. Its methods block on the scheduler's commands."""

    def __init__(self, scheduler: Scheduler, shape: JobShape, report: Callable[[str], None]) -> None:
        self.shape = shape
        self._scheduler = scheduler
        self._name = shape.resources.name
        self._script = shape.render_script(scheduler)
        self._policy = ScalingPolicy(shape.settings.slot_count, shape.min_job_count, shape.max_job_count)
        self._report = report
        self._jobs: dict[str, JobState] = {}
        self._submitted_ids: list[str] = []
        self._watched_ids: set[str] = set()
        self._last_ending = ""

    def refresh_jobs(self) -> dict[str, str]:
        """Return the scheduler's reason for each job that has ended abnormally since the last call."""
        jobs = self._scheduler.list_jobs(self._name)
        if failed_ids := [job_id for job_id, state in jobs.items() if state == "failed"]:
            self._scheduler.cancel_jobs(failed_ids)
            self._report(f"Cancelled jobs that failed to launch: {', '.join(failed_ids)}")
        self._jobs = {job_id: state for job_id, state in jobs.items() if state != "failed"}
        ended_ids = sorted(self._watched_ids - jobs.keys())
        reasons = self._scheduler.find_end_reasons(self._name, ended_ids) if ended_ids else {}
        self._watched_ids = (self._watched_ids | jobs.keys()) - reasons.keys()
        for job_id, reason in reasons.items():
            if reason:
                self._last_ending = f"Job {job_id} ended: {reason}"
                self._report(self._last_ending)
        return {job_id: reason for job_id, reason in reasons.items() if reason}

    def scale_jobs(self, queued_slot_count: int, connected_job_ids: Collection[str]) -> None:
        submit_count, cancel_ids = self._policy.decide_changes(
            queued_slot_count, self._jobs, connected_job_ids
        )
        if self._policy.failed_job_count >= MAX_FAILED_JOBS:
            raise RecellError(
                f"{self._policy.failed_job_count} jobs ended without connecting to the cluster; "
                f"see their logs in {self.shape.resources.log_directory}. {self._last_ending}"
            )
        if cancel_ids:
            self._scheduler.cancel_pending_jobs(self._name, cancel_ids)
            self._report(f"Cancelled pending jobs {', '.join(cancel_ids)}")
        for _ in range(submit_count):
            self._submit_job()
            self._report(
                f"Submitted job {self._submitted_ids[-1]} (queued tasks need {queued_slot_count} slots)"
            )

    def end_own_jobs(self, drains_running: bool) -> None:
        """Cancel the pending jobs that this process submitted. Another notebook's have the same name."""
        jobs = self._scheduler.list_jobs(self._name)
        if job_ids := [job_id for job_id in jobs if job_id in self._submitted_ids]:
            self._scheduler.cancel_pending_jobs(self._name, job_ids)
        if drains_running and (running_ids := [job_id for job_id in job_ids if jobs[job_id] == "running"]):
            with contextlib.suppress(SchedulerError):  # A job has ended meanwhile.
                self._scheduler.drain_jobs(running_ids)

    def _submit_job(self) -> None:
        try:
            job_id = self._scheduler.submit_job(self.shape.resources, self._script)
        except SchedulerError as error:
            if self._submitted_ids:
                raise
            raise RecellError(str(error)) from None  # The options are probably wrong, so it is not retried.
        self._submitted_ids.append(job_id)
        self._watched_ids.add(job_id)
        self._policy.record_submission(job_id)


class JobScaler:
    """Counts only the tasks that its workers can run: those that match this Python environment."""

    def __init__(
        self, scheduler: Scheduler, shapes: Sequence[JobShape], report: Callable[[str], None]
    ) -> None:
        self._pools = [_JobPool(scheduler, shape, report) for shape in shapes]
        self._report = report
        self._has_listed = False

    async def run(self, config: ClusterConfig, interval: float) -> None:
        """Scale until cancelled. Fails if a shape's first job is rejected, or if jobs keep exiting early."""
        for pool in self._pools:
            os.makedirs(pool.shape.resources.log_directory, exist_ok=True)
        store = await StoreClient.connect(config)
        while True:
            try:
                await self._scale_jobs(store, interval)
            except (ClusterUnavailableError, SchedulerError) as error:
                if isinstance(error, SchedulerError) and not self._has_listed:
                    raise
                self._report(f"{error}; retrying")
            await asyncio.sleep(interval)

    async def run_until_end_of_input(self, config: ClusterConfig, interval: float) -> None:
        """Scale for as long as a notebook holds standard input open, then cancel the pending jobs.

        If the notebook writes anything, it has closed its cluster, and the running jobs drain.
        """
        task, loop = asyncio.create_task(self.run(config, interval)), asyncio.get_running_loop()
        loop.add_reader(sys.stdin.fileno(), task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        loop.remove_reader(sys.stdin.fileno())
        await loop.shutdown_default_executor()  # A submission may be in progress.
        is_closed = bool(os.read(sys.stdin.fileno(), 1))
        for pool in self._pools:
            pool.end_own_jobs(drains_running=is_closed)

    async def _scale_jobs(self, store: StoreClient, interval: float) -> None:
        refresh_environment()
        workers = [pool.shape.describe_worker(store.config.credential.user) for pool in self._pools]
        report = JobReport(workers, interval + SHAPE_RETENTION)
        try:
            for pool in self._pools:
                reasons = await asyncio.to_thread(pool.refresh_jobs)
                report.end_reasons |= {WORKER_ID_PREFIX + job_id: text for job_id, text in reasons.items()}
            self._has_listed = True
        finally:  # The tasks should keep waiting while the scheduler is unavailable.
            await report_jobs(store, report)
        groups, worker_ids = await fetch_queue_status(store)
        groups = [group for group in groups if not find_differences(group.environment)]
        connected_job_ids = {worker_id.removeprefix(WORKER_ID_PREFIX) for worker_id in worker_ids}
        for pool, slot_count in zip(self._pools, count_queued_slots(groups, workers), strict=True):
            await asyncio.to_thread(pool.scale_jobs, slot_count, connected_job_ids)
