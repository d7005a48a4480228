"""Reading many blob records with few system calls."""

import collections
from collections.abc import Callable, Mapping, Sequence

from recell.formats.blob import Blob
from recell.formats.digest import Buffer, Digest
from recell.formats.errors import ClusterUnavailableError, CorruptDataError
from recell.formats.pack import parse_record
from recell.storage.rows import Location

# Records that are at most this far apart are fetched by one read.
MAX_GAP_SIZE = 16 * 1024


class UnreadableBlobsError(ClusterUnavailableError):
    """The disk failed to read blobs, which may still be intact."""


def read_records(
    read: Callable[[int, Sequence[tuple[int, int]]], list[Buffer]], locations: Mapping[Digest, Location]
) -> dict[Digest, Buffer]:
    """Return the bytes at `locations`, through PackFiles.read or PackFiles.read_cached.

    The result omits the records whose reads failed.
    """
    spans_by_pack = collections.defaultdict(list)
    for digest, (pack, offset, size, _, _) in locations.items():
        spans_by_pack[pack].append((offset, offset + size, digest))
    records: dict[Digest, Buffer] = {}
    for pack, spans in spans_by_pack.items():
        extent_sizes: dict[int, int] = {}
        slices = []
        extent_start = extent_end = -1 - MAX_GAP_SIZE
        for start, end, digest in sorted(spans):
            if start - extent_end > MAX_GAP_SIZE:
                extent_start = start
            extent_end = end
            extent_sizes[extent_start] = end - extent_start
            slices.append((digest, extent_start, start - extent_start, end - extent_start))
        try:
            buffers = read(pack, list(extent_sizes.items()))
        except OSError:
            for _, _, digest in spans if len(spans) > 1 else ():
                records |= read_records(read, {digest: locations[digest]})
            continue
        views = {start: memoryview(buffer) for start, buffer in zip(extent_sizes, buffers, strict=True)}
        for digest, extent_start, start, end in slices:
            records[digest] = views[extent_start][start:end]
    return records


def parse_records(records: Mapping[Digest, Buffer]) -> tuple[dict[Digest, Blob], list[Digest]]:
    """Return the blobs of the `records` that match their digests, and the digests of the others."""
    blobs = {}
    for digest, record in records.items():
        try:
            blob = parse_record(record)
        except CorruptDataError:
            continue
        if blob.digest == digest:
            blobs[digest] = blob
    return blobs, [digest for digest in records if digest not in blobs]
