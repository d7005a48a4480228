"""Fetching, in a few batches, what restoring the likely executions of several cells will ask for.

A wrong guess costs only its share of those batches (journal/edit-round-trips.md).
"""

import contextlib
from collections.abc import Iterator, Sequence

from recell.client.session import Session
from recell.formats.content import get_size
from recell.formats.entry import LINK, SELECTOR, Entry, EntryKind, Key
from recell.formats.records import load_available_records
from recell.notebook.records import CellRecord
from recell.tracing.files.record_checks import MIN_DELEGATED_RECORD_SIZE

# The entries of some keys, as one request returned them.
Listing = dict[Key, list[Entry]]


@contextlib.contextmanager
def prepare_cells(session: Session, cells: Sequence[Entry]) -> Iterator[None]:
    """During the block, check the proofs of `cells` and fetch their records and observations.

    Large records of observations are not fetched, because workers check those by their digests.
    """
    store, contents = session.store, [cell.result for cell in cells]
    contents += [
        cell.observations for cell in cells if get_size(cell.observations) < MIN_DELEGATED_RECORD_SIZE
    ]
    with (
        store.run_meanwhile(session.confirmer.prepare_cells(cells, session.namespace)),
        store.run_meanwhile(store.contents.prefetch([*contents, *(cell.effects for cell in cells)])),
    ):
        yield


def fetch_listings(session: Session, keys: list[Key]) -> list[Listing]:
    """Look `keys` up twice in sequence, as the lookup of each cell would, and prepare the cells they hold."""
    store = session.store
    first = dict(zip(keys, store.lookup(keys), strict=True))
    newest = (entry for key in keys if key[0] == EntryKind.CELL for entry in first[key][-1:])
    if not (cells := list(dict.fromkeys(entry for entry in newest if not entry.flags & (SELECTOR | LINK)))):
        return []
    session.file_view.create_validator().start_record_checks((cell.observations for cell in cells), store)
    with prepare_cells(session, cells):
        second = dict(zip(keys, store.lookup(keys), strict=True))
    records = load_available_records(store, (cell.result for cell in cells), CellRecord)
    store.run(store.contents.prefetch(record.outputs for record in records.values()))
    return [first, second]
