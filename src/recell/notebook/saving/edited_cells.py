"""Finding the cells that replace an invalidated cell whose source was edited before its next execution.

`invalidate` indexes the cell's position under the notebook's name (journal/invalidation-markers.md).
"""

import contextlib
import difflib
import json
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from recell.client.session import Session
from recell.formats.digest import Digest
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.records import encode_record, load_record
from recell.notebook.cell_index import Lookup, compute_marker_fingerprint, compute_position_fingerprint
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.document import Document

# Returns the sources of the notebook's present cells, and the index of the executing one among them.
CellLocator = Callable[[], tuple[Sequence[CellSource], int]]


class _Position(msgspec.Struct):
    """`code` is that of the marker. The notebook had the sources `syntax_digests`, the cell at `index`."""

    code: Digest
    syntax_digests: list[Digest]
    index: int


class InheritedMarkers(NamedTuple):
    """The `markers` of edited cells. A successful execution discards the index entries `positions`."""

    markers: list[Entry]
    positions: list[tuple[Key, Entry]]


def publish_position(session: Session, checkpoint: StoredCheckpoint, index: int, marker: Entry) -> None:
    """Let an edit of the code cell `index` of `checkpoint`, counting from 1, inherit `marker`."""
    cells, notebook = checkpoint.list_cells(index), checkpoint.notebook
    digests = [CellSource(text).syntax_digest for text, _ in cells]
    # The file also has the cells after one that failed.
    texts = Document(json.loads(notebook.notebook)).sources if notebook.notebook else notebook.cells
    all_digests = [CellSource("".join(text)).syntax_digest for text in texts]
    for digest in digests:
        with contextlib.suppress(ValueError):
            all_digests.remove(digest)
    position = _Position(cells[-1][1].record.code, digests + all_digests, index - 1)
    (content,) = session.store.put([encode_record(position)])
    session.store.publish(
        [(_make_position_key(session, checkpoint.run.name), Entry(marker.variant, content))]
    )


def find_inherited_markers(
    session: Session, notebook_name: str, locate_cell: CellLocator, lookup: Lookup | None
) -> InheritedMarkers:
    """Return the pending markers of the invalidated cells that the cell of `lookup` replaces."""
    store, key, inherited = (
        session.store,
        _make_position_key(session, notebook_name),
        InheritedMarkers([], []),
    )
    for entry in store.lookup([key])[0] if lookup is None or lookup.may_inherit_markers else ():
        markers = []
        with contextlib.suppress(ContentMissingError):
            position = load_record(store, entry.result, _Position)
            marker_key = make_key(
                EntryKind.CELL, compute_marker_fingerprint(position.code), session.namespace
            )
            markers = [item for item in store.lookup([marker_key])[0] if item.variant == entry.variant]
        if not markers:  # The unedited cell has executed.
            store.run(store.client.discard([(key, entry)]))
            continue
        sources, index = locate_cell()
        if index in (indexes := _list_replacement_indexes(position, sources)):
            inherited.markers.extend(markers)
            if index == indexes[-1]:
                inherited.positions.append((key, entry))
    return inherited


def _list_replacement_indexes(position: _Position, sources: Sequence[CellSource]) -> list[int]:
    """Return the new cells between the invalidated cell's unchanged neighbours, or else all new cells."""
    previous_digests, digests = position.syntax_digests, [source.syntax_digest for source in sources]
    invalidated_digest = previous_digests[position.index]
    if digests.count(invalidated_digest) >= previous_digests.count(invalidated_digest):
        return []
    new_indexes = [
        index
        for index, source in enumerate(sources)
        if not source.is_empty and source.syntax_digest not in previous_digests
    ]
    blocks = difflib.SequenceMatcher(None, previous_digests, digests, autojunk=False).get_opcodes()
    start, stop = next(block[3:] for block in blocks if block[1] <= position.index < block[2])
    return [index for index in new_indexes if start <= index < stop] or new_indexes


def _make_position_key(session: Session, notebook_name: str) -> Key:
    return make_key(EntryKind.TASK, compute_position_fingerprint(notebook_name), session.namespace)
