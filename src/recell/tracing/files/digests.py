"""Content digests of files, cached by signature in this process and in the cluster's index."""

import collections
import contextlib
import os
from collections.abc import Callable, Mapping, Sequence
from operator import attrgetter
from typing import Protocol

from recell.formats.content import INLINE_TAG
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.errors import ContentMissingError, StorageFullError
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.activity import report_activity
from recell.tracing.files.checks import check_path, is_signature
from recell.tracing.files.delegation import FileWorkers, hash_on_workers
from recell.tracing.files.hashing import (
    FileVersion,
    estimate_cost,
    hash_ranges,
    join_ranges,
    split_into_ranges,
)
from recell.tracing.files.signatures import get_file_size, get_version_signature, is_verifiable
from recell.tracing.files.states import get_directory_signature, hash_listing, list_directory
from recell.tracing.files.status import StatusReader
from recell.tracing.files.threads import map_file_operation
from recell.tracing.files.timestamps import READ_RATE

# Hashing fewer bytes than this is faster than a round trip to the index and a replicated write.
MIN_SHARED_BYTES = 4 * 1024 * 1024
# The `st_size` of a directory of about 5,000 entries, which take 15 ms to list and hash.
MIN_SHARED_DIRECTORY_SIZE = 128 * 1024
MAX_CACHED_DIGESTS = 500_000
MAX_UNDECODED_RECORDS = 64
# Hashing this many bytes takes about as long as fetching and decoding one byte of a record.
RECORD_BYTE_COST = 4


RecordLoader = Callable[[], list[Observation]]


class DigestIndex(Protocol):
    def lookup(self, keys: list[Key], /) -> Sequence[Sequence[Entry]]: ...

    def publish(self, pairs: list[tuple[Key, Entry]], /) -> object: ...


