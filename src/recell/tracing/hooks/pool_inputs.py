"""Passes the inputs of a process pool on to later work that uses it.

A fork server and joblib's workers outlive the cell that started them. Later cells execute no program, and
the workers keep the modules that they have imported (journal/python-3.14.md).
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from recell.formats.trace import ObservationKind
from recell.formats.untraced_files import read_untraced
from recell.tracing.environment.programs import POOL_PROCESS, find_variable_subjects
from recell.tracing.hooks import pool_process
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.scope import add_note, is_recording, mark_volatile, state, suspend_tracing

# The POOL_PROGRAM notes of this process, and the inputs of the work that had one.
_program_notes: set[Note] = set()
_input_notes: set[Note] = set()
_use_count = 0
_has_unknown_inputs = False


def install_pool_hooks() -> None:
    wrap_function("multiprocessing.forkserver", "connect_to_new_process", _use_fork_server)
    for module_name in ("multiprocessing.spawn", "joblib.externals.loky.backend.spawn", "loky.backend.spawn"):
        wrap_function(module_name, "get_preparation_data", _add_process_hooks)


def collect_pool_inputs(log: AccessLog) -> None:
    """Keep the inputs that the processes of a pool may have read during the work of `log`."""
    programs = {command[0] for command in log.commands if POOL_PROCESS.search(" ".join(command))}
    if not programs and _program_notes.isdisjoint(log.notes):
        return
    _program_notes.update(Note(NoteKind.POOL_PROGRAM, program) for program in programs)
    _input_notes.update(note for note in log.notes if note.kind is NoteKind.SUBPROCESS_IMPORT)
    read_paths = (item.subject for item in log.inputs if item.kind is ObservationKind.FILE)
    with suspend_tracing():
        names = find_variable_subjects(log.commands, (path for path in read_paths if path.endswith(".py")))
    _input_notes.update(Note(NoteKind.VARIABLE, name) for name in names)


@contextlib.contextmanager
def detect_unobserved_pool_use() -> Iterator[None]:
    """Enclose work that has no log. If it reaches a pool, later work that reaches one is volatile."""
    global _has_unknown_inputs
    initial_count = _use_count
    try:
        yield
    finally:
        _has_unknown_inputs |= _use_count != initial_count


def record_pool_use() -> None:
    """Call this before the work reaches a process of a pool, whose imports are recorded only afterwards."""
    global _use_count
    _use_count += 1
    if _has_unknown_inputs and is_recording():
        mark_volatile("used a process pool after an unobserved replay had used one")
    if is_recording() and not _program_notes <= state.sent_notes:
        for note in [*_input_notes, *_program_notes]:
            add_note(note.kind, note.subject)


def _use_fork_server(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    record_pool_use()
    return original(*args, **kwargs)


class _ProcessHooks:
    """Unpickles by running pool_process.py. Importing recell would slow every process of a pool."""

    def __reduce__(self) -> tuple[object, ...]:
        return exec, (read_untraced(pool_process.__file__), {"__name__": "__pool_process__"})


def _add_process_hooks(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """A new process unpickles this dictionary first, and ignores the keys that it does not know."""
    return {**original(*args, **kwargs), "recell_hooks": _ProcessHooks()}
