"""Marks and their values.

A mark is a tag byte followed by its subject. It ends with a digest, which routes it to a primary.
Its value is the latest use time of anything that references the subject, and ROOTED for a catalog root.
In usage accounting the value is a bit set of the groups that reference it. Values only rise.
"""

import math
from collections.abc import Iterable
from typing import TypeAlias

import msgspec

from recell.formats.content import STORED_TAG, Content, get_digest, get_roots, is_stored, make_stored_content
from recell.formats.digest import DIGEST_SIZE
from recell.formats.entry import DIGEST_ONLY, KEY_SIZE, SHARED_NAMESPACE, Entry, Key, split_proof_variant

Mark: TypeAlias = bytes
MarkValue: TypeAlias = float | bytes

ROOTED = math.inf

ENTRY = b"e"
# One variant of a key, with the selectors that lead to it.
VARIANT = b"v"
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
# The subjects of these marks are contents that must be decoded.
RECORD_TAGS = (CHECKPOINT, OPTIONAL_CHECKPOINT, TASK_TREE, CELL_RECORD)

_STORED_CONTENT_SIZE = len(make_stored_content(bytes(DIGEST_SIZE), 0))


def merge_values(first: MarkValue, second: MarkValue) -> MarkValue:
    if isinstance(first, float):
        assert isinstance(second, float)
        return max(first, second)
    assert isinstance(second, bytes)
    return (int.from_bytes(first) | int.from_bytes(second)).to_bytes(len(first))


def subtract_value(merged: MarkValue, previous: MarkValue) -> MarkValue:
    """Return the value to pass on to the references of a mark that rose from `previous` to `merged`."""
    if isinstance(merged, float):
        return merged
    assert isinstance(previous, bytes)
    return (int.from_bytes(merged) & ~int.from_bytes(previous)).to_bytes(len(merged))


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


def is_well_formed(content: Content) -> bool:
    """Any client may publish any bytes as a content. No reader can load anything through a malformed one."""
    return content < STORED_TAG or (is_stored(content) and len(content) == _STORED_CONTENT_SIZE)


def make_blob_marks(tag: bytes, contents: Iterable[Content]) -> list[Mark]:
    return [tag + digest for digest in get_roots(filter(is_well_formed, contents))]


def make_reference_marks(entry: Entry, blob_tag: bytes, namespace: str = SHARED_NAMESPACE) -> list[Mark]:
    """Return the marks of what `entry` references."""
    marks = make_blob_marks(OPTIONAL_BLOB if entry.flags & DIGEST_ONLY else blob_tag, [entry.result])
    marks += make_blob_marks(
        blob_tag, (content for content in entry.get_contents() if content != entry.result)
    )
    if not (entry.tasks and is_well_formed(entry.tasks)):
        return marks
    namespaces = {namespace, split_proof_variant(entry.variant)[1] or namespace}
    return [*marks, *(make_content_mark(TASK_TREE, entry.tasks, item) for item in namespaces)]
