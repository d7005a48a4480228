"""A blocked Bloom filter: each key sets six bits of one 64-bit word. About 0.5% of absent keys match."""

import functools
import operator
from collections.abc import Iterable
from zlib import crc32

from blake3 import blake3

KEYS_PER_WORD = 4

_BITS_PER_KEY = 6
_MASK_COUNT = 1 << 12


def hash_keys(keys: Iterable[bytes]) -> list[int]:
    """Return hashes of 30 bits, the largest integers for which CPython has fast arithmetic."""
    return [key_crc >> 2 for key_crc in map(crc32, keys)]


def select_masks(keys: Iterable[bytes], key_hashes: Iterable[int]) -> list[int]:
    """Return the bits of each of the non-empty `keys`. In a large filter, the hash alone has too few."""
    masks = _create_masks()
    return [masks[key_hash >> 18 ^ key[-1]] for key, key_hash in zip(keys, key_hashes, strict=True)]


def add_keys(words: memoryview, key_hashes: Iterable[int], masks: Iterable[int]) -> None:
    word_count = len(words)
    for key_hash, mask in zip(key_hashes, masks, strict=True):
        words[key_hash % word_count] |= mask


def select_matches(
    words: memoryview, indexes: Iterable[int], key_hashes: Iterable[int], masks: Iterable[int]
) -> list[int]:
    """Return the `indexes` whose keys may have been added to `words`."""
    word_count, probes = len(words), zip(indexes, key_hashes, masks, strict=True)
    return [index for index, key_hash, mask in probes if words[key_hash % word_count] & mask == mask]


@functools.cache
def _create_masks() -> tuple[int, ...]:
    """The masks are part of the file format."""
    bits = [1 << byte % 64 for byte in blake3(b"recell bloom filter").digest(_BITS_PER_KEY * _MASK_COUNT)]
    return tuple(
        functools.reduce(operator.or_, bits[start : start + _BITS_PER_KEY])
        for start in range(0, len(bits), _BITS_PER_KEY)
    )
