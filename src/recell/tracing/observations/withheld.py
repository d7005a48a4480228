"""The readers of the environment variables whose values an imported cell set, and did not save."""

from collections.abc import Iterable

import msgspec

from recell.fingerprint.binaries import may_contain_constant
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.library_inputs import (
    PACKAGE_PREFIX,
    SOURCE_PREFIX,
    VARIABLE_DIGEST_SIZE,
    VARIABLE_KINDS,
    LibraryInputs,
    decode_variable_digests,
    find_binaries,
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
    """Return observations for `find_withheld_variables` of the work of `log`."""
    read_paths = [item.subject for item in log.inputs if item.kind is ObservationKind.FILE]
    names = find_variable_subjects(log.commands, read_paths)
    names.update(note.subject for note in log.notes if note.kind is NoteKind.VARIABLE)
    subjects = {
        *library_subjects,
        *((ObservationKind.BINARY_VARIABLES, command[0]) for command in log.commands),
        *((ObservationKind.ENVIRONMENT_VARIABLE, name) for name in names),
        *(
            (ObservationKind[note.detail], note.subject)
            for note in log.notes
            if note.kind is NoteKind.LIBRARY_INPUT
        ),
    }
    return [Observation(kind, subject, ABSENT) for kind, subject in subjects if kind in READER_KINDS]


def find_withheld_variables(observation: Observation, view: View) -> set[str]:
    """Return the variables that `observation` may have found unset, although a restored cell had set them.

    `getenv` is no system call, so compiled code counts as a reader of the names among its constants.
    """
    kind, subject = observation.kind, observation.subject
    if not (names := withheld_variables.keys() - view.environ.keys()):
        return set()
    if kind is ObservationKind.LIBRARIES:
        members = (item for item in unpack_observations(observation) if item.kind in VARIABLE_KINDS)
        return set[str]().union(*(find_withheld_variables(item, view) for item in members))
    if kind in VARIABLE_KINDS:
        names = _select_read_names(observation, view) - decode_variable_digests(observation).keys()
        if kind is ObservationKind.LIBRARY_VARIABLES:
            return names
        paths = find_binaries(subject.replace(SOURCE_PREFIX, PACKAGE_PREFIX), view) if names else []
        return {
            name for name in names if any(may_contain_constant(path, name, view.environ) for path in paths)
        }
    if subject.endswith("*"):
        names = {name for name in names if name.startswith(subject[:-1])}
        program = names and subject.endswith("_*") and find_program(subject[:-2].lower(), view.environ)
        return set() if program and not may_contain_constant(program, subject[:-1], view.environ) else names
    return names & {subject} if observation.state == ABSENT else set()


def add_withheld_variables(observation: Observation, view: View) -> Observation:
    """Return the present `observation` of libraries as it would be with the author's values."""
    if observation.kind is ObservationKind.LIBRARIES:
        return pack_observations(
            [add_withheld_variables(item, view) for item in unpack_observations(observation)]
        )
    if observation.kind not in VARIABLE_KINDS:
        return observation
    digests = decode_variable_digests(observation) | {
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