class FileDigests:
    """Finds digests in memory, then in `index`, then through `workers`, then by reading."""

    def __init__(self, index: DigestIndex | None = None, workers: FileWorkers | None = None) -> None:
        self.workers = workers
        self._index = index
        self._digests: dict[tuple[str, bytes], Digest] = {}
        self._recorded: dict[bytes, Observation] = {}
        self._undecoded_records = collections.deque[RecordLoader](maxlen=MAX_UNDECODED_RECORDS)
        self._hashing_allowance = 0

    def get_versions(self, paths: Sequence[str]) -> list[FileVersion | None]:
        """Check each file now. Return its version, or None if it is absent, unreadable or being written."""
        reader, distinct_paths = StatusReader(), list(dict.fromkeys(paths))
        stamps = map_file_operation(lambda path: check_path(path, reader), distinct_paths)
        versions = self.find_versions(
            {path: stamp for path, stamp in zip(distinct_paths, stamps, strict=True) if is_signature(stamp)}
        )
        return list(map(versions.get, paths))

    def find_versions(self, signatures: Mapping[str, bytes]) -> dict[str, FileVersion | None]:
        """Return the version of each path that has the given signature, or None if it is gone and unknown."""
        versions: dict[str, FileVersion | None] = {}
        pending: dict[str, bytes] = {}
        for path, signature in signatures.items():
            if digest := self._find_digest(path, signature):
                versions[path] = FileVersion(digest, signature, True)
            else:
                pending[path] = signature
        if self._index is not None and estimate_cost(pending.values()) >= MIN_SHARED_BYTES:
            entry_lists = self._index.lookup([_make_digest_key(*item) for item in pending.items()])
            found = {
                path: FileVersion(entries[0].result[1:], pending.pop(path), True)
                for path, entries in zip(list(pending), entry_lists, strict=True)
                if entries
            }
            self._save_versions(found, should_publish=False)
            versions |= found
        return versions | self.hash_files(pending) if pending else versions

    def hash_files(
        self, signatures: Mapping[str, bytes], opened_digests: Mapping[str, Digest] | None = None
    ) -> dict[str, FileVersion | None]:
        """As `find_versions`, with no cached digest. `opened_digests` is that of `hash_ranges`."""
        ranges_by_path = {path: split_into_ranges(path, signature) for path, signature in signatures.items()}
        ranges = [item for items in ranges_by_path.values() for item in items]
        size = sum(map(get_file_size, signatures.values()))
        with report_activity("hashing", len(signatures), f" ({size / 1e9:,.1f} GB)" if size > 1e8 else ""):
            parts = hash_on_workers(self.workers, ranges) if self.workers else {}
            remaining = [item for item in ranges if item not in parts]
            # Waiting for a file to settle pays if it takes less time than hashing the files once more.
            max_delay = estimate_cost(signatures.values()) / READ_RATE
            parts.update(zip(remaining, hash_ranges(remaining, max_delay, opened_digests), strict=True))
        versions = {
            path: join_ranges([parts[item] for item in items]) for path, items in ranges_by_path.items()
        }
        self._save_versions(versions, should_publish=estimate_cost(signatures.values()) >= MIN_SHARED_BYTES)
        return versions

    def find_listing_state(
        self, path: str, signature: bytes, pattern: str, excluded_names: list[str]
    ) -> bytes:
        """Return `hash_listing` of the directory `path`, which has `signature` if that is not empty.

        The index keeps the states of large directories, as it does the digests of large files.
        """
        index = self._index if get_file_size(signature) >= MIN_SHARED_DIRECTORY_SIZE else None
        selector = os.fsencode("/".join([pattern, *excluded_names]))
        key = make_key(EntryKind.FILE_DIGEST, hash_parts(b"listing", selector, signature))
        if index and (entries := index.lookup([key])[0]):
            return entries[0].result[1:]
        state = hash_listing(list_directory(path), pattern, excluded_names)
        if index and get_directory_signature(path, StatusReader()) == signature:
            with contextlib.suppress(StorageFullError):
                index.publish([(key, Entry(b"", INLINE_TAG + state))])
        return state

    def is_cheaper_to_read(self, signatures: Mapping[str, bytes]) -> bool:
        """Return whether the files are small and unknown. `hash_files` then reads and checks them here."""
        is_cheap = estimate_cost(signatures.values()) < MIN_SHARED_BYTES
        return is_cheap and not any(self._find_digest(*item) for item in signatures.items())

    def add_observations(self, observations: Sequence[Observation]) -> None:
        """Keep recorded digests, so that restoring a lazily opened dataset needs no lookup per file."""
        if len(self._recorded) > MAX_CACHED_DIGESTS:
            self._recorded = {}
        self._recorded.update(zip(map(attrgetter("signature"), observations), observations, strict=True))

    def add_record(self, load_record: RecordLoader, size: int) -> None:
        """As `add_observations`, for a record of `size` bytes.

        It is loaded only once hashing the files without a known digest would have cost as much.
        """
        self._undecoded_records.append(load_record)
        self._hashing_allowance += size * RECORD_BYTE_COST

    def add_installed_files(self, files: Sequence[tuple[str, os.stat_result, Digest]]) -> None:
        """Record the path, status and digest of files just installed, so that no hit reads them again."""
        reader = StatusReader()
        versions = {
            path: FileVersion(digest, get_version_signature(path, status, reader), True)
            for path, status, digest in files
            if status.st_size >= MIN_SHARED_BYTES
        }
        self._save_versions(versions, should_publish=True)

    def _find_digest(self, path: str, signature: bytes) -> Digest | None:
        name = path.rpartition("/")[2]
        if digest := self._digests.get((name, signature)):
            return digest
        if self._undecoded_records and signature not in self._recorded:
            self._hashing_allowance = max(self._hashing_allowance - estimate_cost([signature]), 0)
        while self._undecoded_records and not self._hashing_allowance and signature not in self._recorded:
            # An IndexError means that another thread took the last record.
            with contextlib.suppress(IndexError, ContentMissingError):
                self.add_observations(self._undecoded_records.pop()())
        recorded = self._recorded.get(signature)
        if recorded and recorded.kind is ObservationKind.FILE and recorded.subject.rpartition("/")[2] == name:
            return recorded.state
        return None

    def _save_versions(self, versions: Mapping[str, FileVersion | None], should_publish: bool) -> None:
        settled = {path: item for path, item in versions.items() if item and item.is_settled}
        settled = {path: item for path, item in settled.items() if is_verifiable(item.signature)}
        if len(self._digests) > MAX_CACHED_DIGESTS:
            self._digests = {}
        for path, version in settled.items():
            self._digests[path.rpartition("/")[2], version.signature] = version.digest
        if self._index is not None and should_publish and settled:
            with contextlib.suppress(StorageFullError):  # The entries only spare others the hashing.
                self._index.publish(
                    [
                        (_make_digest_key(path, version.signature), Entry(b"", INLINE_TAG + version.digest))
                        for path, version in settled.items()
                    ]
                )


def _make_digest_key(path: str, signature: bytes) -> Key:
    # The inode and change time identify the file, so clients with different mount points share the key.
    return make_key(EntryKind.FILE_DIGEST, hash_parts(os.fsencode(os.path.basename(path)), signature))
