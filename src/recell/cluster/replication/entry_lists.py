"""The changes that index operations make to entry lists, without I/O.

An entry is copied and committed before it is removed from its old key, because recovery treats each key
separately. Its key's list and its variant key can therefore both hold it, and then the list's copy counts.
"""

import itertools

from recell.formats.entry import DIGEST_ONLY, LINK, SELECTOR, Entry, EntryKind, Key
from recell.formats.history import (
    MAX_SELECTOR_COUNT,
    Archival,
    find_variant,
    get_link_position,
    has_selectors,
    make_link,
    make_variant_key,
)


def make_retired_key(key: Key) -> Key:
    return bytes([EntryKind.RETIRED]) + key[1:]


def make_receiving_key(key: Key, new: Entry | None) -> Key | None:
    """Return the RETIRED key that keeps an entry which the swap for `new` discards or flags.

    Only a discarded entry goes to `make_retired_key(key)`, which also records that it was invalidated.
    """
    if new is None:
        return make_retired_key(key)
    return make_retired_key(make_variant_key(key, new.variant)) if new.flags & DIGEST_ONLY else None


class EntryLists:
    """`lists` has every key that an operation may read.

    `changed` collects the lists to write back, and `removed` the entries that have left any of them.
    """

    def __init__(self, lists: dict[Key, list[Entry]]) -> None:
        self.lists = lists
        self.changed: dict[Key, list[Entry]] = {}
        self.removed: list[Entry] = []

    def add_entry(self, key: Key, entry: Entry) -> None:
        """Append `entry` unless its variant is saved. An archived variant returns to the end of the list."""
        entries = self.lists[key]
        stored = find_variant(entries, entry.variant) if entries else None
        if key[0] == EntryKind.PROOF:
            self._set_list(key, [entry])
        elif stored is None:
            if has_selectors(entries):
                archived = find_variant(self.lists[make_variant_key(key, entry.variant)], entry.variant)
                if archived and not _supersedes(entry, archived):
                    entry = archived
            self._set_list(key, [*entries, entry])
        elif _supersedes(entry, stored):
            self._replace_entry(key, stored, entry)

    def swap_entry(self, key: Key, expected: Entry, new: Entry | None) -> None:
        holders = (key, make_variant_key(key, expected.variant))
        copies = [find_variant(self.lists[holder], expected.variant) for holder in holders]
        if (copies[0] or copies[1]) != expected:
            return
        for holder, copy in zip(holders, copies, strict=True):
            if copy:
                self._replace_entry(holder, copy, new)
        # A session may have hit `expected`, and a publication supersedes a flagged `new`. Under a RETIRED
        # key in the same partition, `expected` keeps its blobs from GC until every such session has ended.
        retired_key = make_receiving_key(key, new)
        if retired_key and expected not in (retired := self.lists[retired_key]):
            self._set_list(retired_key, [*retired, expected])

    def copy_to_archive(self, archival: Archival, version: bytes) -> None:
        """The first step of `archival`. `version` exceeds that of every earlier call."""
        for index, entry in enumerate(self._list_movable_entries(archival)):
            variant_key = make_variant_key(archival.key, entry.variant)
            link_key = archival.link_keys[entry.variant]
            positions = [get_link_position(item) for item in self.lists[variant_key] if item.flags & LINK]
            link = make_link(entry.variant, min(positions, default=version + index.to_bytes(4)), link_key)
            other_links = [item for item in self.lists[link_key] if item.variant != entry.variant]
            self._set_list(link_key, [*other_links, link])
            self._set_list(variant_key, [entry, link])

    def remove_archived(self, archival: Archival) -> None:
        """The second step of `archival`. An entry that has changed since the first one stays."""
        key = archival.key
        moved = set(
            itertools.takewhile(
                lambda entry: entry in self.lists[make_variant_key(key, entry.variant)],
                self._list_movable_entries(archival),
            )
        )
        if moved:
            entries, updated = self.lists[key], {selector.variant for selector in archival.selectors}
            selectors = [item for item in entries if item.flags & SELECTOR and item.variant not in updated]
            recent = [item for item in entries if not item.flags & SELECTOR and item not in moved]
            self._set_list(key, [*selectors, *archival.selectors][-MAX_SELECTOR_COUNT:] + recent)

    def _list_movable_entries(self, archival: Archival) -> list[Entry]:
        """Only a prefix moves, so every archived entry is older than those that remain."""
        recent = [entry for entry in self.lists[archival.key] if not entry.flags & SELECTOR]
        return list(itertools.takewhile(lambda entry: entry.variant in archival.link_keys, recent[:-1]))

    def _replace_entry(self, key: Key, old: Entry, new: Entry | None) -> None:
        self._set_list(key, list(filter(None, (new if item is old else item for item in self.lists[key]))))

    def _set_list(self, key: Key, entries: list[Entry]) -> None:
        if previous := self.lists[key]:
            self.removed += itertools.filterfalse(set(entries).__contains__, previous)
        self.lists[key] = self.changed[key] = entries


def _supersedes(entry: Entry, stored: Entry) -> bool:
    return bool(stored.flags & DIGEST_ONLY and not entry.flags & DIGEST_ONLY)
