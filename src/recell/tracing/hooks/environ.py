"""Observes reads of `os.environ`."""

import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.trace import ObservationKind
from recell.libraries.packages import is_audited
from recell.libraries.patching import patch_function
from recell.tracing.environment.job_variables import USER_READ_DETAIL
from recell.tracing.environment.late_variables import (
    changed_variables,
    record_variable_change,
    record_variable_read,
)
from recell.tracing.environment.library_graph import add_library_input
from recell.tracing.environment.library_inputs import SOURCE_PREFIX
from recell.tracing.environment.programs import LOCALE_VARIABLES
from recell.tracing.environment.variables import is_session_variable, public_values
from recell.tracing.hooks.callers import (
    find_caller,
    is_library_code,
    is_library_import,
    is_user_call,
    list_calling_libraries,
)
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import add_note, is_recording, state

_MAPPING_MODULES = frozenset(
    {"os", "collections.abc", "_collections_abc", "posixpath", "pathlib", "pathlib._local"}
)
_WRAPPER_MODULES = (__name__, wrap_permanently.__module__, patch_function.__module__)

# The key objects of the latest iteration. Looking one of them up is part of that iteration.
_iterated_keys: dict[str | bytes, str | bytes] = {}
# The library modules and the variables that they have read. matplotlib reads one for every text.
_library_reads: set[tuple[str, str]] = set()


def install_environ_hooks() -> None:
    wrap_permanently("os", "_Environ.__getitem__", _get_variable)
    wrap_permanently("os", "_Environ.__setitem__", _set_variable)
    wrap_permanently("os", "_Environ.__delitem__", _delete_variable)
    wrap_permanently("os", "_Environ.__iter__", _iterate_variables)
    wrap_function("locale", "setlocale", _set_locale)
    for name in ("getlocale", "getdefaultlocale", "getpreferredencoding"):
        wrap_function("locale", name, _read_locale)


def _set_locale(original: Function, category: int, locale: Any = None) -> Any:
    return original(category, locale) if locale else _read_locale(original, category, locale)


def _read_locale(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    for name in LOCALE_VARIABLES if is_recording() and is_user_call(()) else ():
        add_note(NoteKind.VARIABLE, name)
    return original(*args, **kwargs)


def _get_variable(original: Function, environ: Any, key: Any) -> Any:
    if isinstance(key, str | bytes) and (len(key) < 2 or _iterated_keys.get(key) is not key):
        name = os.fsdecode(key)
        # All one-letter keys are interned, so a library's lookup of one counts as part of its iteration.
        is_setting = not is_session_variable(name) and _iterated_keys.get(key) is not key
        if is_setting and (_get_reading_module(), name) not in _library_reads:
            caller, is_library = find_caller()
            if is_library:
                add_library_input(caller, ObservationKind.LIBRARY_VARIABLES, name)
                _library_reads.add((caller, name))
                record_variable_read(name)
        if (
            name != "_"
            and Note(NoteKind.VARIABLE, name) not in state.sent_notes
            and is_recording()
            and (is_user_call(_MAPPING_MODULES) or (is_setting and not is_library_import()))
        ):
            add_note(NoteKind.VARIABLE, name)
            if is_setting and is_user_call(_MAPPING_MODULES):
                add_note(NoteKind.VARIABLE, name, USER_READ_DETAIL)
    return original(environ, key)


def _get_reading_module() -> str:
    """Return the module that called `os.environ` or `os.getenv`. This is cheaper than `find_caller`."""
    frame = _find_accessing_frame()
    return str(dict.get(frame.f_globals, "__name__")) if frame else ""


def _find_accessing_frame() -> FrameType | None:
    frame = sys._getframe(2).f_back
    while frame and (
        (name := str(dict.get(frame.f_globals, "__name__"))) in _MAPPING_MODULES or name in _WRAPPER_MODULES
    ):
        frame = frame.f_back
    return frame


def _set_variable(original: Function, environ: Any, key: Any, value: Any) -> None:
    previous = environ._data.get(environ.encodekey(key))
    original(environ, key, value)
    name = os.fsdecode(key)
    if is_library_import():
        state.replaced_variables.setdefault(
            name, None if previous is None else previous.decode(errors="replace")
        )
    else:
        state.replaced_variables.pop(name, None)
        frame = _find_accessing_frame()
        if previous != environ.encodevalue(value):
            record_variable_change(name)
            if is_recording():
                changed_variables.add(name)
        if frame and (is_library_code(frame.f_code) or dict.get(frame.f_globals, "__name__") == "__main__"):
            public_values.update(item for item in frame.f_code.co_consts if type(item) is str)
    # Later reads of the work's own value are not reported. It may also have put the original value back.
    if state.view and state.view.environ.get(name) == os.fsdecode(value):
        state.sent_notes.discard(Note(NoteKind.VARIABLE, name))
    else:
        state.sent_notes.add(Note(NoteKind.VARIABLE, name))


def _delete_variable(original: Function, environ: Any, key: Any) -> None:
    original(environ, key)
    if is_recording():
        changed_variables.add(os.fsdecode(key))


def _iterate_variables(original: Function, environ: Any) -> Iterator[Any]:
    keys = list(original(environ))
    _iterated_keys.update(zip(keys, keys, strict=True))
    caller, is_library = find_caller()
    if is_library:
        add_library_input(caller, ObservationKind.LIBRARY_VARIABLES, get_package(caller).upper() + "_*")
        for module_name in list_calling_libraries():
            if not is_audited(package := get_package(module_name)):
                add_library_input(module_name, ObservationKind.BINARY_VARIABLES, SOURCE_PREFIX + package)
    if is_recording() and (is_user_call(_MAPPING_MODULES) or _is_library_search()):
        add_note(NoteKind.VARIABLE, "*")
        add_note(NoteKind.VARIABLE, "*", USER_READ_DETAIL)
    return iter(keys)


def _is_library_search() -> bool:
    """Return whether a call to an unaudited library loops over the variables, as pydantic-settings does."""
    frame: FrameType | None = sys._getframe(3)
    while frame and frame.f_code.co_qualname == "ItemsView.__iter__":
        frame = frame.f_back
    # A copy for a subprocess iterates in a frame of the standard library.
    return bool(
        frame and not is_audited(get_package(frame.f_globals.get("__name__"))) and not is_library_import()
    )
