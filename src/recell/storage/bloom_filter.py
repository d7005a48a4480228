"""A blocked Bloom filter: each key sets six bits of one 64-bit word. About 0.5% of absent keys match."""

import functools
import operator
from collections.abc import Iterable, Sequence
from typing import TypeAlias
from zlib import crc32

from blake3 import blake3

KEYS_PER_WORD = 4

_BITS_PER_KEY = 6
_MASK_COUNT = 1 << 12

# The index of a key in its batch, its CRC-32 and its bits.
Probe: TypeAlias = tuple[int, int, int]


def create_probes(keys: Sequence[bytes]) -> list[Probe]:
    """Hash the non-empty `keys` once for all filters."""
    masks = _create_masks()
    return [
        (index, key_hash := crc32(key), masks[key_hash >> 20 ^ key[-1]]) for index, key in enumerate(keys)
    ]


def add_keys(words: memoryview, keys: Iterable[bytes], key_hashes: Iterable[int]) -> None:
    masks, word_count = _create_masks(), len(words)
    for key, key_hash in zip(keys, key_hashes, strict=True):
        words[key_hash % word_count] |= masks[key_hash >> 20 ^ key[-1]]


def select_matches(words: memoryview, probes: Iterable[Probe]) -> list[int]:
    """Return the indexes of the `probes` whose keys may have been added to `words`."""
    word_count = len(words)
    return [index for index, key_hash, mask in probes if words[key_hash % word_count] & mask == mask]


@functools.cache
def _create_masks() -> tuple[int, ...]:
    """The masks are part of the file format."""
    bits = [1 << byte % 64 for byte in blake3(b"recell bloom filter").digest(_BITS_PER_KEY * _MASK_COUNT)]
    return tuple(
        functools.reduce(operator.or_, bits[start : start + _BITS_PER_KEY])
        for start in range(0, len(bits), _BITS_PER_KEY)
    )
