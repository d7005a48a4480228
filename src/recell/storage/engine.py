"""One node's records, blobs and metadata, as a synchronous log-structured store."""

import dataclasses
import logging
import math
import struct
import sys
import time
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from recell.formats.blob import Blob
from recell.formats.digest import Buffer, Digest
from recell.formats.entry import EntryKind, Key
from recell.formats.errors import StorageFullError
from recell.formats.pack import encode_record_header
from recell.storage.files import PackFiles
from recell.storage.index import Index
from recell.storage.log import GROUP_HEADER_SIZE, Changes, LogPosition, encode_group
from recell.storage.reads import parse_records, read_records
from recell.storage.recovery import recover_table
from recell.storage.rows import (
    ABSENT_BLOB_PREFIX,
    ALL_PREFIXES,
    BLOB_PREFIX,
    CORRUPT_BLOB_PREFIX,
    DISK_ID_KEY,
    LOCATION,
    LOG_POSITION,
    LOG_POSITION_KEY,
    METADATA_PREFIX,
    USE_TIME_SIZE,
    Location,
    decode_location,
    make_pack_key,
    make_row_keys,
)

PACK_SIZE = 64 * 1024 * 1024
# Space that new writes must leave for deletions, index flushes and compaction.
RESERVED_BYTES = 4 * PACK_SIZE
# The fraction of that reserve which repairs and small uploads must leave.
REPAIR_RESERVE_FRACTION = 0.5
SCAN_LIMIT = 1024

_COMMIT_COUNT_KEY = METADATA_PREFIX + b"commit_count"

_logger = logging.getLogger(__name__)


class DiskSpace(NamedTuple):
    free_bytes: int
    reserved_bytes: int

    def require_reserve(self, fraction: float = 1.0, node_name: str = "") -> None:
        """Raise StorageFullError unless `fraction` of the reserve is free."""
        if self.free_bytes < fraction * self.reserved_bytes:
            location = f" on {node_name}" if node_name else ""
            raise StorageFullError(
                f"A store node's disk has {self.free_bytes >> 20} MiB free{location} and needs "
                f"{self.reserved_bytes >> 20} MiB; run `recell gc`, free disk space or add a store node"
            )


@dataclasses.dataclass
class PendingGroup:
    """Writes that are not durable. Sealing turns `buffers` from blob records into the whole group."""

    start: LogPosition
    size: int = GROUP_HEADER_SIZE
    write_position: int = 0
    commit_count: int = 0
    buffers: list[Buffer] = dataclasses.field(default_factory=list)
    blobs: dict[Digest, Blob] = dataclasses.field(default_factory=dict)


