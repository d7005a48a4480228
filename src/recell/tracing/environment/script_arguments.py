"""Passes the client's `sys.argv[1:]` to tasks, as an input of those that read it.

The arguments are an entry of `View.environ`. As a host variable, it is never put into `os.environ`.
"""

import json
import sys
from collections.abc import Mapping

from recell.fingerprint.library_objects import has_object_directory, script_setting_sources
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.environment.observed_arguments import ObservedArguments
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import add_note, is_recording
from recell.tracing.seccomp.protocol import encode_note_path

VARIABLE_NAME = "sys.argv"


class _ObservedArguments(ObservedArguments):
    """The `sys.argv` of a task process."""

    is_serialized = False
    note_path = encode_note_path(Note(NoteKind.VARIABLE, VARIABLE_NAME))

    def record_read(self, is_serialized: bool = False) -> None:
        _ObservedArguments.is_serialized |= is_serialized
        if is_serialized or is_recording():  # The serializer suspends tracing.
            add_note(NoteKind.VARIABLE, VARIABLE_NAME)


def capture_arguments() -> dict[str, str]:
    """Return the entry for `View.environ`. The arguments that started a kernel or `recell` give none."""
    arguments = [str(item) for item in sys.argv[1:]]
    is_script = script_setting_sources and not has_object_directory() and "ipykernel" not in sys.modules
    is_assigned = type(sys.argv) is _ObservedArguments or not set(arguments).issubset(sys.orig_argv)
    return {VARIABLE_NAME: json.dumps(arguments)} if arguments and (is_script or is_assigned) else {}


def is_arguments_input(item: Observation) -> bool:
    return item.kind is ObservationKind.ENVIRONMENT_VARIABLE and item.subject == VARIABLE_NAME


def adopt_arguments(environ: Mapping[str, str]) -> None:
    sys.argv = _ObservedArguments([next(iter(sys.argv), ""), *json.loads(environ.get(VARIABLE_NAME, "[]"))])


def observe_serialized_arguments(environ: Mapping[str, str]) -> list[Observation]:
    """Return the input of a task whose result holds `sys.argv`. A result is serialized after tracing ends."""
    if not _ObservedArguments.is_serialized:
        return []
    _ObservedArguments.is_serialized = False
    state = get_variable_state(VARIABLE_NAME, environ)
    return [Observation(ObservationKind.ENVIRONMENT_VARIABLE, VARIABLE_NAME, state)]
