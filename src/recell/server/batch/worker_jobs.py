"""Runs workers as batch jobs, in numbers that follow the task queue."""

import asyncio
import contextlib
import os
import shlex
import sys
from collections.abc import Callable

import msgspec

from recell.cluster.config import ClusterConfig
from recell.cluster.store_client import StoreClient
from recell.execution.running_work import fetch_queue_status
from recell.execution.worker.fork_client import THREAD_VARIABLES
from recell.fingerprint.environment import find_differences, refresh_environment
from recell.formats.digest import compute_short_id
from recell.formats.errors import ClusterUnavailableError, InvalidInputError, RecellError
from recell.server.batch.scaling import ScalingPolicy
from recell.server.batch.schedulers import JobResources, Scheduler, SchedulerError

MAX_FAILED_JOBS = 5
_WORKER_ID_PREFIX = "job-"


class WorkerSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Times are in seconds. `drain_time` is how long before the time limit a worker stops taking tasks."""

    cluster_file: str
    slot_count: int
    thread_count: int
    owner_only: bool
    drain_time: float
    idle_timeout: float
    setup_commands: tuple[str, ...]
    wrapper: str
    """Shell words that precede the worker's command, such as `apptainer exec IMAGE`."""


def compute_job_name(config: ClusterConfig) -> str:
    """Return a name for this cluster and environment, by which a restarted scaler finds its jobs."""
    return f"recell-{compute_short_id(config.cluster_id + sys.prefix)}"


def render_worker_script(scheduler: Scheduler, resources: JobResources, settings: WorkerSettings) -> str:
    if settings.drain_time >= resources.time_limit:
        raise InvalidInputError(
            f"--drain-time ({settings.drain_time:g} s) must be less than --time ({resources.time_limit} s)"
        )
    command = [
        *(sys.executable, "-P", "-m", "recell", "node", settings.cluster_file),
        f"--slots={settings.slot_count}",
        f"--memory={resources.memory_bytes >> 20}M",
        f"--lifetime={resources.time_limit - settings.drain_time:.0f}s",
        f"--idle-timeout={settings.idle_timeout:.0f}s",
        *(["--owner-only"] if settings.owner_only else []),
    ]
    invocation = f"{settings.wrapper} {shlex.join(command)}".lstrip()
    commands = [
        *settings.setup_commands,
        *(f"export {name}={settings.thread_count}" for name in THREAD_VARIABLES),
        f'exec {invocation} --name="{_WORKER_ID_PREFIX}${scheduler.job_id_variable}"',
    ]
    return scheduler.render_script(resources, commands)


class JobScaler:
    """Counts only the tasks that its workers can run: those that match this Python environment."""

    def __init__(
        self,
        scheduler: Scheduler,
        resources: JobResources,
        settings: WorkerSettings,
        policy: ScalingPolicy,
        report: Callable[[str], None],
    ) -> None:
        self._scheduler = scheduler
        self._resources = resources
        self._owner_only = settings.owner_only
        self._script = render_worker_script(scheduler, resources, settings)
        self._policy = policy
        self._report = report
        self._has_listed = False
        self._job_ids: list[str] = []

    async def run(self, config: ClusterConfig, interval: float) -> None:
        """Scale until cancelled. Fails if the first job is rejected, or if jobs keep exiting at start-up."""
        os.makedirs(self._resources.log_directory, exist_ok=True)
        store = await StoreClient.connect(config)
        while True:
            try:
                await self._scale_jobs(store)
            except (ClusterUnavailableError, SchedulerError) as error:
                if isinstance(error, SchedulerError) and not self._has_listed:
                    raise
                self._report(f"{error}; retrying")
            await asyncio.sleep(interval)

    async def run_until_end_of_input(self, config: ClusterConfig, interval: float) -> None:
        """Scale for as long as a notebook holds standard input open, then cancel the pending jobs."""
        task, loop = asyncio.create_task(self.run(config, interval)), asyncio.get_running_loop()
        loop.add_reader(sys.stdin.fileno(), task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        loop.remove_reader(sys.stdin.fileno())
        await loop.shutdown_default_executor()  # A submission may be in progress.
        # Another notebook's jobs have the same name.
        if job_ids := [
            item for item in self._scheduler.list_jobs(self._resources.name) if item in self._job_ids
        ]:
            self._scheduler.cancel_pending_jobs(self._resources.name, job_ids)

    async def _scale_jobs(self, store: StoreClient) -> None:
        jobs = await asyncio.to_thread(self._scheduler.list_jobs, self._resources.name)
        self._has_listed = True
        if failed_ids := [job_id for job_id, state in jobs.items() if state == "failed"]:
            await asyncio.to_thread(self._scheduler.cancel_jobs, failed_ids)
            self._report(f"Cancelled jobs that failed to launch: {', '.join(failed_ids)}")
            jobs = {job_id: state for job_id, state in jobs.items() if state != "failed"}
        groups, worker_ids = await fetch_queue_status(store)
        refresh_environment()
        queued_count = sum(
            group.queued_count
            for group in groups
            if not find_differences(group.environment)
            and (group.user == store.config.credential.user or not self._owner_only)
        )
        connected_job_ids = {worker_id.removeprefix(_WORKER_ID_PREFIX) for worker_id in worker_ids}
        submit_count, cancel_job_ids = self._policy.decide_changes(queued_count, jobs, connected_job_ids)
        if self._policy.failed_job_count >= MAX_FAILED_JOBS:
            raise RecellError(
                f"{self._policy.failed_job_count} jobs ended without connecting to the cluster; "
                f"see their logs in {self._resources.log_directory}"
            )
        if cancel_job_ids:
            await asyncio.to_thread(self._scheduler.cancel_pending_jobs, self._resources.name, cancel_job_ids)
            self._report(f"Cancelled pending jobs {', '.join(cancel_job_ids)}")
        for _ in range(submit_count):
            job_id = await asyncio.to_thread(self._submit_job)
            self._policy.record_submission(job_id)
            self._report(f"Submitted job {job_id} (queued tasks: {queued_count})")

    def _submit_job(self) -> str:
        try:
            self._job_ids.append(self._scheduler.submit_job(self._resources, self._script))
        except SchedulerError as error:
            if self._job_ids:
                raise
            raise RecellError(str(error)) from None  # The options are probably wrong, so it is not retried.
        return self._job_ids[-1]
