"""Observes reads of `os.environ`."""

import os
from collections.abc import Iterator
from typing import Any

from recell.tracing.access_log import Note, NoteKind
from recell.tracing.environment_variables import is_session_variable
from recell.tracing.hooks.callers import is_library_import, is_user_call
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import add_note, is_recording, state

_MAPPING_MODULES = frozenset(
    {"os", "collections.abc", "_collections_abc", "posixpath", "pathlib", "pathlib._local"}
)

# The key objects of the latest iteration. Looking one of them up is part of that iteration.
_iterated_keys: dict[str | bytes, str | bytes] = {}


def install_environ_hooks() -> None:
    wrap_function("os", "_Environ.__getitem__", _get_variable)
    wrap_function("os", "_Environ.__setitem__", _set_variable)
    wrap_function("os", "_Environ.__iter__", _iterate_variables)


def _get_variable(original: Function, environ: Any, key: Any) -> Any:
    if (
        isinstance(key, str | bytes)
        and (len(key) < 2 or _iterated_keys.get(key) is not key)
        and is_recording()
    ):
        name = os.fsdecode(key)
        if name != "_" and (
            is_user_call(_MAPPING_MODULES) or not (is_session_variable(name) or is_library_import())
        ):
            add_note(NoteKind.VARIABLE, name)
    return original(environ, key)


def _set_variable(original: Function, environ: Any, key: Any, value: Any) -> None:
    original(environ, key, value)
    # Later reads return the work's own value, so they are not reported.
    state.sent_notes.add(Note(NoteKind.VARIABLE, os.fsdecode(key)))


def _iterate_variables(original: Function, environ: Any) -> Iterator[Any]:
    keys = list(original(environ))
    _iterated_keys.update(zip(keys, keys, strict=True))
    if is_recording() and is_user_call(_MAPPING_MODULES):
        add_note(NoteKind.VARIABLE, "*")
    return iter(keys)
