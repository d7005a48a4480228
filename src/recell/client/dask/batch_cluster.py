"""What `SLURMCluster()` and `PBSCluster()` of dask-jobqueue return in a recell kernel."""

import json
import math
import os
import subprocess
from typing import Any

import dask.config
from dask.utils import parse_bytes
from distributed.deploy.utils import nprocesses_nthreads

from recell.client.batch_workers import WORKERS_COMMAND
from recell.client.dask.attached_cluster import AttachedCluster
from recell.client.dask.job_prologue import (
    compute_prologue_id,
    evaluate_assignments,
    may_export_other_variables,
    wrap_prologue,
)
from recell.formats.digest import compute_short_id
from recell.tracing.environment.job_variables import (
    JOB_PROLOGUE_VARIABLE,
    PROLOGUE_VARIABLE,
    REQUEST_VARIABLE,
    encode_job_assignments,
)
from recell.tracing.environment.variables import public_values
from recell.tracing.scope import suspend_tracing

# The limit of `adapt()` without a maximum.
DEFAULT_MAX_JOB_COUNT = 100
MAX_DRAIN_TIME = 600


class BatchCluster(AttachedCluster):
    """`arguments` of `recell workers` describe one job, which counts as `process_count` Dask workers.

    Tasks get the environment variables that the commands of `prologue` export while jobs are requested.
    """

    _prologue: tuple[str, ...] = ()

    def __init__(
        self,
        arguments: tuple[str, ...],
        core_count: int,
        process_count: int,
        memory_bytes: int,
        prologue: tuple[str, ...],
    ) -> None:
        self._prologue = prologue
        self._arguments = arguments
        self._job_sizes = process_count, 1, memory_bytes, core_count

    def scale(
        self, n: int | None = None, jobs: int = 0, memory: str | None = None, cores: int | None = None
    ) -> None:
        """Allow enough jobs for `n` workers, or for the given `memory` or `cores`, while tasks are queued."""
        self._request_jobs(self._count_jobs(n, jobs, memory, cores))

    def adapt(self, *hints: Any, **limits: Any) -> None:
        names = ("maximum", "maximum_jobs", "maximum_memory", "maximum_cores")
        self._request_jobs(self._count_jobs(*map(limits.get, names)) or DEFAULT_MAX_JOB_COUNT)

    def close(self, *arguments: Any, **options: Any) -> None:
        self._request_jobs(0)

    def job_script(self) -> str:
        return subprocess.check_output([*WORKERS_COMMAND, *self._arguments, "--print-script"], text=True)

    def _count_jobs(self, *totals: Any) -> int:
        pairs = zip(totals, self._job_sizes, strict=True)
        counts = (
            math.ceil(parse_bytes(total) / size) for total, size in pairs if total not in (None, math.inf)
        )
        return max(counts, default=0)

    def _request_jobs(self, job_count: int) -> None:
        with suspend_tracing():  # With a prologue, the request is not public, so this cell runs every time.
            assignments = evaluate_assignments(self._prologue) if job_count else {}
            has_other_exports = may_export_other_variables(self._prologue, assignments)
            prologue_id = compute_prologue_id(self._prologue) if has_other_exports else ""
        arguments = [*self._arguments, f"--max-jobs={job_count}"]
        # The jobs of another prologue have another name, so that they do not count towards `job_count`.
        arguments.append(f"--name-suffix=-{compute_short_id(repr([*self._arguments, prologue_id]))}")
        if prologue_id:
            arguments.append(f"--setup=export {JOB_PROLOGUE_VARIABLE}={prologue_id}")
        request = os.environ[REQUEST_VARIABLE] = json.dumps(arguments) if job_count else ""
        # Later cells would depend on a value that may be a secret, through this cell's use of libraries.
        public_values.update(filter(None, [assignments.get("PATH")]))
        values = encode_job_assignments(assignments) | {PROLOGUE_VARIABLE: prologue_id}
        for name, value in values.items():
            if job_count and value:
                os.environ[name] = value
            else:
                os.environ.pop(name, None)
        if not any(item.startswith("--setup=") for item in self._arguments):  # It may export a secret.
            public_values.add(request)

    def __repr__(self) -> str:
        return f"<{self._arguments[0].upper()}Cluster: attached to recell>"


def create_batch_cluster(scheduler_name: str, n_workers: int = 0, **options: Any) -> BatchCluster:
    """Translate the `options` of dask-jobqueue, whose defaults are in Dask's configuration."""

    def get_option(*names: str) -> Any:
        section = f"jobqueue.{options.get('config_name') or scheduler_name}"
        defaults = (dask.config.get(f"{section}.{name}", None) for name in names)
        return next(filter(None, [*map(options.get, names), *defaults]), None)

    core_count, memory = get_option("cores"), get_option("memory")
    if not core_count or not memory:
        raise ValueError("Specify the cores and memory of each job, for example cores=8, memory='24GB'")
    memory_bytes, time_limit = (
        parse_bytes(memory),
        _parse_walltime(get_option("walltime") or "00:30:00", scheduler_name),
    )
    formats = {"job_cpu": "--cpus-per-task={}", "job_mem": "--mem={}", "resource_spec": "-l {}"}
    directives = [text.format(value) for name, text in formats.items() if (value := get_option(name))]
    prologue = get_option("job_script_prologue", "env_extra") or ()
    values = {
        "slots": [core_count],
        "memory": [f"{math.ceil(memory_bytes / 2**20)}M"],
        "time": [f"{time_limit}s"],
        "drain-time": [f"{min(time_limit // 4, MAX_DRAIN_TIME)}s"],
        "queue": [get_option("queue")],
        "account": [get_option("account", "project")],
        "directive": [*directives, *(get_option("job_extra_directives", "job_extra") or ())],
        "setup": wrap_prologue(prologue),
    }
    arguments = [f"--{name}={item}" for name, items in values.items() for item in items if item]
    cluster = BatchCluster(
        (scheduler_name, "--owner-only", *arguments),
        core_count,
        get_option("processes") or nprocesses_nthreads(core_count)[0],
        memory_bytes,
        tuple(prologue),
    )
    if n_workers:
        cluster.scale(n_workers)
    return cluster


def _parse_walltime(walltime: object, scheduler_name: str) -> int:
    """Return the seconds in [[H:]M:]S or, for SLURM, also in M or D-H[:M[:S]]."""
    days, _, clock = str(walltime).rpartition("-")
    fields = clock.split(":")
    if len(fields) > 3 or not all(map(str.isdigit, [days or "0", *fields])):
        raise ValueError(f"walltime is {walltime!r}; expected HH:MM:SS")
    if days:
        fields += ["0"] * (3 - len(fields))
    elif len(fields) == 1 and scheduler_name == "slurm":
        fields.append("0")
    return int(days or 0) * 86_400 + sum(
        int(text) * size for text, size in zip(fields[::-1], (1, 60, 3600), strict=False)
    )
