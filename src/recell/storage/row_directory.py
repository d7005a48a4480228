"""A run's hash table from a key's hash to the position of its row, with linear probing.

It is only a hint. A reader verifies the row that it finds, and searches the blocks if that fails.
"""

from collections.abc import Iterable, Sequence
from mmap import mmap
from zlib import crc32

from recell.storage.run_format import CRC_RESIDUE, CRC_SIZE

# A run's writer holds the table in memory, so larger runs have none.
MAX_ROW_COUNT = 1 << 25

# A slot holds the row's offset (40 bits), its size (12) and the top 12 bits of the hash. Zero is empty.
_MAX_ROW_SIZE = 0xFFF
# The last slots only take overflow, so that a search need not wrap around.
_OVERFLOW_SLOT_COUNT = 16


def compute_slot_count(row_count: int) -> int:
    return 3 * row_count // 2 + 1 + _OVERFLOW_SLOT_COUNT if row_count <= MAX_ROW_COUNT else 0


def add_rows(slots: memoryview, rows: Iterable[tuple[int, int, int]]) -> None:
    """Add each (key hash, offset, size). A row spans its key, its value's header and its value."""
    home_count = len(slots) - _OVERFLOW_SLOT_COUNT
    for key_hash, offset, size in rows:
        if size <= _MAX_ROW_SIZE:
            slot_index = key_hash % home_count
            try:
                while slots[slot_index]:
                    slot_index += 1
                slots[slot_index] = offset << 24 | size << 12 | key_hash >> 18
            except (IndexError, ValueError):
                pass  # No slot is free, or the offset has over 40 bits.


def find_rows(
    mapping: mmap,
    slots: memoryview,
    seed: int,
    keys: Sequence[bytes],
    key_hashes: Sequence[int],
    indexes: Iterable[int],
    values: list[bytes | None],
) -> list[int]:
    """Set those `indexes` of `values` whose rows are found intact, and return the others."""
    home_count, unresolved = len(slots) - _OVERFLOW_SLOT_COUNT, []
    for index in indexes:
        key, key_hash = keys[index], key_hashes[index]
        slot_index, tag = key_hash % home_count, key_hash >> 18
        try:
            while (slot := slots[slot_index]) & 0xFFF != tag and slot:
                slot_index += 1
            offset = slot >> 24
            header_offset = offset + len(key)
            # The header is 0xC4 and a size of one byte, or 0xC5 and one of two.
            value = mapping[header_offset + mapping[header_offset] - 0xC2 : offset + (slot >> 12 & 0xFFF)]
            if crc32(value, key_hash ^ seed) == CRC_RESIDUE and mapping[offset:header_offset] == key:
                values[index] = value[:-CRC_SIZE]
                continue
        except IndexError:
            pass
        unresolved.append(index)
    return unresolved
