"""Selects the replays that precede a cell which updates files, although only a cell below needs them.

A run cannot roll back over that update. If such a replay is refused before it, the run still can.
"""

import contextlib
from collections.abc import Container, Sequence

from recell.formats.errors import ContentMissingError
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import describe_changes
from recell.notebook.records import CellRecord, ReadKind
from recell.notebook.state import Origin, State

_UPDATE_KINDS = (*IN_PLACE_KINDS, VolatileKind.UNTRACKED_CHANGE, VolatileKind.CHANGED_INPUT)
_VALUE_KINDS = (ReadKind.VALUE, ReadKind.PART)


def select_early_variables(
    sequence: CellSequence, sources: Sequence[CellSource], new_codes: Container[bytes]
) -> set[str]:
    """Return the unsaved variables to load before the first of `sources` executes.

    They are those of the cells that are predicted to execute, so their replay is rarely an additional one.
    A volatile cell is assumed to repeat its values, and any other that executes to change all that it binds.
    `new_codes` are the digests of the sources that have never executed.
    """
    state = sequence.state
    unsaved_names = {name for name, item in state.bindings.items() if item.group.variables[name].error}
    records = sequence.previous_records if unsaved_names else {}
    if not ((record := records.get(sources[0].digest)) and record.has_volatile_kind(*_UPDATE_KINDS)):
        return set()
    early_names, rebound_names, changed_names = set[str](), set[str](), set[str]()
    predicted_state = state
    for source in (item for item in sources if not item.is_empty):
        read_names, bound_names = source.predict_reads(), source.predict_names()[1]
        used_names = predicted_state.find_global_closure(read_names, bound_names - read_names)
        record = None
        if changed_names.isdisjoint(used_names):
            record = _predict_record(sequence, source, predicted_state, new_codes)
        if record is None or record.volatile_reasons:
            early_names |= used_names - rebound_names
        if record is None:
            changed_names |= bound_names
        else:
            origin = Origin(predicted_state.cell_count + 1, source.text, predicted_state)
            predicted_state = predicted_state.apply_record(record, origin)
            changed_names -= bound_names
        rebound_names |= bound_names
    return unsaved_names & early_names


def _predict_record(
    sequence: CellSequence, source: CellSource, state: State, new_codes: Container[bytes]
) -> CellRecord | None:
    """Return an execution of `source` with the variables of `state`, or None if it is likely to be new."""
    if record := sequence.previous_records.get(source.digest):
        dependencies = [item for item in record.dependencies if item.read.kind in _VALUE_KINDS]
        if not describe_changes(state, dependencies):
            return record
    with contextlib.suppress(ContentMissingError):
        return None if source.digest in new_codes else sequence.index.find_latest_record(source.digest, state)
    return None
