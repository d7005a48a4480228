"""Runs `recell workers` for a notebook that asked for batch jobs, once it has a task to execute.

The request is an environment variable. It is thus process state that a restored cell sets again, and a run
that executes no task submits no job.
"""

import asyncio
import contextlib
import json
import subprocess
import sys
import threading
from collections.abc import Callable

from recell.formats.trace import View
from recell.tracing.environment.job_variables import CLIENT_VARIABLES, REQUEST_VARIABLE, get_required_prologue
from recell.tracing.scope import suspend_thread

WORKERS_COMMAND = (sys.executable, "-P", "-m", "recell", "workers")


class BatchWorkers:
    """The command ends when the request changes or this process exits.

    If it fails, `fail_tasks` is called on the event loop with the id of its prologue, if any, and the reason.
    """

    def __init__(self, notify: Callable[[str], None], fail_tasks: Callable[[str, str], None]) -> None:
        self._notify = notify
        self._fail_tasks = fail_tasks
        self._request = ""
        self._is_withdrawn = threading.Event()

    def follow_request(self, view: View) -> None:
        if (request := view.environ.get(REQUEST_VARIABLE, "")) != self._request:
            self._is_withdrawn.set()
            self._request, self._is_withdrawn = request, threading.Event()
            if request:
                arguments = json.loads(request), self._is_withdrawn, view, asyncio.get_running_loop()
                threading.Thread(target=self._run_command, args=arguments, daemon=True).start()

    def _run_command(
        self, arguments: list[str], is_withdrawn: threading.Event, view: View, loop: asyncio.AbstractEventLoop
    ) -> None:
        suspend_thread()
        # Without the variables, the jobs' own tasks ask for no further jobs.
        unset_options = [item for name in CLIENT_VARIABLES for item in ("-u", name)]
        command = ["env", *unset_options, *WORKERS_COMMAND, *arguments, "--until-end-of-input"]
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
            message = process.communicate()[1].strip()
        if process.returncode:
            reason = f"no batch workers can be started. {message[-500:]}"
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._report_failure, view, reason)

    def _report_failure(self, view: View, reason: str) -> None:
        if not (prologue_id := get_required_prologue(view)):
            self._notify(reason)
            return
        if self._request == view.environ[REQUEST_VARIABLE]:
            self._request = ""  # The next submission runs the command again.
        self._fail_tasks(prologue_id, reason)
