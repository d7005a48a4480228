"""Hashing files on this machine. A large file is hashed in ranges, which threads or machines can share."""

import functools
import os
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from recell.formats.blob import hash_node
from recell.formats.content import Payload, get_digest
from recell.formats.digest import Digest
from recell.formats.file_locks import open_descriptor
from recell.formats.isolated_threads import call_isolated
from recell.formats.merkle import CHUNK_SIZE, build_stream_root, build_tree
from recell.tracing.files.signatures import get_file_size, get_signature, get_version_signature, is_verifiable
from recell.tracing.files.status import StatusReader, fetch_status
from recell.tracing.files.threads import map_isolated_operation, map_on_threads
from recell.tracing.files.timestamps import wait_until_settled

RANGE_SIZE = 64 * CHUNK_SIZE
MAX_HASH_THREADS = 16
# Opening a file takes as long as reading this many bytes.
OPEN_COST = 128 * 1024


class FileVersion(NamedTuple):
    """A file's digest and signature. If not `is_settled`, other content may have the same signature."""

    digest: Digest
    signature: bytes
    is_settled: bool


class FileRange(msgspec.Struct, frozen=True, array_like=True):
    """Up to RANGE_SIZE bytes at `offset` of the version of `path` that has `signature`."""

    path: str
    signature: bytes
    offset: int = 0

    @property
    def size(self) -> int:
        return min(get_file_size(self.signature) - self.offset, RANGE_SIZE)


def split_into_ranges(path: str, signature: bytes) -> list[FileRange]:
    return [
        FileRange(path, signature, offset) for offset in range(0, get_file_size(signature) or 1, RANGE_SIZE)
    ]


def estimate_cost(signatures: Iterable[bytes]) -> int:
    """Return the cost in bytes of reading the files that have `signatures`."""
    return sum(get_file_size(signature) + OPEN_COST for signature in signatures)


def hash_ranges(ranges: Sequence[FileRange], max_delay: float) -> list[FileVersion | None]:
    """Return the parts for `join_ranges`, with None where the file is unreadable or has another signature.

    A file that settles within `max_delay` seconds is read only after that.
    """
    reader, seen_time_ns = StatusReader(), time.monotonic_ns()

    def hash_range(item: FileRange) -> FileVersion | None:
        try:
            with open_descriptor(item.path, is_untraced=True) as descriptor:
                status = os.fstat(descriptor)
                if not item.signature.startswith(get_signature(status)):
                    status = fetch_status(descriptor)  # The cached attributes may be the older ones.
                if not item.signature.startswith(get_signature(status)):
                    return None
                is_settled = wait_until_settled(item.path, status, max_delay, seen_time_ns)
                digests = _hash_chunks(descriptor, item)
                if get_signature(fetch_status(descriptor)) != get_signature(status):
                    return None
        except (OSError, EOFError):
            return None
        signature = get_version_signature(item.path, status, reader)
        return FileVersion(digests, signature, is_settled and is_verifiable(signature))

    # On small files, threads mostly contend for the GIL.
    if sum(item.size for item in ranges) > max(RANGE_SIZE, len(ranges) * OPEN_COST):
        return map_on_threads(functools.partial(call_isolated, hash_range), ranges, MAX_HASH_THREADS)
    return map_isolated_operation(hash_range, ranges)


def join_ranges(parts: Sequence[FileVersion | None]) -> FileVersion | None:
    """Return the version of a file from the results for all of its ranges."""
    present = [part for part in parts if part]
    if len(present) < len(parts):
        return None
    signature, digest = present[0].signature, b"".join(part.digest for part in present)
    if (size := get_file_size(signature)) >= CHUNK_SIZE:
        digest = get_digest(build_stream_root(digest, size).content)
    return FileVersion(digest, signature, all(part.is_settled for part in present))


def _hash_chunks(descriptor: int, item: FileRange) -> bytes:
    """Return the concatenated digests of the chunks, or the file's digest if it is smaller than a chunk."""
    if get_file_size(item.signature) < CHUNK_SIZE:
        return get_digest(build_tree(Payload([_read_range(descriptor, 0, item.size)])).content)
    end = item.offset + item.size
    return b"".join(
        hash_node(b"", _read_range(descriptor, offset, min(CHUNK_SIZE, end - offset)))
        for offset in range(item.offset, end, CHUNK_SIZE)
    )


def _read_range(descriptor: int, offset: int, size: int) -> bytes:
    """Return `size` bytes at `offset`, or raise EOFError."""
    data = b""
    while len(data) < size:
        if not (block := os.pread(descriptor, size - len(data), offset + len(data))):
            raise EOFError
        data += block
    return data
