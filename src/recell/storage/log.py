"""The write-ahead log, whose segments are the packs.

A group is the unit of fsync: a header, the new blob records, then the index rows that changed, padded
to BLOCK_SIZE so that a torn write cannot touch an earlier group. A group is written only after its
predecessor is durable. An invalid group is therefore a torn write if it is last, and damage otherwise.
"""

import struct
from collections.abc import Iterator, Mapping
from typing import NamedTuple, TypeAlias

import msgspec
from blake3 import blake3

from recell.formats.digest import Buffer
from recell.formats.pack import PACK_HEADER, READABLE_PACK_HEADERS
from recell.storage.files import PackFiles

BLOCK_SIZE = 4096

# Changed index rows. None deletes a row.
Changes: TypeAlias = dict[bytes, bytes | None]

# Every group starts with PACK_HEADER, followed by the sizes of its records and changes, and a checksum.
_GROUP_HEADER = struct.Struct(f"<{len(PACK_HEADER)}sQQ16s")
GROUP_HEADER_SIZE = _GROUP_HEADER.size
_CHANGES_DECODER = msgspec.msgpack.Decoder(Changes)


class LogPosition(NamedTuple):
    pack: int
    offset: int


class Group(NamedTuple):
    start: LogPosition
    end: LogPosition
    changes: Changes


def encode_group(start: LogPosition, records: list[Buffer], changes: Changes) -> list[Buffer]:
    """Return the buffers to write at `start`. The first record lands GROUP_HEADER_SIZE bytes after it."""
    encoded = msgspec.msgpack.encode(changes)
    records_size = sum(map(len, records))
    checksum = _compute_checksum(start, records_size, encoded)
    header = _GROUP_HEADER.pack(PACK_HEADER, records_size, len(encoded), checksum)
    return [header, *records, encoded, bytes(-(len(header) + records_size + len(encoded)) % BLOCK_SIZE)]


def read_groups(files: PackFiles, pack_sizes: Mapping[int, int], start: LogPosition) -> Iterator[Group]:
    """Yield the groups from `start` on whose changes are intact, skipping invalid blocks."""
    for pack, pack_size in sorted(pack_sizes.items()):
        offset = start.offset if pack == start.pack else 0
        while pack >= start.pack and offset < pack_size:
            group = _read_group(files, LogPosition(pack, offset), pack_size)
            if group is not None:
                yield group
            offset = offset + BLOCK_SIZE if group is None else group.end.offset


def _read_group(files: PackFiles, start: LogPosition, pack_size: int) -> Group | None:
    (header,) = files.read(start.pack, [(start.offset, GROUP_HEADER_SIZE)])
    if len(header) < GROUP_HEADER_SIZE:
        return None
    magic, records_size, changes_size, checksum = _GROUP_HEADER.unpack(header)
    changes_offset = start.offset + GROUP_HEADER_SIZE + records_size
    end_offset = changes_offset + changes_size
    if magic not in READABLE_PACK_HEADERS or end_offset > pack_size:
        return None
    (encoded,) = files.read(start.pack, [(changes_offset, changes_size)])
    if _compute_checksum(start, records_size, encoded) != checksum:
        return None
    end = LogPosition(start.pack, end_offset + -end_offset % BLOCK_SIZE)
    return Group(start, end, _CHANGES_DECODER.decode(encoded))


def _compute_checksum(start: LogPosition, records_size: int, encoded_changes: Buffer) -> bytes:
    return blake3(struct.pack("<QQQ", *start, records_size)).update(encoded_changes).digest(16)
