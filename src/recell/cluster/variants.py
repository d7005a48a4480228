"""Finds an entry by its variant, whether it is still in its key's list or has been archived."""

from collections.abc import Sequence

from recell.cluster.store_client import StoreClient
from recell.formats.entry import Entry, Key
from recell.formats.history import find_variant, has_selectors, make_variant_key


async def lookup_variants(client: StoreClient, names: Sequence[tuple[Key, bytes]]) -> list[Entry | None]:
    """Return the entry of each (key, variant), or None if the index has none."""
    entry_lists = await client.lookup([key for key, _ in names])
    found = [find_variant(entries, variant) for entries, (_, variant) in zip(entry_lists, names, strict=True)]
    indexes = [index for index, entry in enumerate(found) if not entry and has_selectors(entry_lists[index])]
    if indexes:
        archived = await client.lookup([make_variant_key(*names[index]) for index in indexes])
        for index, entries in zip(indexes, archived, strict=True):
            found[index] = find_variant(entries, names[index][1])
    return found
