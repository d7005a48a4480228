"""Content digests of files, cached by stat signature in this process and in the cluster's index."""

import collections
import contextlib
import os
import stat
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter
from typing import NamedTuple, Protocol, TypeVar

from recell.formats.content import INLINE_TAG, get_digest
from recell.formats.digest import Buffer, Digest, hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.merkle import hash_stream
from recell.formats.records import decode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.file_states import TICK_NS, get_signature, is_settled
from recell.tracing.scope import suspend_tracing

# Hashing fewer bytes than this is faster than a round trip to the index and a replicated write.
MIN_SHARED_BYTES = 4 * 1024 * 1024
MIN_REMOTE_BYTES = 1024 * 1024 * 1024
MAX_CACHED_DIGESTS = 500_000
MAX_UNDECODED_RECORDS = 64
MAX_IO_THREADS = 16

_MIN_PARALLEL_CALL_SECONDS = 200e-6

T = TypeVar("T")
R = TypeVar("R")


class FileVersion(NamedTuple):
    """A file's digest and signature. If not `is_settled`, a later write may keep the same signature."""

    digest: Digest
    signature: bytes
    is_settled: bool


class DigestIndex(Protocol):
    def lookup(self, keys: list[Key], /) -> Sequence[Sequence[Entry]]: ...

    def publish(self, pairs: list[tuple[Key, Entry]], /) -> object: ...


RemoteHasher = Callable[[list[str]], Sequence[FileVersion | None]]


class FileDigests:
    """Finds digests in memory, then in `index`, then through `hash_remotely`, then by reading.

    `hash_remotely` runs `hash_files` on workers. Its results count only where their signature
    equals the one seen here.
    """

    def __init__(self, index: DigestIndex | None = None, hash_remotely: RemoteHasher | None = None) -> None:
        self._index = index
        self._hash_remotely = hash_remotely
        self._digests: dict[Key, Digest] = {}
        self._recorded: dict[bytes, Observation] = {}
        self._undecoded_records = collections.deque[list[Buffer]](maxlen=MAX_UNDECODED_RECORDS)

    def get_versions(self, paths: Sequence[str]) -> list[FileVersion | None]:
        """Return each file's version, or None if it is absent, unreadable, irregular or being written."""
        statuses = _stat_files(list(dict.fromkeys(paths)))
        keys = {path: _make_digest_key(path, get_signature(status)) for path, status in statuses.items()}
        versions: dict[str, FileVersion | None] = {}

        def accept_digest(path: str, digest: Digest) -> None:
            versions[path] = FileVersion(digest, get_signature(statuses.pop(path)), True)

        def count_pending_bytes() -> int:
            return sum(status.st_size for status in statuses.values())

        for path, key in keys.items():
            if digest := self._digests.get(key):
                accept_digest(path, digest)
            elif recorded := self._find_observation(get_signature(statuses[path])):
                has_same_name = os.path.basename(recorded.subject) == os.path.basename(path)
                if has_same_name and recorded.kind is ObservationKind.FILE:
                    accept_digest(path, recorded.state)
        if self._index is not None and count_pending_bytes() >= MIN_SHARED_BYTES:
            entry_lists = self._index.lookup([keys[path] for path in statuses])
            for path, entries in zip(list(statuses), entry_lists, strict=True):
                if entries:
                    self._digests[keys[path]] = entries[0].result[1:]
                    accept_digest(path, entries[0].result[1:])
        hashed_paths, should_publish = list(statuses), count_pending_bytes() >= MIN_SHARED_BYTES
        if self._hash_remotely and count_pending_bytes() >= MIN_REMOTE_BYTES:
            for path, version in zip(hashed_paths, self._hash_remotely(hashed_paths), strict=True):
                if version and version.is_settled and version.signature == get_signature(statuses[path]):
                    accept_digest(path, version.digest)
        versions.update(zip(statuses, hash_files(list(statuses)), strict=True))
        self._save_versions({path: versions[path] for path in hashed_paths}, should_publish)
        return [versions.get(path) for path in paths]

    def add_observations(self, observations: Sequence[Observation]) -> None:
        """Keep recorded digests, so that restoring a lazily opened dataset needs no lookup per file."""
        if len(self._recorded) > MAX_CACHED_DIGESTS:
            self._recorded = {}
        self._recorded.update(zip(map(attrgetter("signature"), observations), observations, strict=True))

    def add_record(self, frames: list[Buffer]) -> None:
        """As `add_observations`, for a record that is decoded only if a digest is needed."""
        self._undecoded_records.append(frames)

    def add_installed_files(self, files: Sequence[tuple[str, os.stat_result, Digest]]) -> None:
        """Record the path, status and digest of files just installed, so that no hit reads them again."""
        large_files = [file for file in files if file[1].st_size >= MIN_SHARED_BYTES]
        versions = {
            path: FileVersion(digest, get_signature(status), True) for path, status, digest in large_files
        }
        self._save_versions(versions, should_publish=True)

    def _find_observation(self, signature: bytes) -> Observation | None:
        while self._undecoded_records and signature not in self._recorded:
            with contextlib.suppress(IndexError):  # Another thread took the last record.
                self.add_observations(decode_record(self._undecoded_records.pop(), list[Observation]))
        return self._recorded.get(signature)

    def _save_versions(self, versions: Mapping[str, FileVersion | None], should_publish: bool) -> None:
        digests = {
            _make_digest_key(path, version.signature): version.digest
            for path, version in versions.items()
            if version and version.is_settled
        }
        if len(self._digests) > MAX_CACHED_DIGESTS:
            self._digests = {}
        self._digests.update(digests)
        if self._index is not None and should_publish and digests:
            self._index.publish([(key, Entry(b"", INLINE_TAG + digest)) for key, digest in digests.items()])


