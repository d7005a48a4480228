"""Depending on only the chunks of a large file that the work read (journal/whole-file-hashing.md)."""

import os
from collections.abc import Iterable

from recell.formats.blob import hash_node
from recell.formats.digest import Digest, hash_parts
from recell.formats.merkle import CHUNK_SIZE

MIN_PARTIAL_FILE_SIZE = 4 * CHUNK_SIZE
WHOLE_FILE = "*"


def list_chunks(offset: int, size: int) -> list[str]:
    return list(map(str, range(offset // CHUNK_SIZE, -(-(offset + size) // CHUNK_SIZE))))


def hash_chunks(path: str, chunks: Iterable[str]) -> Digest:
    with open(path, "rb", buffering=0) as file:
        blocks = (os.pread(file.fileno(), CHUNK_SIZE, int(chunk) * CHUNK_SIZE) for chunk in sorted(chunks))
        size = os.fstat(file.fileno()).st_size
        return hash_parts(b"%d" % size, *(hash_node(b"", block) for block in blocks))
