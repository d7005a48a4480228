"""Selects the replays that precede a cell which updates files, although only an edited cell below needs them.

A run cannot roll back over that update. If such a replay is refused before it, the run still can.
"""

from collections.abc import Container, Sequence

from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource

_UPDATE_KINDS = (*IN_PLACE_KINDS, VolatileKind.UNTRACKED_CHANGE, VolatileKind.CHANGED_INPUT)


def select_early_variables(
    sequence: CellSequence, sources: Sequence[CellSource], new_codes: Container[bytes]
) -> set[str]:
    """Return the unsaved variables to load before the first of `sources` executes.

    They are those that the next edited cell loads when it starts, so their replay is not an additional one.
    `new_codes` are the digests of the sources that have never executed.
    """
    state = sequence.state
    unsaved_names = {name for name, item in state.bindings.items() if item.group.variables[name].error}
    records = sequence.previous_records if unsaved_names else {}
    if not ((record := records.get(sources[0].digest)) and record.has_volatile_kind(*_UPDATE_KINDS)):
        return set()
    rebound_names: set[str] = set()
    for source in sources:
        read_names, bound_names = source.predict_reads(), source.predict_names()[1]
        if source.digest in new_codes and source.digest not in records:
            excluded_names = rebound_names | (bound_names - read_names)
            return unsaved_names & state.find_global_closure(read_names, excluded_names)
        rebound_names |= bound_names
    return set()
