"""The table from digest to pack and offset. It is sharded, so finding one blob reads one small range."""

import bisect
import itertools
import struct
from collections.abc import Sequence

from recell.bundle.location import BundleLocation
from recell.bundle.manifest import INDEX_DIRECTORY, Extent
from recell.bundle.packs import PACK_ID_SIZE, Record, WrittenPack, get_pack_id, get_pack_name, parse_footer
from recell.formats.batches import split_by_length
from recell.formats.digest import DIGEST_SIZE, Digest, hash_parts

# digest, pack id, offset, size. The rows of a shard are sorted.
_ROW = struct.Struct(f"<{DIGEST_SIZE}s{PACK_ID_SIZE}sII")
_FOOTER_BYTES_PER_SHARD = 64 * 1024


def get_shard_index(digest: Digest, shard_count: int) -> int:
    return int.from_bytes(digest[:4]) * shard_count >> 32


def write_table(location: BundleLocation, packs: Sequence[WrittenPack]) -> list[Extent]:
    """Write the table of `packs` and return its shards."""
    shard_count = sum(pack.footer.size for pack in packs) // _FOOTER_BYTES_PER_SHARD + 1
    shards = [bytearray() for _ in range(shard_count)]
    for pack in packs:
        pack_id = get_pack_id(pack.footer_data)
        for digest, offset, size in parse_footer(pack.footer_data):
            shards[get_shard_index(digest, shard_count)] += _ROW.pack(digest, pack_id, offset, size)
    for shard in shards:
        shard[:] = b"".join(sorted(split_by_length(bytes(shard), _ROW.size)))
    digests = [hash_parts(bytes(shard)) for shard in shards]
    name = f"{INDEX_DIRECTORY}/{hash_parts(*digests).hex()}.contents"
    location.write_file(name, shards)
    offsets = itertools.accumulate(map(len, shards), initial=0)
    return [Extent(name, *fields) for fields in zip(offsets, map(len, shards), digests, strict=False)]


def search_shard(shard: bytes, digest: Digest) -> tuple[str, Record] | None:
    """Return the pack name and record of `digest`, or None if `shard` lacks it."""
    offsets = range(0, len(shard) - _ROW.size + 1, _ROW.size)
    index = bisect.bisect_left(offsets, digest, key=lambda offset: shard[offset : offset + DIGEST_SIZE])
    if index == len(offsets):
        return None
    found_digest, pack_id, offset, size = _ROW.unpack_from(shard, offsets[index])
    return (get_pack_name(pack_id), Record(digest, offset, size)) if found_digest == digest else None
