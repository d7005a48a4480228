"""Passes the client's `sys.argv[1:]` to tasks, as an input of those that read it.

The arguments are an entry of `View.environ`. As a host variable, it is never put into `os.environ`.
"""

import json
import sys
from collections.abc import Callable, Mapping
from typing import Any

from recell.fingerprint.library_objects import has_object_directory, script_setting_sources
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording

_VARIABLE_NAME = "sys.argv"


def _observe_method(method: Callable[..., Any]) -> Any:
    def call_method(arguments: list[str], *operands: Any) -> Any:
        is_program_name = method is list.__getitem__ and operands == (0,)
        if is_recording() and not is_program_name:
            add_note(NoteKind.VARIABLE, _VARIABLE_NAME)
        return method(arguments, *operands)

    return call_method


class _ObservedArguments(list[str]):
    """The `sys.argv` of a task process."""

    is_serialized = False

    __add__ = _observe_method(list.__add__)
    __contains__ = _observe_method(list.__contains__)
    __eq__ = _observe_method(list.__eq__)
    __getitem__ = _observe_method(list.__getitem__)
    __iter__ = _observe_method(list.__iter__)
    __len__ = _observe_method(list.__len__)
    __ne__ = _observe_method(list.__ne__)
    __radd__ = _observe_method(lambda arguments, other: other + list.copy(arguments))
    __repr__ = _observe_method(list.__repr__)
    __reversed__ = _observe_method(list.__reversed__)
    copy = _observe_method(list.copy)
    count = _observe_method(list.count)
    index = _observe_method(list.index)
    pop = _observe_method(list.pop)
    remove = _observe_method(list.remove)

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        add_note(NoteKind.VARIABLE, _VARIABLE_NAME)  # The serializer suspends tracing.
        _ObservedArguments.is_serialized = True
        return list, (list.copy(self),)

    def __bool__(self) -> bool:
        return list.__len__(self) > 0


def capture_arguments() -> dict[str, str]:
    """Return the entry for `View.environ`. The arguments that started a kernel or `recell` give none."""
    arguments = [str(item) for item in sys.argv[1:]]
    is_script = script_setting_sources and not has_object_directory() and "ipykernel" not in sys.modules
    is_assigned = type(sys.argv) is _ObservedArguments or not set(arguments).issubset(sys.orig_argv)
    return {_VARIABLE_NAME: json.dumps(arguments)} if arguments and (is_script or is_assigned) else {}


def adopt_arguments(environ: Mapping[str, str]) -> None:
    sys.argv = _ObservedArguments([next(iter(sys.argv), ""), *json.loads(environ.get(_VARIABLE_NAME, "[]"))])


def observe_serialized_arguments(environ: Mapping[str, str]) -> list[Observation]:
    """Return the input of a task whose result holds `sys.argv`. A result is serialized after tracing ends."""
    if not _ObservedArguments.is_serialized:
        return []
    _ObservedArguments.is_serialized = False
    state = get_variable_state(_VARIABLE_NAME, environ)
    return [Observation(ObservationKind.ENVIRONMENT_VARIABLE, _VARIABLE_NAME, state)]
