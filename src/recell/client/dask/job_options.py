"""Translates the options of dask-jobqueue into arguments of `recell workers`, or refuses them by name."""

import math
import os
import re
import shlex
import shutil
import sys
from collections.abc import Sequence
from typing import Any

import dask.config
from dask.utils import parse_bytes, parse_timedelta
from distributed.deploy.utils import nprocesses_nthreads

from recell.client.dask.job_prologue import wrap_prologue
from recell.client.session import get_session
from recell.formats.job_directives import sets_job_name

MAX_DRAIN_TIME = 600
_SUPPORTED_OPTIONS = frozenset(
    """account config_name cores env_extra extra header_skip job_cpu job_directives_skip job_extra
    job_extra_directives job_mem job_name job_script_epilogue job_script_prologue local_directory
    log_directory memory processes project python queue resource_spec shebang walltime
    worker_extra_args""".split()  # noqa: SIM905
)
# These configure Dask's scheduler and its connections, which do not exist.
_INAPPLICABLE_OPTIONS = frozenset(
    """asynchronous dashboard_address death_timeout host interface loop name nanny protocol scheduler_options
    security shared_temp_directory silence_logs""".split()  # noqa: SIM905
)
# For each `--omit-directive`, the lines of dask-jobqueue's own script, which `job_directives_skip` matches.
_JOBQUEUE_DIRECTIVES = {
    "slurm": {
        "name": "#SBATCH -J dask-worker",
        "log": "#SBATCH -e \n#SBATCH -o ",
        "queue": "#SBATCH -p {queue}",
        "account": "#SBATCH -A {account}",
        "tasks": "#SBATCH -n 1",
        "cpus": "#SBATCH --cpus-per-task={cores}",
        "memory": "#SBATCH --mem={memory}G",
        "time": "#SBATCH -t {walltime}",
    },
    "pbs": {
        "name": "#PBS -N dask-worker",
        "log": "#PBS -e \n#PBS -o ",
        "queue": "#PBS -q {queue}",
        "account": "#PBS -A {account}",
        "cpus": "#PBS -l select=1:ncpus={cores}:mem={memory}GB",
        "time": "#PBS -l walltime={walltime}",
    },
}


