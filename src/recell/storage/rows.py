"""The key spaces and value layouts of index rows.

A record's row key is its index key, whose kind byte is below the other prefixes. The values
of record and blob rows end with the last-use time.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from recell.formats.digest import DIGEST_SIZE

# The location of a blob that was dropped because its pack was absent or too short, and may be put back.
ABSENT_BLOB_PREFIX = b"a"
BLOB_PREFIX = b"b"
# Marks a blob that was dropped as corrupt, until it is repaired or known to be lost.
CORRUPT_BLOB_PREFIX = b"c"
METADATA_PREFIX = b"m"
# With a pack's number. The value is the size that the pack must have to hold its blobs.
PACK_PREFIX = b"p"
# Exists if every pack that holds a blob has a row under PACK_PREFIX.
HAS_PACK_ROWS_KEY = b"s/has-pack-rows"
DISK_ID_KEY = b"s/disk-id"
# In a group: the end of the preceding group. In the index: the log position that its rows reflect.
LOG_POSITION_KEY = b"s/log-position"

ALL_PREFIXES = range(1 << 16)
USE_TIME_SIZE = 4
LOCATION = struct.Struct("<IQIII")
LOG_POSITION = struct.Struct("<IQ")


class Location(NamedTuple):
    """A blob's record: `size` bytes at `offset` of `pack`."""

    pack: int
    offset: int
    size: int
    children_size: int
    use_time: int

    @property
    def end_offset(self) -> int:
        return self.offset + self.size


def make_row_keys(names: Sequence[bytes]) -> list[bytes]:
    """Return the row key of each index key or blob digest."""
    return [BLOB_PREFIX + name if len(name) == DIGEST_SIZE else name for name in names]


def make_pack_key(pack: int) -> bytes:
    return PACK_PREFIX + pack.to_bytes(4)


def decode_location(row: bytes) -> Location:
    return tuple.__new__(Location, LOCATION.unpack(row))
