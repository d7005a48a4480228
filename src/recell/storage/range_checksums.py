"""Checksums in memory of the index's rows by key range, which reveal a row that an outdated page hides."""

import bisect
import functools
import itertools
import mmap
import operator
import struct
from collections.abc import Iterable, Sequence
from typing import TypeAlias

# A range consists of the keys that share the first byte, which is their key space, and this many more bits.
RANGE_BITS = 20

_PREFIX_SIZE = 4
_UNUSED_BITS = 8 * (_PREFIX_SIZE - 1) - RANGE_BITS
_RANGES_PER_SPACE = 1 << RANGE_BITS
_RANGE_COUNT = 256 * _RANGES_PER_SPACE
_CHECKSUM_SIZE = 4
_FOLD_LENGTH = 512
_EMPTY_BLOCK = bytes(_CHECKSUM_SIZE * _FOLD_LENGTH)
_get_crc_bytes = operator.itemgetter(slice(-_CHECKSUM_SIZE, None))
_get_row_value = operator.itemgetter(1)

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


def extract_crcs(rows: Iterable[tuple[bytes, bytes]]) -> tuple[int, ...]:
    """Return the CRC at the end of each row's value."""
    data = b"".join(map(_get_crc_bytes, map(_get_row_value, rows)))
    return struct.unpack_from(f"<{len(data) // _CHECKSUM_SIZE}I", data)


class RangeChecksums:
    """The XOR of the CRCs of each range's rows. A key space takes up to 4 MiB.

    A row's value ends with its CRC. The row with `excluded_key` does not count.
    """

    def __init__(self, excluded_key: bytes) -> None:
        self._excluded_key, self._excluded_range = excluded_key, get_range_number(excluded_key)
        self._spaces: dict[int, memoryview] = {}

    def toggle_rows(self, rows: Iterable[RowChecksum]) -> None:
        """Add each of `rows`, or remove it if it was added before."""
        for range_number, crc in rows:
            self._get_space(range_number)[range_number % _RANGES_PER_SPACE] ^= crc

    def add_sorted_rows(self, keys: Sequence[bytes], crcs: Sequence[int]) -> None:
        """As `toggle_rows`, but faster."""
        start = 0
        while start < len(keys):
            stop = bisect.bisect_right(keys, keys[start][0], start, key=operator.itemgetter(0))
            space, from_bytes = self._get_space(get_range_number(keys[start])), int.from_bytes
            for key, crc in zip(keys[start:stop], crcs[start:stop], strict=True):
                space[from_bytes(key[1:_PREFIX_SIZE].ljust(_PREFIX_SIZE - 1, b"\0")) >> _UNUSED_BITS] ^= crc
            start = stop

    def is_range_occupied(self, key: bytes) -> bool:
        """Return whether the range of `key` has any row. Otherwise no damage can hide one."""
        range_number = get_range_number(key)
        return self._get_space(range_number)[range_number % _RANGES_PER_SPACE] != 0

    def has_rows(self, ranges: range, rows: Iterable[tuple[bytes, bytes]]) -> bool:
        """Return whether the sorted `rows` begin with exactly the rows of `ranges`, of one key space."""
        if ranges.stop < _RANGE_COUNT:
            rows = itertools.takewhile((get_first_key(ranges.stop), b"").__gt__, rows)
        if self._excluded_range in ranges:
            rows = (row for row in rows if row[0] != self._excluded_key)
        offset = ranges.start % _RANGES_PER_SPACE
        expected = _fold_checksums(self._get_space(ranges.start)[offset : offset + len(ranges)])
        return functools.reduce(operator.xor, extract_crcs(rows), 0) == expected

    def _get_space(self, range_number: int) -> memoryview:
        space = self._spaces.get(range_number >> RANGE_BITS)
        if space is None:
            # Only the pages that are written take memory.
            mapping = mmap.mmap(-1, _CHECKSUM_SIZE * _RANGES_PER_SPACE, flags=mmap.MAP_PRIVATE)
            space = self._spaces[range_number >> RANGE_BITS] = memoryview(mapping).cast("I")
        return space


def _fold_checksums(checksums: memoryview) -> int:
    """Return the XOR of `checksums`. Long integers combine many of them in one operation."""
    if len(checksums) == 1:
        return checksums[0]
    result = 0
    for start in range(0, len(checksums), _FOLD_LENGTH):
        block = checksums[start : start + _FOLD_LENGTH].tobytes()
        if block != _EMPTY_BLOCK:
            result ^= int.from_bytes(block, "little")
    words = result.to_bytes(_CHECKSUM_SIZE * min(len(checksums), _FOLD_LENGTH), "little")
    return functools.reduce(operator.xor, memoryview(words).cast("I"), 0)