class JobOptions:
    """The defaults of `options` are in Dask's configuration."""

    def __init__(self, scheduler_name: str, options: dict[str, Any]) -> None:
        self._scheduler_name = scheduler_name
        self._options = options
        self._check_names()
        self.core_count, memory = self._get_option("cores"), self._get_option("memory")
        if not self.core_count or not memory:
            raise ValueError("Specify the cores and memory of each job, for example cores=8, memory='24GB'")
        self.memory_bytes = parse_bytes(memory)
        self.process_count = self._get_option("processes") or nprocesses_nthreads(self.core_count)[0]
        self.prologue = tuple(self._get_option("job_script_prologue", "env_extra") or ())
        self._walltime = self._get_option("walltime") or "00:30:00"
        self._time_limit = _parse_walltime(self._walltime, scheduler_name)

    def list_arguments(self) -> list[str]:
        get_option = self._get_option
        formats = {"job_cpu": "--cpus-per-task={}", "job_mem": "--mem={}", "resource_spec": "-l {}"}
        skipped_texts = get_option("job_directives_skip", "header_skip") or ()
        directives = [text.format(value) for name, text in formats.items() if (value := get_option(name))]
        directives = [item for item in directives if not any(text in item for text in skipped_texts)]
        extra_directives = get_option("job_extra_directives", "job_extra") or ()
        if any(map(sets_job_name, extra_directives)):
            raise self._create_error("the job's name in job_extra_directives", "Set job_name instead")
        shebang = get_option("shebang")
        values = {
            "slots": [self.core_count],
            "memory": [f"{math.ceil(self.memory_bytes / 2**20)}M"],
            "time": [f"{self._time_limit}s"],
            "drain-time": [f"{min(self._time_limit // 4, MAX_DRAIN_TIME)}s"],
            "queue": [get_option("queue")],
            "account": [get_option("account", "project")],
            "directive": [*directives, *extra_directives],
            "omit-directive": self._list_omitted_directives(skipped_texts),
            "setup": wrap_prologue(self.prologue),
            "teardown": get_option("job_script_epilogue") or (),
            "scratch-directory": [get_option("local_directory")],
            "log-directory": [get_option("log_directory")],
            "shebang": [shebang != "#!/usr/bin/env bash" and shebang],
            "job-name": [self._options.get("job_name")],
        }
        values |= self._translate_worker_arguments(get_option("worker_extra_args", "extra") or ())
        return [f"--{name}={item}" for name, items in values.items() for item in items if item]

    def _get_option(self, *names: str) -> Any:
        section = f"jobqueue.{self._options.get('config_name') or self._scheduler_name}"
        defaults = (dask.config.get(f"{section}.{name}", None) for name in names)
        return next(filter(None, [*map(self._options.get, names), *defaults]), None)

    def _check_names(self) -> None:
        names = {name for name, value in self._options.items() if value is not None}
        if unsupported := sorted(names - _SUPPORTED_OPTIONS - _INAPPLICABLE_OPTIONS):
            raise self._create_error(", ".join(unsupported))
        if (python := self._get_option("python")) and not _is_own_interpreter(python):
            raise self._create_error(f"python={python!r}", "Jobs run the kernel's own Python")
        if "bash" not in (shebang := self._get_option("shebang") or "bash"):
            raise self._create_error(f"shebang={shebang!r}", "The job script needs bash")
        if inapplicable := sorted(names & _INAPPLICABLE_OPTIONS):
            get_session().notify(
                f"{', '.join(inapplicable)}: no effect under recell, which has no Dask scheduler"
            )

    def _list_omitted_directives(self, skipped_texts: Sequence[str]) -> list[str]:
        fields = {
            "queue": self._get_option("queue"),
            "account": self._get_option("account", "project"),
            "cores": self._get_option("job_cpu") or self.core_count,
            "memory": math.ceil(self.memory_bytes / 2**30),
            "walltime": self._walltime,
        }
        names = [
            name
            for name, line in _JOBQUEUE_DIRECTIVES[self._scheduler_name].items()
            if any(text in line.format(**fields) for text in skipped_texts)
        ]
        if "name" in names:
            raise self._create_error("job_directives_skip of the job's name", "Set job_name instead")
        return names

    def _translate_worker_arguments(self, arguments: Sequence[str]) -> dict[str, list[str]]:
        """dask-jobqueue joins `arguments` into a command line. Resources are those of each process."""
        values: dict[str, list[str]] = {}
        words = shlex.split(re.sub(r"(--[\w-]+)=", r"\1 ", " ".join(arguments)))
        while words:
            option = words.pop(0)
            if option == "--resources" and words:
                pairs = (item.partition("=") for item in words.pop(0).replace(",", " ").split())
                values["resource"] = [f"{name}={float(text) * self.process_count}" for name, _, text in pairs]
            elif option == "--lifetime" and words:
                values["drain-time"] = [f"{max(self._time_limit - parse_timedelta(words.pop(0)), 1):.0f}s"]
            elif option == "--lifetime-stagger" and words:
                words.pop(0)
                get_session().notify(
                    "--lifetime-stagger: no effect under recell, whose workers hold no results"
                )
            else:
                raise self._create_error(f"{option} in worker_extra_args")
        return values

    def _create_error(self, subject: str, advice: str = "Remove it") -> ValueError:
        return ValueError(
            f"{self._scheduler_name.upper()}Cluster under recell does not support {subject}. {advice}"
        )


def _is_own_interpreter(command: str) -> bool:
    """The interpreters of two virtual environments are links to one file, so the directory counts too."""
    path = shutil.which(command)
    return path is not None and all(
        os.path.samefile(*pair)
        for pair in ((path, sys.executable), map(os.path.dirname, (path, sys.executable)))
    )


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
