"""BLAKE3 digests, and packed sequences of them."""

import hashlib
import os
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


def compute_short_id(text: str) -> str:
    """Return 8 hexadecimal digits that stand for `text` in a file, job or cookie name."""
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:8]
