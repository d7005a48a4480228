"""The table from digest to pack and offset. It is sharded, so finding one blob reads one small range."""

import itertools
import struct
from collections.abc import Sequence

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import BundleLocation
from recell.bundle.manifest import INDEX_DIRECTORY, Extent
from recell.bundle.packs import Record, WrittenPack, parse_footer
from recell.formats.digest import Digest, hash_parts

# digest, pack index, offset, size
_ROW = struct.Struct("<32sIII")
_SHARD_SIZE = 64 * 1024


def get_shard_index(digest: Digest, shard_count: int) -> int:
    return int.from_bytes(digest[:4]) * shard_count >> 32


def write_table(location: BundleLocation, packs: Sequence[WrittenPack]) -> list[Extent]:
    """Write the table of `packs`, which are in the manifest's order, and return its shards."""
    shards = [bytearray() for _ in range(sum(pack.footer.size for pack in packs) // _SHARD_SIZE + 1)]
    for pack_index, pack in enumerate(packs):
        for digest, offset, size in parse_footer(pack.footer_data):
            shards[get_shard_index(digest, len(shards))] += _ROW.pack(digest, pack_index, offset, size)
    digests = [hash_parts(bytes(shard)) for shard in shards]
    name = f"{INDEX_DIRECTORY}/{hash_parts(*digests).hex()}.contents"
    location.write_file(name, shards)
    offsets = itertools.accumulate(map(len, shards), initial=0)
    return [Extent(name, *fields) for fields in zip(offsets, map(len, shards), digests, strict=False)]


def parse_shard(data: bytes, pack_count: int) -> dict[Digest, tuple[int, Record]]:
    """Return the pack index and record of each blob in a shard."""
    if len(data) % _ROW.size or any(row[1] >= pack_count for row in _ROW.iter_unpack(data)):
        raise InvalidBundleError("The bundle's table of contents is corrupt")
    return {
        digest: (index, Record(digest, offset, size))
        for digest, index, offset, size in _ROW.iter_unpack(data)
    }
