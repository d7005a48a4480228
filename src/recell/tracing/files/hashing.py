"""Hashing files on this machine. A large file is hashed in ranges, which threads or machines can share."""

import contextlib
import functools
import os
import posix
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from recell.formats.blob import hash_node
from recell.formats.content import Payload, get_digest
from recell.formats.digest import Digest
from recell.formats.file_locks import open_descriptor
from recell.formats.isolated_threads import call_isolated
from recell.formats.merkle import CHUNK_SIZE, build_stream_root, build_tree
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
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


def hash_ranges(
    ranges: Sequence[FileRange], max_delay: float, opened_digests: Mapping[str, Digest] | None = None
) -> list[FileVersion | None]:
    """Return the parts for `join_ranges`, with None where the file is unreadable or has another signature.

    A file that settles within `max_delay` seconds is read only after that. `opened_digests` are those that
    files of one range had when the work opened them. A file that still has it needs no status after the read.
    """
    reader, seen_time_ns = StatusReader(), time.monotonic_ns()

    def create_version(
        item: FileRange, digests: bytes, status: os.stat_result, is_settled: bool
    ) -> FileVersion:
        signature = get_version_signature(item.path, status, reader)
        return FileVersion(digests, signature, is_settled and is_verifiable(signature))

    def confirm_digest(item: FileRange, expected_digest: Digest) -> FileVersion | None:
        with contextlib.suppress(OSError, EOFError), _pin_file(item.path) as (pinned_path, status):
            if item.signature.startswith(get_signature(status)):
                is_settled = wait_until_settled(item.path, status, max_delay, seen_time_ns)
                with open_descriptor(pinned_path, is_untraced=True) as descriptor:
                    part = create_version(item, _hash_chunks(descriptor, item), status, is_settled)
                if (version := join_ranges([part])) and version.digest == expected_digest:
                    return part
        return None

    def hash_range(item: FileRange) -> FileVersion | None:
        expected_digest = opened_digests.get(item.path) if opened_digests else None
        if expected_digest and (part := confirm_digest(item, expected_digest)):
            return part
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
        return create_version(item, digests, status, is_settled)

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


@contextlib.contextmanager
def _pin_file(path: str) -> Iterator[tuple[str, os.stat_result]]:
    """Yield a path by which this thread opens the inode of `path` without a lookup, and its present status.

    MooseFS answers a `statx` from the reply to the lookup only before the file is opened, so this order saves
    a request (journal/file-system-requests.md). Closing an O_PATH descriptor releases no record lock.
    """
    descriptor = posix.open(path, os.O_PATH, dir_fd=UNTRACED_DESCRIPTOR)
    try:
        yield f"/proc/thread-self/fd/{descriptor}", fetch_status(descriptor)
    finally:
        posix.close(descriptor)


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
