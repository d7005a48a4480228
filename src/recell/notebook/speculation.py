"""Executing an edit while the input files of the cells above it are still being checked.

A fresh check of thousands of files on a shared file system takes seconds, and almost always finds no change.
So `recell run` restores such a cell on the assumption that its files are unchanged, and carries on. Until the
check confirms that, nothing may leave the process:

- Output and status lines are held back (`DeferredCalls`), and commits and the files of tasks wait for
  `Session.confirmation`.
- The supervisor holds every system call that has an effect (tracing/effect_gate.py), and workers deny them to
  tasks (client/speculative_tasks.py).
- Standard input is replaced, because what a cell has read from it cannot be put back.

Results are saved as usual. They are keyed by the content of what they used, so they are as valid as if a file
had changed just after its check.

If a file has changed, the process replaces itself with one that checks first. That also ends a cell that
would loop forever on outdated values. Nothing has to be undone, because speculation begins only before the
first cell executes. journal/speculative-edits.md has the measurements and the remaining gaps.
"""

import concurrent.futures
import contextlib
import copy
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from recell.client.session import Session
from recell.cluster.embedded import get_home_directory
from recell.formats.digest import Digest, hash_parts
from recell.formats.system_calls import create_anonymous_file
from recell.notebook.replay.restart import ProcessRestarter, RunProgress
from recell.notebook.replay.stopwatch import preparation_time
from recell.tracing.effect_gate import HEARTBEAT_INTERVAL, EffectGate, GateStatus
from recell.tracing.hooks.audit_events import set_audit_handler

# A child would keep the replaced standard input, and some of these calls keep the GIL.
_PROCESS_EVENTS = ("os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen")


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
        for event in _PROCESS_EVENTS:
            set_audit_handler(event, self._wait_on_main_thread)
        if gate is None:
            self._session.wait_for_confirmation()

    def verify_execution(self) -> None:
        """Call this before saving a cell. It never returns if a normal execution might have differed."""
        with self._lock:
            has_failed = self._has_failed or (bool(self._checks) and self._is_disturbed())
        if has_failed:
            self._session.confirmation.result()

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

    def _wait_on_main_thread(self, *arguments: object) -> None:
        if threading.current_thread() is threading.main_thread():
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
