"""Detects that a task has loaded code which may read, through a frame, the entries that its identity omits.

The client applies the same rule to the code that it can see (fingerprint/used_parts.py).
"""

import functools
import mmap
import sys
import types

from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.loaded_code import code_listeners
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.used_parts import can_use_reflection, has_computed_lookups, is_lookup_function
from recell.formats.trace import Observation
from recell.tracing.environment.programs import POOL_PROCESS
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.observations.identity import WHOLE_GLOBALS, observe_whole_globals
from recell.tracing.recording.access_log import AccessLog, NoteKind
from recell.tracing.scope import suspend_tracing


class FrameReaderDetector:
    """There is one per task process. `globals_digest` is that of TaskGroup."""

    def __init__(self) -> None:
        self._detected = mmap.mmap(-1, 1)  # The processes that a task forks share it.
        self._has_handler = False

    def start_detection(self, globals_digest: bytes) -> None:
        self._detected[0] = False
        if globals_digest:
            code_listeners[:] = [self]
            if not self._has_handler:
                self._has_handler = True
                set_audit_handler("pickle.find_class", self._handle_unpickling)

    def stop_detection(self) -> None:
        code_listeners.clear()

    def update_observations(
        self, observations: list[Observation], log: AccessLog | None, globals_digest: bytes
    ) -> None:
        """Add the task's dependency on its whole globals. It replaces those of its nested tasks."""
        others = [item for item in observations if (item.kind, item.subject) != WHOLE_GLOBALS]
        is_dependent = self._detected[0] or len(others) < len(observations)
        observations[:] = others
        if globals_digest and (is_dependent or (log and _has_spawned_pool(log))):
            observations.append(observe_whole_globals(globals_digest))

    def add_module(self, module_name: str) -> None:
        with suspend_tracing():
            if _is_unanalyzed_module(module_name):
                self._detected[0] = True

    def add_code(self, code: types.CodeType) -> None:
        module_names = (item.module_name for item in analyze_code(code).imports if not item.level)
        with suspend_tracing():
            if has_computed_lookups(code) or any(map(_is_unanalyzed_module, module_names)):
                self._detected[0] = True

    def _handle_unpickling(self, module_name: str, name: str) -> None:
        # Dask loads a pickle that it has just made, and only to compare its token.
        if code_listeners and dict.get(sys._getframe(2).f_globals, "__name__") != "dask.tokenize":
            if is_lookup_function(module_name, name):
                self._detected[0] = True
            self.add_module(module_name)


def _has_spawned_pool(log: AccessLog) -> bool:
    """Such a process receives whole globals, and what it unpickles is not reported."""
    return any(POOL_PROCESS.search(" ".join(command)) for command in log.commands) or any(
        note.kind == NoteKind.POOL_PROGRAM for note in log.notes
    )


@functools.lru_cache(maxsize=1024)
def _is_unanalyzed_module(module_name: str) -> bool:
    """A pickle names cloudpickle to rebuild code by value, and a user's module to load code by reference."""
    is_cloudpickle = "cloudpickle" in module_name.split(".")
    return is_cloudpickle or is_user_module(module_name) or can_use_reflection([module_name])
