"""Job scripts and job control for SLURM and PBS."""

import contextlib
import getpass
import os
import re
import shlex
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Literal

import msgspec

from recell.formats.errors import InvalidInputError, RecellError

_COMMAND_TIMEOUT = 120.0

# sbatch prefers its command line to its environment, and that to the script. These variables have no
# counterpart on the command lines below: they would hide jobs, multiply them, block or conflict with --mem.
_REMOVED_VARIABLE_PREFIXES = (
    *("SQUEUE_", "SCANCEL_", "SBATCH_MEM_PER_"),
    *("SBATCH_ARRAY_INX=", "SBATCH_CLUSTERS=", "SBATCH_ERROR=", "SBATCH_WAIT="),
)
_SLURM_FINISHED_STATES = frozenset({"BF", "CA", "CD", "CG", "DL", "F", "NF", "OOM", "PR", "RV", "SO", "TO"})
_SLURM_FAILURE_REASONS = frozenset(
    {"launch_failed_requeued_held", "user_env_retrieval_failed_requeued_held", "JobHoldMaxRequeue"}
)

OPTIONAL_DIRECTIVES = ("tasks", "cpus", "memory", "time", "log", "queue", "account")

# A "failed" job could not be launched, and the scheduler holds it instead of ending it.
JobState = Literal["pending", "running", "suspended", "failed"]


class SchedulerError(RecellError):
    """A command of the batch system failed."""


class JobResources(msgspec.Struct, frozen=True, kw_only=True):
    """What one job requests. `time_limit` is in seconds, and `directives` are passed on verbatim."""

    name: str
    cpu_count: int
    memory_bytes: int
    time_limit: int
    log_directory: str
    queue: str | None = None
    account: str | None = None
    directives: tuple[str, ...] = ()
    gpu_count: int = 0
    omitted_directives: tuple[str, ...] = ()  # Of OPTIONAL_DIRECTIVES.
    shebang: str = "#!/bin/bash"


class Scheduler(ABC):
    directive_prefix: str
    job_id_variable: str
    # For a job that runs a notebook: it has the submitter's environment, and is never repeated.
    client_directives: tuple[str, ...]

    def render_script(self, resources: JobResources, commands: Sequence[str]) -> str:
        header = [f"{self.directive_prefix} {directive}" for directive in self._collect_directives(resources)]
        return "\n".join([resources.shebang, *header, "set -e", *commands, ""])

    @abstractmethod
    def submit_job(self, resources: JobResources, script: str) -> str:
        """Return the new job's id."""

    @abstractmethod
    def list_jobs(self, name: str) -> dict[str, JobState]:
        """Return this user's unfinished jobs with `name`, by job id, oldest first."""

    @abstractmethod
    def cancel_jobs(self, job_ids: Sequence[str]) -> None: ...

    @abstractmethod
    def drain_jobs(self, job_ids: Sequence[str]) -> None:
        """Send SIGTERM to the jobs' scripts, whose workers then finish their tasks and exit."""

    @abstractmethod
    def find_end_reasons(self, name: str, job_ids: Sequence[str]) -> dict[str, str]:
        """Omit the jobs that are still ending. The reason is "" after a normal end, or if it is unknown."""

    def cancel_pending_jobs(self, name: str, job_ids: Sequence[str]) -> None:
        """Cancel those of `job_ids` that have not started since they were listed."""
        states = self.list_jobs(name)
        if pending_ids := [job_id for job_id in job_ids if states.get(job_id) == "pending"]:
            self.cancel_jobs(pending_ids)

    def _collect_directives(self, resources: JobResources) -> list[str]:
        items = self._list_directives(resources).items()
        generated = [text for name, text in items if name not in resources.omitted_directives]
        return list(filter(None, [*generated, *resources.directives]))

    @abstractmethod
    def _list_directives(self, resources: JobResources) -> dict[str, str | None]: ...


