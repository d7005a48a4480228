"""The kinds of worker jobs: what each requests from the scheduler, and what its worker then offers."""

import re
import shlex
import sys

import msgspec

from recell.execution.protocol import WorkerInfo
from recell.execution.worker.fork_client import THREAD_VARIABLES
from recell.fingerprint.environment import get_installed_versions
from recell.formats.errors import InvalidInputError
from recell.formats.resources import GPU
from recell.server.batch.schedulers import JobResources, Scheduler
from recell.tracing.environment.job_variables import JOB_CLUSTER_VARIABLE

WORKER_ID_PREFIX = "job-"
_GPU_DIRECTIVE = re.compile(
    r"(?:--gres[= ]\S*?gpu|--gpus(?:-per-node|-per-task)?|(?<!\S)-G|ngpus)"
    r"(?:[=: ](?:[a-z][\w.-]*:)?(\d+))?(?![\w-])"
)


class WorkerSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Times are in seconds. `drain_time` is how long before the time limit a worker stops taking tasks."""

    cluster_file: str
    slot_count: int
    thread_count: int
    owner_only: bool
    drain_time: float
    idle_timeout: float
    setup_commands: tuple[str, ...]
    teardown_commands: tuple[str, ...]
    wrapper: str
    """Shell words that precede the worker's command, such as `apptainer exec IMAGE`."""
    named_resources: dict[str, float]
    job_cluster_id: str


class JobShape(msgspec.Struct, frozen=True):
    resources: JobResources
    settings: WorkerSettings
    min_job_count: int
    max_job_count: int

    def __post_init__(self) -> None:
        drain_time, time_limit = self.settings.drain_time, self.resources.time_limit
        if drain_time >= time_limit:
            raise InvalidInputError(
                f"--drain-time ({drain_time:g} s) must be less than --time ({time_limit} s)"
            )
        if self.min_job_count > self.max_job_count:
            raise InvalidInputError(
                f"--min-jobs ({self.min_job_count}) exceeds --max-jobs ({self.max_job_count})"
            )

    def describe_worker(self, user: str) -> WorkerInfo:
        """The drain time is subtracted, as a margin for the job's start."""
        return WorkerInfo(
            self.resources.name,
            self.settings.slot_count,
            get_installed_versions(),
            user if self.settings.owner_only else None,
            cpus_per_slot=self.settings.thread_count,
            memory=self.resources.memory_bytes >> 20 << 20,
            resources=self._collect_named_resources(),
            remaining_time=self.resources.time_limit - self.settings.drain_time,
            job_cluster_id=self.settings.job_cluster_id,
        )

    def render_script(self, scheduler: Scheduler) -> str:
        resources, settings = self.resources, self.settings
        command = [
            *(sys.executable, "-P", "-m", "recell", "node", settings.cluster_file),
            f"--slots={settings.slot_count}",
            f"--threads={settings.thread_count}",
            f"--memory={resources.memory_bytes >> 20}M",
            *(f"--resource={name}={amount!r}" for name, amount in self._collect_named_resources().items()),
            f"--lifetime={resources.time_limit - settings.drain_time:.0f}s",
            f"--idle-timeout={settings.idle_timeout:.0f}s",
            *(["--owner-only"] if settings.owner_only else []),
        ]
        invocation = (
            f'{settings.wrapper} {shlex.join(command)} --time-limit="$(({resources.time_limit} - SECONDS))s" '
            f'--name="{WORKER_ID_PREFIX}${scheduler.job_id_variable}"'
        ).lstrip()
        commands = [
            *settings.setup_commands,
            *(f"export {name}={settings.thread_count}" for name in THREAD_VARIABLES),
            f"export {JOB_CLUSTER_VARIABLE}={shlex.quote(settings.job_cluster_id)}",
        ]
        if not settings.teardown_commands:
            return scheduler.render_script(resources, [*commands, f"exec {invocation}"])
        commands += [
            f"{invocation} &",
            "worker_id=$!",
            "trap 'kill $worker_id || true' TERM",
            "while kill -0 $worker_id 2>/dev/null; do wait $worker_id || true; done",
        ]
        return scheduler.render_script(resources, [*commands, *settings.teardown_commands])

    def _collect_named_resources(self) -> dict[str, float]:
        """A directive may request the GPUs. A worker with more than its job has would not start."""
        match = _GPU_DIRECTIVE.search("\n".join(self.resources.directives))
        gpu_count = self.resources.gpu_count or (int(match[1] or 1) if match else 0)
        named = self.settings.named_resources
        return named | ({GPU: float(min(named.get(GPU, gpu_count), gpu_count))} if gpu_count else {})
