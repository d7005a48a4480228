"""Marks, and the set of them that one node keeps for one traversal.

A mark is a tag byte followed by its subject. It ends with a digest, which routes it to a primary.
"""

import sqlite3
from collections.abc import Iterable, Sequence
from typing import TypeAlias

import msgspec

from recell.formats.content import Content, get_digest, get_roots
from recell.formats.digest import DIGEST_SIZE
from recell.formats.entry import DIGEST_ONLY, KEY_SIZE, SHARED_NAMESPACE, Entry, Key, split_proof_variant

Mark: TypeAlias = bytes

ENTRY = b"e"
# One variant of a key, with the selectors that lead to it.
VARIANT = b"v"
# A key that has a marked variant, and other entries besides.
PARTLY_USED = b"p"
BLOB = b"b"
CHECKPOINT = b"c"
TASK_TREE = b"t"
CELL_RECORD = b"r"
# A value that a release before 0.3.0 saved, without links for the Refs in the bytes of a pickle.
LEGACY_VALUE = b"l"
# Absence is not damage for an optional object or its descendants.
OPTIONAL_BLOB = b"B"
OPTIONAL_CHECKPOINT = b"C"
# A key or digest for which fsck saw two replicas differ.
SUSPECT = b"s"
# The subject is another mark, which this node has yet to send to its primary.
UNSENT = b"u"
# The subjects of these marks are contents that must be decoded.
RECORD_TAGS = (CHECKPOINT, OPTIONAL_CHECKPOINT, TASK_TREE, CELL_RECORD)

CACHE_KIB = 32 * 1024


def make_content_mark(tag: bytes, content: Content, namespace: str = SHARED_NAMESPACE) -> Mark:
    """Return the mark of a checkpoint or task tree, whose entries are to be found in `namespace`."""
    return tag + msgspec.msgpack.encode((content, namespace)) + get_digest(content)


def parse_content_mark(mark: Mark) -> tuple[Content, str]:
    return msgspec.msgpack.decode(mark[1:-DIGEST_SIZE], type=tuple[Content, str])


def make_variant_mark(key: Key, variant: bytes) -> Mark:
    """An entry without a variant holds in every view, so nothing is published after it."""
    return VARIANT + variant + key if variant else ENTRY + key


def parse_variant_mark(mark: Mark) -> tuple[Key, bytes]:
    return mark[-KEY_SIZE:], mark[1:-KEY_SIZE]


def make_blob_marks(tag: bytes, contents: Iterable[Content]) -> list[Mark]:
    return [tag + digest for digest in get_roots(contents)]


def make_reference_marks(entry: Entry, blob_tag: bytes, namespace: str = SHARED_NAMESPACE) -> list[Mark]:
    """Return the marks of what `entry` references."""
    marks = make_blob_marks(OPTIONAL_BLOB if entry.flags & DIGEST_ONLY else blob_tag, [entry.result])
    marks += make_blob_marks(
        blob_tag, (content for content in entry.get_contents() if content != entry.result)
    )
    namespaces = {namespace, split_proof_variant(entry.variant)[1] or namespace} if entry.tasks else ()
    return [*marks, *(make_content_mark(TASK_TREE, entry.tasks, item) for item in namespaces)]


class MarkSet:
    """A set that is also a queue of its new members. Beyond CACHE_KIB it spills to a temporary file."""

    def __init__(self) -> None:
        self._database = sqlite3.connect("")
        self._database.executescript(
            f"PRAGMA journal_mode = OFF; PRAGMA cache_size = -{CACHE_KIB};"
            "CREATE TABLE marks (position INTEGER PRIMARY KEY, mark BLOB UNIQUE)"
        )
        self._position = 0

    def close(self) -> None:
        self._database.close()

    def add(self, marks: Sequence[Mark]) -> None:
        if marks:
            values = ",".join(["(?)"] * len(marks))
            self._database.execute(f"INSERT OR IGNORE INTO marks (mark) VALUES {values}", marks)

    def take_new(self, limit: int) -> list[Mark]:
        """Return up to `limit` marks that no earlier call returned."""
        query = "SELECT position, mark FROM marks WHERE position > ? ORDER BY position LIMIT ?"
        rows = self._database.execute(query, (self._position, limit)).fetchall()
        self._position = rows[-1][0] if rows else self._position
        return [mark for _, mark in rows]

    def select_marked(self, names: Sequence[bytes], *tags: bytes) -> set[bytes]:
        """Return the `names` that are marked with any of `tags`. Pass the most common tag first."""
        marked: set[bytes] = set()
        for tag in tags:
            marks = [tag + name for name in names if name not in marked]
            query = f"SELECT mark FROM marks WHERE mark IN ({','.join('?' * len(marks))})"
            marked.update([mark[1:] for (mark,) in self._database.execute(query, marks)])
        return marked

    def scan_names(self, tag: bytes, after: bytes, limit: int) -> list[bytes]:
        """Return, in order, the first `limit` names marked with `tag` that follow `after`."""
        query = "SELECT mark FROM marks WHERE mark > ? ORDER BY mark LIMIT ?"
        return [
            mark[1:] for (mark,) in self._database.execute(query, (tag + after, limit)) if mark[:1] == tag
        ]
