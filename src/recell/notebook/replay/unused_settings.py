"""Finds the settings that a replay can leave in place for running threads, because its cell used none."""

from recell.formats.trace import ObservationKind
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.process.settings import UMASK, WORKING_DIRECTORY, get_variable_name, is_variable_setting
from recell.notebook.state import Origin
from recell.tracing.environment.library_inputs import LIBRARY_KINDS, VARIABLE_KINDS, LibraryInputs
from recell.tracing.environment.variables import is_session_variable


def find_unused_settings(sequence: CellSequence, origin: Origin, settings: list[str]) -> set[str]:
    """Return those of `settings` whose values had no effect on the saved execution of `origin`."""
    record, entry = origin.record, sequence.steps[origin.position].cell.entry
    if not settings or record.volatile_reasons or record.task_count:
        return set()
    observations = sequence.index.load_observations(entry)
    kinds = {item.kind for item in observations} - LIBRARY_KINDS - {ObservationKind.ENVIRONMENT_VARIABLE}
    if kinds & {ObservationKind.PROGRAM, ObservationKind.LIBRARIES}:
        return set()
    variables = {get_variable_name(name): name for name in filter(is_variable_setting, settings)}
    inputs = LibraryInputs(sequence.session.file_view.get_view())
    read_names = set(filter(is_session_variable, variables))  # A library's reads of these are not recorded.
    for item in observations:
        is_name = item.kind is ObservationKind.ENVIRONMENT_VARIABLE
        if (kind := ObservationKind.LIBRARY_VARIABLES if is_name else item.kind) in VARIABLE_KINDS:
            read_names |= inputs.select_read_variables(kind, item.subject, variables)
    unused_settings = {setting for name, setting in variables.items() if name not in read_names}
    if not (kinds or entry.effects or record.temporary_names):
        unused_settings |= {UMASK, WORKING_DIRECTORY} - record.settings.keys()
    return unused_settings.intersection(settings)