class StorageEngine:
    """Writes are visible at once and become durable in order. All calls come from one thread.

    Each write advances `write_position`, and survives a crash once `durable_position` reaches that
    value. The writes between two calls of `begin_commit` are atomic. A `prefixes` parameter selects
    by the first two bytes of a digest, as a big-endian integer.
    """

    def __init__(
        self,
        files: PackFiles,
        index: Index,
        *,
        pack_size: int = PACK_SIZE,
        get_time: Callable[[], float] = time.time,
        create_disk_id: Callable[[], str] = lambda: uuid.uuid4().hex,
    ) -> None:
        self.files = files
        self.index = index
        self.pack_size = pack_size
        self.get_time = get_time
        self.reserved_bytes = RESERVED_BYTES
        """Includes the reserves of the other nodes that may share the disk."""
        self.write_position = 0
        self.durable_position = 0
        self.on_write: Callable[[], None] = lambda: None
        # They receive the keys, or the digests, that are about to be put or deleted.
        self.write_observers: list[Callable[[Collection[bytes]], None]] = []
        self.table, pack_check = recover_table(files, index)
        # Blobs that failed verification and were dropped. Another node may have them intact.
        self.corrupt_digests = set(self.scan_corrupt_digests(limit=sys.maxsize))
        self._open_group = PendingGroup(LogPosition(self.table.durable_position.pack + 1, 0))
        self._sealed_group: PendingGroup | None = None
        self._is_pack_ending = False
        self._damaged_packs: set[int] = set()
        disk_id, commit_count = self.table.get([DISK_ID_KEY, _COMMIT_COUNT_KEY])
        # The number of groups that were sealed while `is_counting_commits`. An older copy has a lower one.
        self.durable_commit_count = int(commit_count or 0)
        self.is_counting_commits = False
        self.disk_id = disk_id.decode() if disk_id else create_disk_id()
        # One group holds both, so a pack's row outlives the rows of its absent blobs.
        self.drop_corrupt_blobs(pack_check.absent_locations)
        self._apply_changes(pack_check.changes)
        self.restore_absent_blobs(files.list_packs())
        if not disk_id:
            self._write_disk_id()
            self.commit()

    def get_records(self, keys: Sequence[Key]) -> list[bytes | None]:
        values = self.table.get(list(keys))
        return [value and value[:-USE_TIME_SIZE] for value in values]

    def put_records(self, records: Iterable[tuple[Key, bytes]]) -> None:
        """Insert or overwrite `records`, and set their last-use time."""
        use_time = self._encode_time()
        changes: Changes = {key: value + use_time for key, value in records}
        self._notify_observers(changes)
        self._apply_changes(changes)

    def delete_records(self, keys: Iterable[Key]) -> None:
        changes: Changes = dict.fromkeys(keys)
        self._notify_observers(changes)
        self._apply_changes(changes)

    def scan_records(
        self,
        prefixes: range = ALL_PREFIXES,
        after: Key = b"",
        limit: int = SCAN_LIMIT,
        kinds: Iterable[EntryKind] = EntryKind,
    ) -> list[tuple[Key, bytes]]:
        """Return, in key order, the first `limit` records whose keys follow `after`."""
        return [(key, row[:-USE_TIME_SIZE]) for key, row in self._scan_kinds(prefixes, after, limit, kinds)]

    def scan_timed_records(
        self, prefixes: range, after: Key, limit: int, kinds: Iterable[EntryKind]
    ) -> list[tuple[Key, bytes, int]]:
        """Like `scan_records`, with each record's last-use time."""
        return [
            (key, row[:-USE_TIME_SIZE], int.from_bytes(row[-USE_TIME_SIZE:], "little"))
            for key, row in self._scan_kinds(prefixes, after, limit, kinds)
        ]

    def get_use_times(self, names: Sequence[Key | Digest]) -> dict[bytes, int]:
        """Return when each stored record or blob was last put or touched, truncated to seconds."""
        rows = self.table.get(make_row_keys(names))
        return {
            name: int.from_bytes(row[-USE_TIME_SIZE:], "little")
            for name, row in zip(names, rows, strict=True)
            if row
        }

    def select_used_before(self, names: Sequence[Key | Digest], cutoff_time: float) -> list[bytes]:
        """Return the distinct stored `names` whose last use was before `cutoff_time`."""
        rows = filter(None, self.table.get(make_row_keys(names)))
        use_times = b"".join([row[-USE_TIME_SIZE:] for row in rows])
        if (
            min(struct.unpack(f"<{len(use_times) // USE_TIME_SIZE}I", use_times), default=math.inf)
            >= cutoff_time
        ):
            return []
        return [name for name, use_time in self.get_use_times(names).items() if use_time < cutoff_time]

    def touch_blobs(self, digests: Sequence[Digest]) -> None:
        keys, use_time = [BLOB_PREFIX + digest for digest in digests], self._encode_time()
        rows = zip(keys, self.table.get(keys), strict=True)
        self._apply_changes({key: row[:-USE_TIME_SIZE] + use_time for key, row in rows if row})

    def raise_use_times(self, use_times: Mapping[Digest, int]) -> None:
        """Give each stored blob its time in `use_times`, unless it has a later one."""
        raised = [
            name for name, time in self.get_use_times(list(use_times)).items() if time < use_times[name]
        ]
        keys = [BLOB_PREFIX + digest for digest in raised]
        self._apply_changes(
            {
                key: row[:-USE_TIME_SIZE] + use_times[digest].to_bytes(USE_TIME_SIZE, "little")
                for digest, key, row in zip(raised, keys, self.table.get(keys), strict=True)
                if row
            }
        )

    def get_metadata(self, name: str) -> bytes | None:
        return self.table.get([METADATA_PREFIX + name.encode()])[0]

    def scan_metadata(self, prefix: str) -> dict[str, bytes]:
        """Return, in order of their names, the values whose names start with `prefix`."""
        start = METADATA_PREFIX + prefix.encode()
        return {
            key[1:].decode(): value for key, value in self.table.scan(start, start + b"\xff", sys.maxsize)
        }

    def set_metadata(self, name: str, value: bytes | None) -> None:
        self._apply_changes({METADATA_PREFIX + name.encode(): value})

    def find_missing(self, digests: Sequence[Digest]) -> list[Digest]:
        """Return the absent `digests`. A blob in a pack that has shown corruption is verified first."""
        if self._damaged_packs:
            _, locations = self.locate_blobs(digests)
            self.get_blobs([digest for digest in locations if locations[digest].pack in self._damaged_packs])
        rows = self.table.get([BLOB_PREFIX + digest for digest in digests])
        return [digest for digest, row in zip(digests, rows, strict=True) if row is None]

    def put_blobs(self, blobs: Iterable[Blob]) -> None:
        """Store the absent `blobs`. The caller has verified them, and leaves their buffers unchanged."""
        blobs_by_digest = {blob.digest: blob for blob in blobs}
        missing = self.find_missing(list(blobs_by_digest))
        self._notify_observers(missing)
        self._append_blobs(map(blobs_by_digest.__getitem__, missing), {})

    def move_blobs(self, blobs: Sequence[Blob]) -> None:
        """Copy `blobs` to the end of the log, except those that have been deleted."""
        use_times = self.get_use_times([blob.digest for blob in blobs])
        self._append_blobs([blob for blob in blobs if blob.digest in use_times], use_times)

    def _append_blobs(self, blobs: Iterable[Blob], use_times: Mapping[Digest, int]) -> None:
        group, now = self._open_group, int(self.get_time())
        pack, group_offset = group.start
        changes: Changes = {}
        for blob in blobs:
            header = encode_record_header(blob)
            size = len(header) + len(blob.data)
            changes[BLOB_PREFIX + blob.digest] = LOCATION.pack(
                pack, group_offset + group.size, size, len(blob.children), use_times.get(blob.digest, now)
            )
            group.buffers += (header, blob.data)
            group.size += size
            group.blobs[blob.digest] = blob
            if blob.digest in self.corrupt_digests:
                self.clear_corrupt_digests([blob.digest])
                changes[ABSENT_BLOB_PREFIX + blob.digest] = None
        if changes:
            changes[make_pack_key(pack)] = (group_offset + group.size).to_bytes(8)
        self._apply_changes(changes)

    def get_blobs(self, digests: Sequence[Digest]) -> list[Blob | None]:
        """Return each verified blob, or None if it is absent, corrupt or unreadable. Blocks on the disk."""
        blobs, locations = self.locate_blobs(digests)
        intact_blobs, corrupt_digests = parse_records(read_records(self.files.read, locations))
        self.drop_corrupt_blobs({digest: locations[digest] for digest in corrupt_digests})
        return list(map((blobs | intact_blobs).get, digests))

    def locate_blobs(self, digests: Sequence[Digest]) -> tuple[dict[Digest, Blob], dict[Digest, Location]]:
        """Return the blobs that are still in memory, and the locations of those on disk."""
        return self.locate_prefix(digests, math.inf)[1:]

    def locate_prefix(
        self, digests: Sequence[Digest], size: float
    ) -> tuple[Sequence[Digest], dict[Digest, Blob], dict[Digest, Location]]:
        """Return `digests` up to the one that brings their records to `size` bytes, and their locations."""
        blobs, locations = {}, {}
        open_blobs = self._open_group.blobs
        sealed_blobs = self._sealed_group.blobs if self._sealed_group else {}
        for index, row in enumerate(self.table.get([BLOB_PREFIX + digest for digest in digests])):
            if row is None:
                continue
            digest, location = digests[index], decode_location(row)
            if blob := open_blobs.get(digest) or sealed_blobs.get(digest):
                blobs[digest] = blob
            else:
                locations[digest] = location
            size -= location.size
            if size <= 0:
                return digests[: index + 1], blobs, locations
        return digests, blobs, locations

    def drop_corrupt_blobs(self, locations: Mapping[Digest, Location]) -> None:
        """Move the blobs that were invalid at `locations` to `corrupt_digests`, unless they have moved."""
        _, current_locations = self.locate_blobs(list(locations))
        dropped = dict(current_locations.items() & locations.items())
        pack_sizes = self.files.list_packs() if dropped else {}
        for digest, location in sorted(dropped.items()):
            _logger.error("Dropping blob %s, which is corrupt at %s", digest.hex(), location)
            self.delete_blobs([digest])
            self._request_repair(digest, location.pack)
            if location.end_offset > pack_sizes.get(location.pack, 0):
                self._apply_changes({ABSENT_BLOB_PREFIX + digest: LOCATION.pack(*location)})

    def restore_absent_blobs(self, pack_sizes: Mapping[int, int]) -> None:
        """Store the dropped blobs again whose packs have been put back. Their repair then replicates them."""
        for key, row in self.table.scan(ABSENT_BLOB_PREFIX, ABSENT_BLOB_PREFIX + b"\xff" * 33, sys.maxsize):
            digest, location = key[1:], decode_location(row)
            if location.end_offset <= pack_sizes.get(location.pack, 0):
                self._apply_changes({key: None})
                if self.table.get([BLOB_PREFIX + digest]) == [None]:
                    self._notify_observers([digest])
                    pack_size = pack_sizes[location.pack].to_bytes(8)
                    self._apply_changes({BLOB_PREFIX + digest: row, make_pack_key(location.pack): pack_size})
                    self._request_repair(digest, location.pack)

    def _request_repair(self, digest: Digest, pack: int) -> None:
        self.corrupt_digests.add(digest)
        self._apply_changes({CORRUPT_BLOB_PREFIX + digest: b"1"})
        self._damaged_packs.add(pack)

    def clear_corrupt_digests(self, digests: Iterable[Digest]) -> None:
        cleared = sorted(self.corrupt_digests.intersection(digests))
        self.corrupt_digests.difference_update(cleared)
        self._apply_changes({CORRUPT_BLOB_PREFIX + digest: None for digest in cleared})

    def scan_corrupt_digests(
        self, prefixes: range = ALL_PREFIXES, after: Digest = b"", limit: int = SCAN_LIMIT
    ) -> list[Digest]:
        rows = self._scan_rows(CORRUPT_BLOB_PREFIX, prefixes, CORRUPT_BLOB_PREFIX + after, limit)
        return [key[1:] for key, _ in rows]

    def delete_blobs(self, digests: Iterable[Digest]) -> None:
        digests = list(digests)
        self._notify_observers(digests)
        self.clear_corrupt_digests(digests)
        self._apply_changes({BLOB_PREFIX + digest: None for digest in digests})

    def scan_digests(
        self, prefixes: range = ALL_PREFIXES, after: Digest = b"", limit: int = SCAN_LIMIT
    ) -> list[Digest]:
        """Return, in order, the first `limit` blob digests that follow `after`."""
        return [key[1:] for key, _ in self._scan_rows(BLOB_PREFIX, prefixes, BLOB_PREFIX + after, limit)]

    def scan_locations(
        self, prefixes: range = ALL_PREFIXES, after: Digest = b"", limit: int = SCAN_LIMIT
    ) -> dict[Digest, Location]:
        """Like `scan_digests`, with each blob's location."""
        rows = self._scan_rows(BLOB_PREFIX, prefixes, BLOB_PREFIX + after, limit)
        return {key[1:]: decode_location(value) for key, value in rows}

    def measure_space(self) -> DiskSpace:
        return DiskSpace(max(self.files.get_free_bytes() - self.pending_bytes, 0), self.reserved_bytes)

    @property
    def pending_bytes(self) -> int:
        return self._open_group.size + (self._sealed_group.size if self._sealed_group else 0)

    def end_pack(self) -> int:
        """Make the open group the last of its pack, and return the pack's number."""
        self._is_pack_ending = True
        self._write_disk_id()
        return self._open_group.start.pack

    def release_pack(self, pack: int, size: int = 0) -> None:
        """Record that `pack` holds no blob beyond `size` bytes. It may be cut once that is durable."""
        self._apply_changes({make_pack_key(pack): size.to_bytes(8) if size else None})

    def begin_commit(self) -> Callable[[], None]:
        """Seal the open group, and return the blocking call that writes it, on any thread.

        Call `finish_commit` after that succeeds. If it fails, the next commit rewrites the same group.
        """
        if self._sealed_group is None:
            self._sealed_group = self._seal_group()
        group = self._sealed_group
        return lambda: self.files.write(*group.start, group.buffers)

    @property
    def commit_size(self) -> int:
        """The bytes that the call from `begin_commit` writes."""
        return self._sealed_group.size if self._sealed_group else 0

    def finish_commit(self) -> None:
        group, self._sealed_group = self._sealed_group, None
        assert group is not None
        self.table.mark_durable(LogPosition(group.start.pack, group.start.offset + group.size))
        self.durable_position = group.write_position
        self.durable_commit_count = group.commit_count

    def commit(self) -> None:
        """Block until every write is durable."""
        while self.durable_position < self.write_position:
            self.begin_commit()()
            self.finish_commit()

    def _seal_group(self) -> PendingGroup:
        group = self._open_group
        group.commit_count = self.durable_commit_count + self.is_counting_commits
        if self.is_counting_commits:
            self.table.apply({_COMMIT_COUNT_KEY: b"%d" % group.commit_count})
        link = {LOG_POSITION_KEY: LOG_POSITION.pack(*self.table.durable_position)}
        group.buffers = encode_group(group.start, group.buffers, self.table.seal_changes() | link)
        group.size = sum(map(len, group.buffers))
        group.write_position = self.write_position
        start = LogPosition(group.start.pack, group.start.offset + group.size)
        if self._is_pack_ending or start.offset >= self.pack_size:
            start, self._is_pack_ending = LogPosition(start.pack + 1, 0), False
        self._open_group = PendingGroup(start)
        return group

    def _apply_changes(self, changes: Changes) -> None:
        if changes:
            self.table.apply(changes)
            self.write_position += 1
            self.on_write()

    def _notify_observers(self, names: Collection[bytes]) -> None:
        for observer in self.write_observers:
            observer(names)

    def _scan_kinds(
        self, prefixes: range, after: Key, limit: int, kinds: Iterable[EntryKind]
    ) -> list[tuple[Key, bytes]]:
        rows: list[tuple[bytes, bytes]] = []
        for kind in sorted(kinds):
            rows += self._scan_rows(bytes([kind]), prefixes, after, limit - len(rows))
        return rows

    def _encode_time(self) -> bytes:
        return int(self.get_time()).to_bytes(USE_TIME_SIZE, "little")

    def _write_disk_id(self) -> None:
        self._apply_changes({DISK_ID_KEY: self.disk_id.encode()})

    def _scan_rows(
        self, space: bytes, prefixes: range, after: bytes, limit: int
    ) -> list[tuple[bytes, bytes]]:
        start = max(space + prefixes.start.to_bytes(2), after + b"\0")
        return self.table.scan(start, space + (prefixes.stop - 1).to_bytes(2) + b"\xff" * 31, limit)
