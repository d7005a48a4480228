"""The checkpoint manifest, which a notebook's ref points to."""

import msgspec

from recell.formats.content import NO_CONTENT, Content, Payload
from recell.formats.digest import Digest
from recell.formats.entry import Entry, EntryKind
from recell.formats.records import encode_record


class IndexedEntry(msgspec.Struct, array_like=True, frozen=True):
    """An entry with what `make_key` needs to index it in any namespace."""

    kind: EntryKind
    fingerprint: Digest
    entry: Entry


class Checkpoint(msgspec.Struct):
    """The state after a notebook's committed cells.

    `cells` has one entry per code cell, volatile ones included: `result` is the cell record and
    `tasks` its task tree. `index_entries` are the CELL_READS and CELL entries that find those cells.
    `source` is a record with the notebook file and its local modules.
    """

    cells: list[Entry]
    index_entries: list[IndexedEntry] = []
    source: Content = NO_CONTENT


def encode_checkpoint(checkpoint: Checkpoint) -> Payload:
    entries = [*checkpoint.cells, *(indexed.entry for indexed in checkpoint.index_entries)]
    references = [content for entry in entries for content in entry.get_contents()]
    return encode_record(checkpoint, [checkpoint.source, *references])
