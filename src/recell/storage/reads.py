"""Reading many blob records with few system calls."""

import itertools
from collections.abc import Callable, Mapping, Sequence

from recell.formats.digest import Buffer, Digest
from recell.storage.rows import Location

# Records that are at most this far apart are fetched by one read.
MAX_GAP_SIZE = 16 * 1024


def read_records(
    read: Callable[[int, Sequence[tuple[int, int]]], list[Buffer]], locations: Mapping[Digest, Location]
) -> dict[Digest, Buffer]:
    """Return the bytes at `locations`, through PackFiles.read or PackFiles.read_cached."""
    records: dict[Digest, Buffer] = {}
    ordered = sorted(locations, key=locations.__getitem__)
    for pack, digests in itertools.groupby(ordered, lambda digest: locations[digest].pack):
        extents: list[tuple[int, int]] = []
        slices = []
        for digest in digests:
            offset, size = locations[digest].offset, locations[digest].size
            start = extents.pop()[0] if extents and offset - sum(extents[-1]) <= MAX_GAP_SIZE else offset
            slices.append((digest, len(extents), slice(offset - start, offset - start + size)))
            extents.append((start, offset - start + size))
        buffers = [memoryview(buffer) for buffer in read(pack, extents)]
        records.update((digest, buffers[index][span]) for digest, index, span in slices)
    return records