class Slurm(Scheduler):
    directive_prefix = "#SBATCH"
    job_id_variable = "SLURM_JOB_ID"
    client_directives = ("--export=ALL", "--no-requeue")

    def submit_job(self, resources: JobResources, script: str) -> str:
        options = shlex.split("\n".join(self._collect_directives(resources)), comments=True)
        return _run_command(["sbatch", "--parsable", *options], script).partition(";")[0]

    def list_jobs(self, name: str) -> dict[str, JobState]:
        lines = self._query_jobs(name, "%i %t %r")
        states: dict[str, JobState] = {"PD": "pending", "CF": "running", "R": "running"}
        return {
            job_id: "failed" if "_".join(reason) in _SLURM_FAILURE_REASONS else states.get(code, "suspended")
            for job_id, code, *reason in map(str.split, lines)
            if code not in _SLURM_FINISHED_STATES
        }

    def cancel_pending_jobs(self, name: str, job_ids: Sequence[str]) -> None:
        _run_command(["scancel", "--quiet", "--state=PENDING", *job_ids])

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        _run_command(["scancel", *job_ids])

    def drain_jobs(self, job_ids: Sequence[str]) -> None:
        _run_command(["scancel", "--quiet", "--batch", "--signal=TERM", *job_ids])

    def find_end_reasons(self, name: str, job_ids: Sequence[str]) -> dict[str, str]:
        reasons = dict.fromkeys(job_ids, "")
        # The node list, in brackets, is empty if the job never started.
        lines = self._query_jobs(name, "%i %T %M %l [%N] %r")
        for job_id, state, elapsed, limit, nodes, *cause in map(str.split, lines):
            if job_id in reasons and state == "COMPLETING":
                del reasons[job_id]
            elif job_id in reasons and state != "COMPLETED" and (state, nodes) != ("CANCELLED", "[]"):
                detail = "" if cause == ["None"] else f" ({' '.join(cause)})"
                reasons[job_id] = f"{state}{detail} after {elapsed}, with a time limit of {limit}"
        return reasons

    def _query_jobs(self, name: str, line_format: str) -> list[str]:
        options = [f"--user={os.getuid()}", f"--name={name}", "--all", "--states=all", "--sort=i"]
        return _run_command(["squeue", "--noheader", f"--format={line_format}", *options]).splitlines()

    def _list_directives(self, resources: JobResources) -> dict[str, str | None]:
        return {
            "name": f"--job-name={resources.name}",
            "tasks": "--ntasks=1",
            "cpus": f"--cpus-per-task={resources.cpu_count}",
            "memory": f"--mem={resources.memory_bytes >> 20}M",
            "gpus": f"--gres=gpu:{resources.gpu_count}" if resources.gpu_count else None,
            "time": f"--time={_format_time_limit(resources.time_limit)}",
            "log": f'--output="{resources.log_directory}/%j.log"',
            "queue": resources.queue and f"--partition={resources.queue}",
            "account": resources.account and f"--account={resources.account}",
        }


class Pbs(Scheduler):
    """PBS Professional and OpenPBS."""

    directive_prefix = "#PBS"
    job_id_variable = "PBS_JOBID"
    client_directives = ("-V", "-r n")

    def submit_job(self, resources: JobResources, script: str) -> str:
        return _run_command(["qsub"], script)

    def list_jobs(self, name: str) -> dict[str, JobState]:
        # Pending jobs are listed first, so that a job that starts between the two commands is not missed.
        states: dict[JobState, str] = {"pending": "QHWT", "running": "R", "suspended": "SU"}
        return {
            job_id: state
            for state, letters in states.items()
            for job_id in _run_command(
                ["qselect", "-u", getpass.getuser(), "-N", name, "-s", letters]
            ).split()
        }

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        _run_command(["qdel", *job_ids])

    def drain_jobs(self, job_ids: Sequence[str]) -> None:
        _run_command(["qsig", "-s", "SIGTERM", *job_ids])

    def find_end_reasons(self, name: str, job_ids: Sequence[str]) -> dict[str, str]:
        reasons = dict.fromkeys(job_ids, "")
        for job_id in job_ids:
            with contextlib.suppress(SchedulerError):  # The server keeps no job history.
                text = _run_command(["qstat", "-x", "-f", "-w", job_id])
                fields = dict(re.findall(r"^ +(\w+) = (.*)$", text, re.MULTILINE))
                if fields.get("job_state") == "E":
                    del reasons[job_id]
                elif (status := fields.get("Exit_status", "0")) != "0":
                    reasons[job_id] = f"exit status {status}. {fields.get('comment', '')}".strip()
        return reasons

    def _list_directives(self, resources: JobResources) -> dict[str, str | None]:
        gpus = f":ngpus={resources.gpu_count}" if resources.gpu_count else ""
        return {
            "name": f"-N {resources.name}",
            "shell": "-S /bin/bash",
            "cpus": f"-l select=1:ncpus={resources.cpu_count}:mem={resources.memory_bytes >> 20}mb{gpus}",
            "time": f"-l walltime={_format_time_limit(resources.time_limit)}",
            "join": "-j oe",
            "log": f'-o "{resources.log_directory}/"',
            "queue": resources.queue and f"-q {resources.queue}",
            "account": resources.account and f"-A {resources.account}",
        }


SCHEDULERS: dict[str, Scheduler] = {"slurm": Slurm(), "pbs": Pbs()}


def _format_time_limit(seconds: int) -> str:
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"


def _run_command(command: list[str], standard_input: str = "") -> str:
    environment = {
        name: value
        for name, value in os.environ.items()
        if not f"{name}=".startswith(_REMOVED_VARIABLE_PREFIXES)
    }
    try:
        result = subprocess.run(
            command,
            env=environment,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=_COMMAND_TIMEOUT,
        )
    except FileNotFoundError:
        raise InvalidInputError(f"{command[0]} is not on PATH; run this command on a login node") from None
    except subprocess.TimeoutExpired:
        raise SchedulerError(f"{command[0]} did not finish within {_COMMAND_TIMEOUT:g} s") from None
    if result.returncode != 0:
        raise SchedulerError(f"{command[0]} failed: {result.stderr.strip()}")
    return result.stdout.strip()
