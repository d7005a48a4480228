"""The readers of the environment variables whose values an imported cell set, and did not save."""

from collections.abc import Iterable

import msgspec

from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.binaries import may_contain_constant
from recell.tracing.environment.library_inputs import (
    VARIABLE_DIGEST_SIZE,
    VARIABLE_KINDS,
    LibraryInputs,
    pack_observations,
    unpack_observations,
)
from recell.tracing.environment.programs import find_program, find_variable_subjects
from recell.tracing.environment.variables import is_session_variable, withheld_variables
from recell.tracing.files.states import ABSENT
from recell.tracing.recording.access_log import AccessLog, NoteKind

LIBRARY_READER_KINDS = VARIABLE_KINDS | {ObservationKind.LIBRARIES}
READER_KINDS = LIBRARY_READER_KINDS | {ObservationKind.ENVIRONMENT_VARIABLE}


def list_variable_searches(
    log: AccessLog, library_subjects: Iterable[tuple[ObservationKind, str]]
) -> list[Observation]:
    """Return observations for `find_withheld_variable` of the work of `log`."""
    read_paths = [item.subject for item in log.inputs if item.kind is ObservationKind.FILE]
    names = find_variable_subjects(log.commands, read_paths)
    names.update(note.subject for note in log.notes if note.kind is NoteKind.VARIABLE)
    subjects = {
        *library_subjects,
        *((ObservationKind.ENVIRONMENT_VARIABLE, name) for name in names),
        *(
            (ObservationKind[note.detail], note.subject)
            for note in log.notes
            if note.kind is NoteKind.LIBRARY_INPUT
        ),
    }
    return [Observation(kind, subject, ABSENT) for kind, subject in subjects if kind in READER_KINDS]


def find_withheld_variable(observation: Observation, view: View) -> str | None:
    """Return a variable that `observation` found unset, although a restored cell had set it.

    BINARY_VARIABLES does not count: a name that occurs in a library's files is no evidence of a read.
    """
    kind, subject = observation.kind, observation.subject
    names = withheld_variables.keys() - view.environ.keys()
    if not names or kind is ObservationKind.BINARY_VARIABLES:
        return None
    if kind is ObservationKind.LIBRARIES:
        members = (item for item in unpack_observations(observation) if item.kind in VARIABLE_KINDS)
        return next(filter(None, (find_withheld_variable(item, view) for item in members)), None)
    if kind is ObservationKind.LIBRARY_VARIABLES:
        return min(_select_read_names(observation, view) - _decode_digests(observation).keys(), default=None)
    if subject.endswith("*"):
        name = min((name for name in names if name.startswith(subject[:-1])), default=None)
        program = name and subject.endswith("_*") and find_program(subject[:-2].lower(), view.environ)
        return None if program and not may_contain_constant(program, subject[:-1], view.environ) else name
    return subject if subject in names and observation.state == ABSENT else None


def add_withheld_variables(observation: Observation, view: View) -> Observation:
    """Return the present `observation` of libraries as it would be with the author's values."""
    if observation.kind is ObservationKind.LIBRARIES:
        return pack_observations(
            [add_withheld_variables(item, view) for item in unpack_observations(observation)]
        )
    if observation.kind not in VARIABLE_KINDS:
        return observation
    digests = _decode_digests(observation) | {
        name: withheld_variables[name][:VARIABLE_DIGEST_SIZE]
        for name in _select_read_names(observation, view)
    }
    return msgspec.structs.replace(observation, state=msgspec.msgpack.encode(dict(sorted(digests.items()))))


def get_assumed_subject(observation: Observation) -> str:
    """Return the subject for a message. That of a library does not name the variables."""
    if observation.kind is ObservationKind.DATE:
        return f"the author's date {observation.state.decode()}"
    is_library = observation.kind in LIBRARY_READER_KINDS
    return "a withheld environment variable" if is_library else observation.subject


def _select_read_names(observation: Observation, view: View) -> set[str]:
    names = [
        name for name in withheld_variables.keys() - view.environ.keys() if not is_session_variable(name)
    ]
    return LibraryInputs(view).select_read_variables(observation.kind, observation.subject, names)


def _decode_digests(observation: Observation) -> dict[str, bytes]:
    return msgspec.msgpack.decode(observation.state, type=dict[str, bytes]) if observation.state else {}
