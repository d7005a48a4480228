"""Predicting the state after cells whose inputs are still being checked.

A check of many files can take seconds, and the kernel imports libraries meanwhile. Which ones it will need
depends on variables that are not restored yet. A prediction only selects those imports, so a wrong one
costs time. No variable is ever loaded from it.
"""

import contextlib
from collections.abc import Callable, Iterable, Sequence

from recell.formats.errors import ContentMissingError
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.records import CellRecord
from recell.notebook.state import Origin, State


def predict_state(
    sequence: CellSequence, sources: Iterable[CellSource], is_finished: Callable[[], bool]
) -> State:
    """Apply the latest saved execution of each of `sources`, until one has none or `is_finished()`."""
    state = sequence.state
    with contextlib.suppress(ContentMissingError):
        for source in (item for item in sources if not item.is_empty):
            if is_finished() or not (record := sequence.index.find_latest_record(source.digest, state)):
                break
            if can_affect_imports(record):
                break
            state = state.apply_record(record, Origin(state.cell_count + 1, source.text, state))
    return state


def can_affect_imports(record: CellRecord) -> bool:
    """A module may keep what it reads at import, so its import has to follow such a cell."""
    return bool(record.settings or record.library_changes or any(item.environment for item in record.imports))


def select_until_first_library(state: State, sources: Sequence[CellSource]) -> Sequence[CellSource]:
    """Return `sources` up to the first that names a variable of `state` which needs a module."""
    for count, source in enumerate(sources, 1):
        variables = map(state.get_variable, state.find_global_closure(source.predict_names()[0]))
        if any(variable and variable.modules for variable in variables):
            return sources[:count]
    return sources
