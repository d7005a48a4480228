"""The tracer's back end where system calls cannot be intercepted: all work runs, and none is reused.

Python's audit events are no substitute, because any extension module can read a file without raising one.
"""

import collections
import contextlib
import threading

from recell.formats.volatility import VolatileKind
from recell.tracing.outputs.update_gate import UpdateGate
from recell.tracing.recording.access_log import AccessLog, Note, PausedWork
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.recording.recorder import Recorder
from recell.tracing.scope import ThreadModes, suspend_tracing


class UnobservedBackend:
    """Records only the notes of the in-process hooks. `reason` says why interception is unavailable."""

    def __init__(self, reason: str, gate: UpdateGate | None) -> None:
        self.thread_modes: ThreadModes = collections.defaultdict(int)
        self._reason = reason
        self._gate = gate
        self._lock = threading.RLock()
        self._recorder: Recorder | None = None

    def configure(self, policy: PathPolicy, staging_prefix: str) -> None:
        self._policy = policy

    def begin_observation(self, number: int) -> None:
        if self._gate:  # Any task may append to a file, which a second attempt would repeat.
            self._gate.wait_for_permission()
        self._recorder = Recorder(self._policy)

    def end_observation(self) -> AccessLog | None:
        with self._lock:
            recorder, self._recorder = self._recorder, None
        log = recorder.finish_log() if recorder else AccessLog()
        log.mark_volatile(
            f"ran where file access cannot be observed ({self._reason})", VolatileKind.UNTRACKED_CHANGE
        )
        return log

    def pause_observation(self) -> contextlib.AbstractContextManager[PausedWork]:
        raise OSError(f"An observation cannot be paused, because {self._reason}")

    def send_note(self, note: Note) -> None:
        with self._lock, suspend_tracing():
            if self._recorder:
                self._recorder.record_note(note)
