"""What `SLURMCluster()` and `PBSCluster()` of dask-jobqueue return in a recell kernel."""

import contextlib
import json
import math
import os
import subprocess
from collections.abc import Collection
from typing import Any

import msgspec
from dask.utils import parse_bytes

from recell.client.batch_workers import WORKERS_COMMAND, NoJobError
from recell.client.dask.attached_cluster import AttachedCluster
from recell.client.dask.job_options import JobOptions
from recell.client.dask.job_prologue import (
    compute_prologue_id,
    evaluate_assignments,
    exclude_login_commands,
    may_export_other_variables,
)
from recell.client.session import get_session
from recell.client.task import Task
from recell.execution.prologue_probe import report_prologue_exports
from recell.formats.digest import compute_short_id
from recell.formats.stopwatch import preparation_time
from recell.tracing.environment.job_variables import (
    COMPUTED_NAMES_VARIABLE,
    INHERITED_VARIABLE,
    JOB_CLUSTER_OPTION,
    JOB_PROLOGUE_VARIABLE,
    PROLOGUE_VARIABLE,
    REQUEST_VARIABLE,
    InheritedVariables,
    encode_job_assignments,
    get_job_cluster_id,
)
from recell.tracing.environment.variables import hash_library_variables, public_values
from recell.tracing.scope import suspend_tracing

# The limit of `adapt()` without a maximum.
DEFAULT_MAX_JOB_COUNT = 100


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
        cluster_id = get_job_cluster_id(os.environ.get(REQUEST_VARIABLE, ""))
        if not cluster_id or cluster_id.startswith(self._compute_id()):
            self._request_jobs(0)

    def job_script(self) -> str:
        return subprocess.check_output([*WORKERS_COMMAND, *self._arguments, "--print-script"], text=True)

    def _compute_id(self) -> str:
        """A prologue has an id of its own, if other jobs cannot run its tasks."""
        return compute_short_id(repr([item for item in self._arguments if not item.startswith("--setup=")]))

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
            # A job records only the exports that change its submitter's values, so it serves no other shell.
            shell_id = hash_library_variables(get_session().file_view.get_view()) if prologue_id else ""
        cluster_id = self._compute_id() + shell_id
        arguments = [*self._arguments, f"--max-jobs={job_count}", JOB_CLUSTER_OPTION + cluster_id]
        # The jobs of another prologue have another name, so that they do not count towards `job_count`.
        arguments.append(
            f"--name-suffix=-{compute_short_id(repr([*self._arguments, prologue_id, cluster_id]))}"
        )
        if prologue_id:
            arguments.append(f"--setup=export {JOB_PROLOGUE_VARIABLE}={prologue_id}")
        request = os.environ[REQUEST_VARIABLE] = json.dumps(arguments) if job_count else ""
        # Later cells would depend on a value that may be a secret, through this cell's use of libraries.
        public_values.update(filter(None, [assignments.get("PATH")]))
        values = encode_job_assignments(assignments) | {
            PROLOGUE_VARIABLE: prologue_id,
            COMPUTED_NAMES_VARIABLE: "",
            INHERITED_VARIABLE: "",
        }
        for name, value in values.items():
            if job_count and value:
                os.environ[name] = value
            else:
                os.environ.pop(name, None)
        # A command may have a secret.
        if not any(item.startswith(("--setup=", "--teardown=")) for item in self._arguments):
            public_values.add(request)
        if job_count and prologue_id:
            self._learn_computed_names(assignments)

    def _learn_computed_names(self, assignments: Collection[str]) -> None:
        """Let lookups reject the results whose libraries lacked a variable that the prologue exports.

        The names are a task's result, so only the first use of a prologue waits for a job. If no job can be
        submitted, no task can get those variables either.
        """
        with suspend_tracing():
            commands = exclude_login_commands(self._prologue)
            if not may_export_other_variables(commands, assignments):
                return
            commands_id = compute_prologue_id(commands)
        # Later cells would execute again if the wait or the task were in the running cell's record.
        with preparation_time, get_session().submitter.record_tasks(), contextlib.suppress(NoJobError):
            probe = Task(report_prologue_exports, name="the first run of job_script_prologue")
            computed_names, inherited_names, shell_id = probe.submit(commands_id).result()
            is_complete = shell_id == hash_library_variables(get_session().file_view.get_task_view())
            inherited = InheritedVariables(commands_id, inherited_names, is_complete)
            for name, value in (
                (COMPUTED_NAMES_VARIABLE, " ".join(computed_names)),
                (INHERITED_VARIABLE, msgspec.json.encode(inherited).decode()),
            ):
                if value:
                    public_values.add(value)
                    os.environ[name] = value

    def __repr__(self) -> str:
        return f"<{self._arguments[0].upper()}Cluster: attached to recell>"


def create_batch_cluster(scheduler_name: str, n_workers: int = 0, **options: Any) -> BatchCluster:
    job = JobOptions(scheduler_name, options)
    arguments = (scheduler_name, "--owner-only", *job.list_arguments())
    cluster = BatchCluster(arguments, job.core_count, job.process_count, job.memory_bytes, job.prologue)
    if n_workers:
        cluster.scale(n_workers)
    return cluster
