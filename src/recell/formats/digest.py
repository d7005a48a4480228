"""BLAKE3 digests, and packed sequences of them."""

from typing import TypeAlias

from blake3 import blake3

from recell.formats.batches import split_by_length

Digest: TypeAlias = bytes
Buffer: TypeAlias = bytes | bytearray | memoryview

DIGEST_SIZE = 32


def hash_parts(*parts: bytes) -> Digest:
    """Return a digest of `parts` that also depends on the boundaries between them."""
    hasher = blake3()
    for part in parts:
        hasher.update(len(part).to_bytes(8, "little"))
        hasher.update(part)
    return hasher.digest()


def split_digests(packed: bytes) -> list[Digest]:
    """Return the digests that are concatenated in `packed`."""
    return split_by_length(packed, DIGEST_SIZE)
