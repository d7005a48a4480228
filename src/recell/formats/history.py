"""How the index stores the older variants of a key. `client/history.py` explains the scheme.

The list of a key starts with its selectors, followed by its recent entries. An archived entry has a key of
its own, its variant key, which also holds its link. If its selector is partial, a copy of the link is under
the key that the selector leads to. All of these keys are in the partition of the original key.
"""

import msgspec

from recell.formats.content import INLINE_TAG, Content
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import DIGEST_ONLY, KEY_SIZE, LINK, SELECTOR, Entry, Key

# A key forgets its least recently extended selector beyond this count. The entries of that selector are then
# executed once more if they are needed, and the execution still yields the saved result.
MAX_SELECTOR_COUNT = 16

# The kind byte, and the two digest bytes that determine the partition.
_ROUTING_PREFIX_SIZE = 3


class Archival(msgspec.Struct, array_like=True):
    """A request to move the oldest entries of `key` to their variant keys, and to add `selectors`.

    `link_keys` has, for the variant of each entry to move, the key at which its selector finds it.
    """

    key: Key
    selectors: list[Entry]
    link_keys: dict[bytes, Key]


def make_variant_key(key: Key, variant: bytes) -> Key:
    return key[:_ROUTING_PREFIX_SIZE] + hash_parts(key, variant)[_ROUTING_PREFIX_SIZE - 1 :]


def make_selector(inputs_digest: Digest, example: Content, *, is_complete: bool) -> Entry:
    """Return the selector of the inputs that the record `example` observes.

    It `is_complete` if its entries observed no other input.
    """
    return Entry(bytes([is_complete]) + inputs_digest, INLINE_TAG, example, flags=SELECTOR | DIGEST_ONLY)


def is_complete_selector(selector: Entry) -> bool:
    return bool(selector.variant[0])


def has_selectors(entries: list[Entry]) -> bool:
    """Return whether the key with the list `entries` may have archived variants."""
    return bool(entries and entries[0].flags & SELECTOR)


def make_link(variant: bytes, position: bytes, link_key: Key) -> Entry:
    """Return the link of an archived entry. Links sort by `result` in the order of their `position`."""
    return Entry(variant, INLINE_TAG + position + link_key, flags=LINK)


def get_link_position(link: Entry) -> bytes:
    return link.result[len(INLINE_TAG) : -KEY_SIZE]


def get_link_key(link: Entry) -> Key:
    return link.result[-KEY_SIZE:]


def find_variant(entries: list[Entry], variant: bytes) -> Entry | None:
    for entry in entries:
        if entry.variant == variant and not entry.flags & (SELECTOR | LINK):
            return entry
    return None
