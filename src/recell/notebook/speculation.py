"""Executing an edit while the input files of the cells above it are still being checked.

A fresh check of thousands of files on a shared file system takes seconds, and almost always finds no change.
So `recell run` restores such a cell on the assumption that its files are unchanged, and carries on. Until the
check confirms that, nothing may leave the process:

- Output and status lines are held back (`DeferredCalls`), and commits and the files of tasks wait for
  `Session.confirmation`.
- The supervisor holds every system call that has an effect (tracing/effect_gate.py), and workers deny them to
  tasks (client/speculative_tasks.py).
- Standard input is replaced, because what a cell has read from it cannot be put back.
- A cell waits before it starts a thread, which could outlive it or time out while another one is held. A
  timeout for tasks begins at the confirmation.

A cell's record is published only after the check, because a replay or a reopened handle may have given it a
file's new content under the old identity of a variable. Tasks count by the content that they receive, so
their results are saved as usual.

If a file has changed, the process replaces itself with one that checks first. That also ends a cell that
would loop forever on outdated values. Nothing has to be undone, because speculation begins only before the
first cell executes. journal/speculative-edits.md has the measurements and the remaining gaps.
"""

import concurrent.futures
import contextlib
import copy
import functools
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from recell.client.session import Session
from recell.cluster.embedded import get_home_directory
from recell.fingerprint.write_guard import WRITE_EVENTS, is_write_event
from recell.formats.digest import Digest, hash_parts
from recell.formats.system_calls import create_anonymous_file
from recell.notebook.replay.restart import ProcessRestarter, RunProgress
from recell.notebook.replay.stopwatch import preparation_time
from recell.tracing.effect_gate import HEARTBEAT_INTERVAL, EffectGate, GateStatus
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.patching import Function, wrap_permanently

# A child would keep the replaced standard input, and some of these calls keep the GIL.
_PROCESS_EVENTS = frozenset({"os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen"})


class DeferredCalls:
    """A proxy that forwards method calls to `target`, in order and not between `hold` and `release`."""

    def __init__(self, target: object) -> None:
        self._target = target
        self._lock = threading.RLock()
        self._held_calls: list[tuple[str, tuple[object, ...]]] | None = None

    def hold(self) -> None:
        self._held_calls = []

    def release(self) -> None:
        with self._lock:
            try:
                for name, arguments in self._held_calls or ():
                    getattr(self._target, name)(*arguments)
            finally:
                self._held_calls = None

    def __getattr__(self, name: str) -> Any:
        def forward_call(*arguments: object) -> None:
            if self._held_calls is not None:
                with self._lock:
                    if self._held_calls is not None:
                        self._held_calls.append((name, arguments))
                        return
            getattr(self._target, name)(*arguments)

        return forward_call