def hash_files(paths: list[str]) -> list[FileVersion | None]:
    """Read and hash the files at `paths`, with no cache."""
    return map_file_operation(_hash_file, paths)


def map_file_operation(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Return `function` of each item, untraced. Threads take over once calls prove slow enough to gain."""

    def call_untraced(item: T) -> R:
        with suspend_tracing():
            return function(item)

    results: list[R] = []
    start = time.monotonic()
    with suspend_tracing():
        for item in items:
            if time.monotonic() - start > (len(results) + 100) * _MIN_PARALLEL_CALL_SECONDS:
                with ThreadPoolExecutor(MAX_IO_THREADS) as pool:
                    return results + list(pool.map(call_untraced, items[len(results) :]))
            results.append(function(item))
    return results


def _stat_files(paths: list[str]) -> dict[str, os.stat_result]:
    statuses = zip(paths, map_file_operation(_stat_file, paths), strict=True)
    return {path: status for path, status in statuses if status and stat.S_ISREG(status.st_mode)}


def _stat_file(path: str) -> os.stat_result | None:
    try:
        return os.stat(path)
    except OSError:
        return None


def _make_digest_key(path: str, signature: bytes) -> Key:
    # The inode and change time identify the file, so clients with different mount points share the key.
    return make_key(EntryKind.FILE_DIGEST, hash_parts(os.fsencode(os.path.basename(path)), signature))


def _hash_file(path: str) -> FileVersion | None:
    try:
        with open(path, "rb") as stream:
            status = os.fstat(stream.fileno())
            has_settled = _wait_until_settled(status)
            digest = get_digest(hash_stream(stream))
            signature = get_signature(os.fstat(stream.fileno()))
    except OSError:
        return None
    return FileVersion(digest, signature, has_settled) if signature == get_signature(status) else None


def _wait_until_settled(status: os.stat_result) -> bool:
    """As `is_settled`, but wait one tick for a large file."""
    if is_settled(status):
        return True
    if status.st_ctime_ns % 1_000_000_000 == 0 or status.st_size < MIN_SHARED_BYTES:
        return False
    time.sleep(TICK_NS / 1e9)
    return True
