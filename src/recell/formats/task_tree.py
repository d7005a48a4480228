"""The task tree: every task entry that one cell, or one task with nested tasks, used.

It is a record of type list[TaskTable]. It links only its subtrees, so that confirming a cell record does not
visit every intermediate result. GC and export reach those through the index entries that it names.
"""

from collections.abc import Iterator
from typing import IO

import msgspec

from recell.formats.content import Content, Payload
from recell.formats.digest import Digest
from recell.formats.records import decode_record, encode_record

# The table of the values whose Refs or Files the work gave to another pickler (client/pickled_refs.py).
PICKLED_TABLE_NAME = "recell:pickled"
# Earlier releases named that table after the origin of the value.
PICKLED_TABLE_NAMES = frozenset([PICKLED_TABLE_NAME, "recell.put", "recell.File"])

# The size of the length that follows each MessagePack marker of bytes, strings and arrays.
_LENGTH_SIZES = {0xC4: 1, 0xC5: 2, 0xC6: 4, 0xD9: 1, 0xDA: 2, 0xDB: 4, 0xDC: 2, 0xDD: 4}
_SHORT_ARRAY_MARKER = 0x90
_SHORT_STRING_MARKER = 0xA0


class TaskTable(msgspec.Struct, array_like=True, omit_defaults=True):
    """The tasks of one function, as three parallel columns, and the `subtrees` of their nested tasks.

    `effects` is empty, or a fourth column with the hash of `Entry.effects` of each task that has any.
    The content itself may be inline, and would put excluded files into bundles.
    `unfinished_fingerprints` occur only in the trees of release 0.3.0, and are not used.
    """

    name: str
    fingerprints: list[Digest]
    variants: list[bytes]
    results: list[Content]
    subtrees: list[Content] = []
    effects: list[Content] = []
    unfinished_fingerprints: list[Digest] = []

    def iterate_rows(self) -> Iterator[tuple[Digest, bytes, Content]]:
        """Yield the fingerprint, variant and result of each task."""
        return zip(self.fingerprints, self.variants, self.results, strict=True)


def encode_task_tree(tables: list[TaskTable]) -> Payload:
    return encode_record(tables, (tree for table in tables for tree in table.subtrees))


def iterate_column_items(stream: IO[bytes]) -> Iterator[tuple[str, bytes]]:
    """Yield each item of each column in an encoded task tree, with the column's name, in constant memory."""
    decode_record([stream.read(1) + bytes([_SHORT_ARRAY_MARKER])], list[TaskTable])  # Checks the version.
    for _ in range(_read_length(stream)):
        column_names = TaskTable.__struct_fields__[1 : _read_length(stream)]
        stream.read(_read_length(stream))
        for column_name in column_names:
            for _ in range(_read_length(stream)):
                yield column_name, stream.read(_read_length(stream))


def _read_length(stream: IO[bytes]) -> int:
    (marker,) = stream.read(1)
    if marker in _LENGTH_SIZES:
        return int.from_bytes(stream.read(_LENGTH_SIZES[marker]))
    return marker - (_SHORT_STRING_MARKER if marker >= _SHORT_STRING_MARKER else _SHORT_ARRAY_MARKER)