class Speculation:
    """Create it before the tracer starts, so that its threads never wait for the supervisor."""

    def __init__(self, session: Session, observer: DeferredCalls, restarter: ProcessRestarter) -> None:
        self._session, self._observer, self._restarter = session, observer, restarter
        self._lock = threading.Lock()
        self._checks: list[Future[bool]] = []
        self._gate: EffectGate | None = None
        self._has_failed = False
        self._check_thread = ThreadPoolExecutor(1, "recell-validation")
        self._monitor_thread = ThreadPoolExecutor(1, "recell-speculation")
        for thread in (self._check_thread, self._monitor_thread):
            thread.submit(lambda: None)

    def add_check(self, is_unchanged: Callable[[], bool], progress: RunProgress, shown_count: int) -> None:
        """Proceed as if `is_unchanged()`. Otherwise restart from `progress`, after `shown_count` cells."""
        with self._lock:
            self._checks.append(self._check_thread.submit(is_unchanged))
            self._file_check_count = len(self._checks)
            if len(self._checks) > 1:
                return
            self._progress = copy.deepcopy(progress)
            self._progress.shown_count = shown_count
            self._progress.last_change_time = self._session.files.get_last_change_time()
            self._session.confirmation, self._session.blocked_since = Future(), None
            self._observer.hold()
            self._input_substitute = create_anonymous_file("recell-input")
            os.pwrite(self._input_substitute, b"\n", 0)
            os.dup2(self._input_substitute, 0)
            if self._gate:
                self._gate.close()
            self._monitor_thread.submit(self._monitor_checks)

    def attach_gate(self, gate: EffectGate | None) -> None:
        """Call this before any code of the notebook runs. Without a `gate`, it waits for the confirmation."""
        with self._lock:
            self._gate = gate
            if gate and self._checks:
                gate.close()
        if gate is None:
            self._session.wait_for_confirmation()
        elif get_mount_table().has_shared_mounts:
            self._install_hooks()

    def defer_publication(self, publish_cell: Callable[[], bool]) -> bool:
        """Call `publish_cell` once the files are confirmed, and restart if it loses a race and returns False.

        If their check is already over, wait for the confirmation and return False instead.
        """

        def publish_if_valid() -> bool:
            with self._lock:
                is_valid = not (self._has_failed or self._is_disturbed())
            return is_valid and all(check.result() for check in file_checks) and publish_cell()

        with self._lock:
            if self._checks and not self._checks[self._file_check_count - 1].done():
                file_checks = self._checks[: self._file_check_count]
                self._checks.append(self._check_thread.submit(publish_if_valid))
                return True
        self._session.confirmation.result()
        return False

    def __enter__(self) -> None:
        """Checks may be added only in this context."""

    def __exit__(self, error_type: type[BaseException] | None, *details: object) -> None:
        """Return once the inputs are confirmed. After an interrupt, the next process reports it instead."""
        try:
            if error_type is not KeyboardInterrupt:
                self._session.confirmation.result()
        finally:
            if not self._session.confirmation.done():
                self._progress.is_interrupted = True
                self._session.confirmation.result()

    def _install_hooks(self) -> None:
        from recell.client.callbacks import CALLBACK_THREAD_NAME

        def handle_write(event: str, *arguments: Any) -> None:
            """No interrupt could end the wait in the supervisor."""
            if self._checks and is_write_event(event, arguments) and "__pycache__" not in str(arguments[0]):
                self._wait_on_main_thread()

        def start_thread(original: Function, thread: threading.Thread) -> None:
            if thread.name == CALLBACK_THREAD_NAME or not thread.name.startswith("recell-"):
                self._wait_on_main_thread()
            original(thread)

        for event in ("open", "os.mkdir", *WRITE_EVENTS):
            set_audit_handler(event, functools.partial(handle_write, event), __name__)
        for event in _PROCESS_EVENTS:
            set_audit_handler(event, self._wait_on_main_thread, __name__)
        wrap_permanently("threading", "Thread.start", start_thread)

    def _wait_on_main_thread(self, *arguments: object) -> None:
        if self._checks and threading.current_thread() is threading.main_thread():
            self._session.wait_for_confirmation()

    def _monitor_checks(self) -> None:
        with contextlib.suppress(Exception):  # The next process repeats the check, and reports its error.
            if self._confirm_checks():
                return
        self._has_failed = True
        try:
            self._session.cancel_tasks()
            self._restarter.replace_process(self._progress)
        except Exception as error:
            message = f"Error: inputs may have changed, and the run cannot start again: {error!r}\n"
            os.write(self._restarter.standard_descriptors[2], message.encode())
        finally:
            os._exit(1)

    def _is_disturbed(self) -> bool:
        """Return whether the speculation itself has affected a cell. The caller holds the lock."""
        is_denied = self._gate is not None and self._gate.get_status() is GateStatus.DENIED
        return is_denied or os.lseek(self._input_substitute, 0, os.SEEK_CUR) > 0

    def _confirm_checks(self) -> bool:
        """Return False as soon as the speculation has failed."""
        while True:
            with self._lock:
                pending = [check for check in self._checks if not check.done()]
                has_change = not all(check.result() for check in self._checks if check not in pending)
                if has_change or self._is_disturbed() or self._progress.is_interrupted:
                    return False
                if not pending:
                    return self._release_effects()
                if self._gate:
                    self._gate.send_heartbeat()
                    if self._gate.get_status() is GateStatus.HOLDING:
                        self._session.blocked_since = self._session.blocked_since or time.monotonic()
            concurrent.futures.wait(pending, HEARTBEAT_INTERVAL, concurrent.futures.FIRST_COMPLETED)

    def _release_effects(self) -> bool:
        os.dup2(self._restarter.standard_descriptors[0], 0)
        if self._is_disturbed() or (self._gate and not self._gate.open()):
            return False
        os.close(self._input_substitute)
        self._checks, self._session.files.speculated_inputs = [], {}
        if self._session.blocked_since:
            preparation_time.exclude_since(self._session.blocked_since)
        with contextlib.suppress(OSError):  # The main thread gets the error when it next prints.
            self._observer.release()
        self._session.confirmation.set_result(None)
        return True


def claim_speculation(name: str, codes: list[Digest]) -> bool:
    """Return whether this is the first attempt to speculate on the sources `codes` of the notebook `name`.

    Native code may crash on outdated values before the check ends, and must not do so in every run.
    """
    path = get_home_directory() / "speculation" / hash_parts(name.encode()).hex()
    try:
        if path.exists() and path.read_bytes() == hash_parts(*codes):
            return False
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(hash_parts(*codes))
    except OSError:
        return False
    return True
