"""Fetching in the background what restoring and executing later cells will probably ask for.

A wrong guess costs only its share of one batch (journal/edit-round-trips.md).
"""

import contextlib
from collections.abc import Iterable

from recell.client.session import Session
from recell.cluster.content_client import MAX_KEPT_BLOB_SIZE
from recell.cluster.exchanges import Exchange, Findings, Search, send_exchange
from recell.formats.batches import split_by_size
from recell.formats.content import get_size
from recell.formats.entry import Key
from recell.formats.errors import RecellError
from recell.formats.records import load_available_records
from recell.notebook.records import CellRecord
from recell.notebook.state import State

# In bytes, for all lists together. That is about 200,000 Refs.
MAX_PREFETCHED_REFS_SIZE = 8 * 2**20


async def fetch_hints(session: Session, keys: list[Key]) -> Findings:
    """Look `keys` up without relying on the protection of a session, and keep their small blobs."""
    findings = (await send_exchange(session.store.client, Exchange(search=Search(keys)))).findings
    assert findings is not None
    session.store.contents.keep_blobs(findings.blobs)
    return findings


def prefetch_outputs(session: Session, findings: Findings) -> None:
    """Start the checks of the inputs of the cells in `findings`, and the download of their outputs."""
    store = session.store
    if not (cells := findings.cells):
        return
    session.file_view.create_validator().start_record_checks((cell.observations for cell in cells), store)
    with contextlib.suppress(RecellError):  # Only the cell that is restored may fail.
        records = load_available_records(store, (cell.result for cell in cells), CellRecord)
        store.start(store.contents.prefetch([record.outputs for record in records.values()]))


def prefetch_variables(session: Session, state: State, names: Iterable[str]) -> None:
    """Start the download of those variables `names` that are small, and of the globals that they use.

    Lists of Refs may be larger: a map over them has to wait for several round trips otherwise.
    """
    store, bindings = session.store, map(state.bindings.get, state.find_global_closure(names))
    groups = {item.group.content: item.group for item in bindings if item}
    ref_lists = [
        content
        for content, group in groups.items()
        if MAX_KEPT_BLOB_SIZE < get_size(content) <= MAX_PREFETCHED_REFS_SIZE
        and [item.type_name for item in group.variables.values()] == ["recell.RefList"]
    ]
    for content in next(split_by_size(ref_lists, get_size, MAX_PREFETCHED_REFS_SIZE), []):
        store.start(store.contents.prefetch_chunks(content))
    store.start(store.contents.prefetch(groups))
