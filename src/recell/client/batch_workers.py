"""Runs `recell workers` for a notebook that asked for batch jobs, once it has a task to execute.

The request is an environment variable. It is thus process state that a restored cell sets again, and a run
that executes no task submits no job.
"""

import json
import subprocess
import sys
import threading
from collections.abc import Callable

from recell.formats.errors import RecellError
from recell.formats.trace import View
from recell.tracing.environment.job_variables import CLIENT_VARIABLES, REQUEST_VARIABLE, get_job_cluster_id
from recell.tracing.scope import suspend_thread

WORKERS_COMMAND = (sys.executable, "-P", "-m", "recell", "workers")


class NoJobError(RecellError):
    """No connected worker can run a task, and no job can be submitted for it."""


class BatchWorkers:
    """The command ends when the request changes or this process exits. A closed cluster's jobs drain."""

    def __init__(self, notify: Callable[[str], None]) -> None:
        self._notify = notify
        self._failure = ""
        self._needs_restart = False
        self._request = ""
        self._is_withdrawn = threading.Event()

    def follow_request(self, view: View) -> None:
        if (request := view.environ.get(REQUEST_VARIABLE, "")) != self._request or self._needs_restart:
            is_withdrawn, self._is_withdrawn = self._is_withdrawn, threading.Event()
            self._request, self._failure, self._needs_restart = request, "", False
            is_withdrawn.set()
            if request:
                arguments = request, self._is_withdrawn
                threading.Thread(target=self._run_command, args=arguments, daemon=True).start()

    def raise_failure(self) -> None:
        """Call this for tasks that no connected worker can run. The next submission restarts the command."""
        if self._failure:
            self._needs_restart = True
            raise NoJobError(self._failure)

    def _run_command(self, request: str, is_withdrawn: threading.Event) -> None:
        suspend_thread()
        # Without the variables, the jobs' own tasks ask for no further jobs.
        unset_options = [item for name in CLIENT_VARIABLES for item in ("-u", name)]
        command = ["env", *unset_options, *WORKERS_COMMAND, *json.loads(request), "--until-end-of-input"]
        with subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        ) as process:
            while process.poll() is None and not is_withdrawn.wait(0.5):
                continue
            is_closed = get_job_cluster_id(self._request) != get_job_cluster_id(request)
            message = process.communicate("closed" if is_closed else None)[1].strip()
        if process.returncode and not is_withdrawn.is_set():
            self._failure = f"no batch workers can be started. {message[-500:]}"
            self._notify(self._failure)
