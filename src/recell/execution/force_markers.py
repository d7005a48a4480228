"""Index entries that tell the results of one execution of a forced cell from all others."""

from recell.formats.content import INLINE_TAG
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key


def make_force_marker(force_id: bytes, key: Key, entry: Entry) -> tuple[Key, Entry]:
    """Return what a worker publishes before it reports `entry` as the result of a forced call of `key`."""
    digest = hash_parts(force_id, key, entry.variant, *entry.get_contents())
    return make_key(EntryKind.TASK, digest), Entry(b"", INLINE_TAG)


def make_execution_marker(force_id: bytes) -> tuple[Key, Entry]:
    """Return what the index has from the first call of the forced cell until its tasks have finished."""
    return make_key(EntryKind.TASK, hash_parts(b"forced execution", force_id)), Entry(b"", INLINE_TAG)


def make_survivor_key(force_id: bytes, fingerprint: Digest) -> Key:
    """Return the key under which `invalidate` lists the entries that it left of a call that it discarded.

    The execution `force_id` keeps any other entry of that call, because it is newer.
    """
    return make_key(EntryKind.TASK, hash_parts(b"surviving entries", force_id, fingerprint))


def make_survivor_entry(entry: Entry) -> Entry:
    return Entry(hash_parts(entry.variant), INLINE_TAG)
