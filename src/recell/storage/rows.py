"""The key spaces and value layouts of index rows.

A record's row key is its index key, whose kind byte is below the other prefixes. The values
of record and blob rows end with the last-use time.
"""

import struct
from typing import NamedTuple

BLOB_PREFIX = b"b"
# Marks a blob that was dropped as corrupt, until it is repaired or known to be lost.
CORRUPT_BLOB_PREFIX = b"c"
METADATA_PREFIX = b"m"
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


def decode_location(row: bytes) -> Location:
    return tuple.__new__(Location, LOCATION.unpack(row))
