"""Predicting the state after cells whose inputs are still being checked.

A check of many files can take seconds, and the kernel imports libraries meanwhile. Which ones it will need
depends on variables that are not restored yet. A prediction only selects those imports, so a wrong one
costs time. No variable is ever loaded from it.
"""

import contextlib
from collections.abc import Callable, Iterable

from recell.formats.entry import LINK, SELECTOR, EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_record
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
            if is_finished() or not (record := find_latest_record(sequence, source, state)):
                break
            if record.settings or record.library_changes or any(item.environment for item in record.imports):
                break  # A module may keep what it reads at import, so its import has to follow these changes.
            state = state.apply_record(record, Origin(state.cell_count + 1, source.text, state))
    return state


def find_latest_record(sequence: CellSequence, source: CellSource, state: State) -> CellRecord | None:
    """Return the latest saved execution of `source` that can follow `state`, without checking its files."""
    session, read_sets = sequence.session, sequence.index.resolve_read_sets(source.digest, state)
    keys = [make_key(EntryKind.CELL, item.fingerprint, session.namespace) for item in read_sets]
    entry_lists = session.store.lookup(keys) if keys else []
    entries = [item for items in entry_lists for item in items if not item.flags & (SELECTOR | LINK)]
    return load_record(session.store, entries[-1].result, CellRecord) if entries else None
