"""Checksums in memory of the index's rows by key range, which reveal a row that an outdated page hides."""

import mmap
from collections.abc import Iterable
from typing import TypeAlias

# A range consists of the keys that share the first byte, which is their key space, and this many more bits.
RANGE_BITS = 20

_PREFIX_SIZE = 4
_UNUSED_BITS = 8 * (_PREFIX_SIZE - 1) - RANGE_BITS
_RANGES_PER_SPACE = 1 << RANGE_BITS
_CHECKSUM_SIZE = 4

# A row's range number and CRC.
RowChecksum: TypeAlias = tuple[int, int]


def get_range_number(key: bytes) -> int:
    """Range numbers have the order of the keys."""
    return int.from_bytes(key[:_PREFIX_SIZE].ljust(_PREFIX_SIZE, b"\0")) >> _UNUSED_BITS


def get_first_key(range_number: int) -> bytes:
    return (range_number << _UNUSED_BITS).to_bytes(_PREFIX_SIZE).rstrip(b"\0")


def select_ranges(first_key: bytes, last_key: bytes) -> range:
    """Return the numbers of the ranges from `first_key` to `last_key`, or to the end of its key space."""
    first_number = get_range_number(first_key)
    return range(first_number, min(get_range_number(last_key), first_number | _RANGES_PER_SPACE - 1) + 1)


class RangeChecksums:
    """The XOR of the CRCs of each range's rows. A key space takes up to 4 MiB.

    A row's value ends with its CRC. The row with `excluded_key` does not count.
    """

    def __init__(self, excluded_key: bytes) -> None:
        self._excluded_key = excluded_key
        self._spaces: dict[int, memoryview] = {}

    def toggle_rows(self, rows: Iterable[RowChecksum]) -> None:
        """Add each of `rows`, or remove it if it was added before."""
        for range_number, crc in rows:
            self._get_space(range_number)[range_number % _RANGES_PER_SPACE] ^= crc

    def is_range_occupied(self, key: bytes) -> bool:
        """Return whether the range of `key` has any row. Otherwise no damage can hide one."""
        range_number = get_range_number(key)
        return self._get_space(range_number)[range_number % _RANGES_PER_SPACE] != 0

    def has_rows(self, ranges: range, rows: Iterable[tuple[bytes, bytes]]) -> bool:
        """Return whether the sorted `rows` begin with exactly the rows of `ranges`, of one key space."""
        offset = ranges.start % _RANGES_PER_SPACE
        differences = bytearray(self._get_space(ranges.start)[offset : offset + len(ranges)])
        checksums = memoryview(differences).cast("I")
        first_number, range_count, excluded_key = ranges.start, len(ranges), self._excluded_key
        for key, value in rows:
            index = get_range_number(key) - first_number
            if not 0 <= index < range_count:
                break
            if key != excluded_key:
                checksums[index] ^= int.from_bytes(value[-_CHECKSUM_SIZE:], "little")
        return differences == bytes(len(differences))

    def _get_space(self, range_number: int) -> memoryview:
        space = self._spaces.get(range_number >> RANGE_BITS)
        if space is None:
            # Only the pages that are written take memory.
            mapping = mmap.mmap(-1, _CHECKSUM_SIZE * _RANGES_PER_SPACE, flags=mmap.MAP_PRIVATE)
            space = self._spaces[range_number >> RANGE_BITS] = memoryview(mapping).cast("I")
        return space
