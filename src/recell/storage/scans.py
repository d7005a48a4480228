"""Whole-store scans in batches that are short enough to share the event loop with requests."""

import functools
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping

from recell.formats.batches import split_by_size
from recell.formats.digest import Digest
from recell.formats.entry import EntryKind, Key
from recell.storage.node_storage import AsyncStorage
from recell.storage.rows import ALL_PREFIXES, Location

BATCH_SIZE = 256
BATCH_BYTES = 2 * 1024 * 1024


async def iterate_records(
    storage: AsyncStorage, prefixes: range = ALL_PREFIXES, kinds: Iterable[EntryKind] = EntryKind
) -> AsyncIterator[list[tuple[Key, bytes]]]:
    """Yield every record that exists throughout the scan, and possibly others."""
    after = b""
    while records := await storage.read_index(
        functools.partial(storage.engine.scan_records, prefixes, after, BATCH_SIZE, kinds)
    ):
        after = records[-1][0]
        yield records
        await storage.pacer.pause()


async def iterate_locations(
    storage: AsyncStorage, prefixes: range = ALL_PREFIXES
) -> AsyncIterator[dict[Digest, Location]]:
    """Yield every blob that exists throughout the scan, and possibly others."""
    after = b""
    while locations := await storage.read_index(
        functools.partial(storage.engine.scan_locations, prefixes, after, BATCH_SIZE)
    ):
        after = max(locations)
        yield locations
        await storage.pacer.pause()


def split_reads(locations: Mapping[Digest, Location]) -> Iterator[list[Digest]]:
    """Yield the digests in disk order, in batches of about BATCH_BYTES."""
    ordered = sorted(locations, key=locations.__getitem__)
    return split_by_size(ordered, lambda digest: locations[digest].size, BATCH_BYTES)
