"""A worker under the user's own account, on this machine, for the tasks that other workers cannot run."""

import asyncio
import errno
import os
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable

import msgspec

from recell.client.failures import TaskError
from recell.cluster.config import ClusterConfig
from recell.formats.trace import View
from recell.tracing.locations.paths import PathMapper
from recell.tracing.outputs.accounts import AccountError, is_foreign
from recell.tracing.outputs.update_gate import UpdateRequest, process_gates
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, suspend_thread

# Has the worker's `owner` in its task processes, whose nested tasks can then use the same worker.
OWNER_VARIABLE = "RECELL_PRIVATE_WORKER"


class PrivateWorker:
    """Starts on first use, and exits with this process. It runs only the groups that name its `owner`."""

    def __init__(self, config: ClusterConfig, notify: Callable[[str], None]) -> None:
        self._inherited_owner = vars(os.environ)["_data"].get(OWNER_VARIABLE.encode(), b"").decode()
        self.owner: str = self._inherited_owner or f"{config.credential.user}/{os.urandom(8).hex()}"
        self._config = config
        self._notify = notify
        self._announced_names: set[str] = set()
        self._process: subprocess.Popen[bytes] | None = None
        self._started: asyncio.Event | None = None
        self._exit_callbacks: list[tuple[str, Callable[[BaseException], None]]] = []

    async def start(self, task_name: str, reason: str, on_exit: Callable[[BaseException], None]) -> None:
        """Return once the worker runs or has failed to. If it ever exits, `on_exit` gets an error."""
        if task_name not in self._announced_names and not self._inherited_owner:
            self._announced_names.add(task_name)
            self._notify(f"{reason}. Until then such tasks run on this machine, under your account")
        if self._inherited_owner:
            return
        self._exit_callbacks.append((reason, on_exit))
        if self._started is None:
            self._started = asyncio.Event()
            arguments = asyncio.get_running_loop(), self._started
            threading.Thread(target=self._run_process, args=arguments, daemon=True).start()
        await self._started.wait()

    def stop(self) -> None:
        if self._process and self._process.stdin:
            self._process.stdin.close()

    def _run_process(self, loop: asyncio.AbstractEventLoop, started: asyncio.Event) -> None:
        suspend_thread()
        try:
            with (
                tempfile.TemporaryFile() as errors,
                subprocess.Popen(
                    [sys.executable, "-P", "-m", "recell.server.private_worker"],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=errors,
                    env={**os.environ, OWNER_VARIABLE: self.owner},
                    start_new_session=True,
                ) as self._process,
            ):
                assert self._process.stdin and self._process.stdout
                self._process.stdin.write(msgspec.json.encode(self._config) + b"\n")
                self._process.stdin.flush()
                if self._process.stdout.readline():
                    loop.call_soon_threadsafe(started.set)
                status = self._process.wait()
                errors.seek(0)
                cause = f"exit status {status}: {errors.read()[-500:].decode(errors='replace').strip()}"
        except OSError as error:
            cause = str(error)
        loop.call_soon_threadsafe(self._handle_exit, cause, started)

    def _handle_exit(self, cause: str, started: asyncio.Event) -> None:
        callbacks, self._exit_callbacks, self._started = self._exit_callbacks, [], None
        for reason, on_exit in callbacks:
            on_exit(TaskError(f"{reason}. A worker under your account on this machine failed ({cause})"))
        started.set()


def request_own_account(view: View, subject: str = "./") -> bool:
    """In a task under another account than its user's, have that task repeated under the user's own."""
    if is_foreign(view.account):
        add_note(NoteKind.OWN_ACCOUNT, PathMapper(view).require_path(subject))
    return is_foreign(view.account)


def authorize_nested_publication(view: View, subject: str) -> None:
    """Return if the running task may publish the files of its nested tasks, of which `subject` is one.

    Raises AccountError under a foreign account. An attempt for which nobody waits any more is killed.
    """
    if request_own_account(view, subject):
        raise AccountError(errno.EACCES, os.strerror(errno.EACCES), PathMapper(view).require_path(subject))
    for gate in process_gates:
        gate.wait_for_permission(UpdateRequest.PUBLICATION)
