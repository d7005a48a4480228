"""Rebuilding a node's table from its index and the tail of its log."""

import contextlib
import errno
import logging
import sys
from typing import NamedTuple, TypeAlias

from recell.formats.digest import Digest
from recell.formats.errors import CorruptDataError, FormatVersionError, InvalidInputError
from recell.formats.pack import PACK_HEADER, check_pack_header, parse_record
from recell.storage.files import PackFiles
from recell.storage.index import Index, MissingIndexFileError, run_steps
from recell.storage.log import Changes, Group, LogPosition, read_groups
from recell.storage.rows import (
    ABSENT_BLOB_PREFIX,
    BLOB_PREFIX,
    CORRUPT_BLOB_PREFIX,
    DISK_ID_KEY,
    HAS_PACK_ROWS_KEY,
    LOG_POSITION,
    LOG_POSITION_KEY,
    METADATA_PREFIX,
    PACK_PREFIX,
    Location,
    decode_location,
    make_pack_key,
)
from recell.storage.table import Table, UnreadableIndexError

# More than a running node leaves unflushed, so that only a rebuild needs disk space.
MAX_REPLAYED_ROWS = 1_500_000
ROWS_PER_SCAN = 16 * 1024

PackSizes: TypeAlias = dict[int, int]

_logger = logging.getLogger(__name__)


class PackCheck(NamedTuple):
    """The blob rows that lie outside the packs, and the changes that make the pack rows fit the others."""

    absent_locations: dict[Digest, Location]
    changes: Changes


def recover_table(files: PackFiles, index: Index) -> tuple[Table, PackCheck]:
    """Return the table of every durable group. Unless the disk is damaged, no step visits every row.

    A torn write is removed from the end of the log. A read error raises OSError and removes nothing.

    If durable changes are lost, the table has only the blobs: they verify themselves, whereas a
    record may be one that a lost change replaced. It then has no disk identity either.
    """
    pack_sizes = files.list_packs()
    _check_format_version(files, pack_sizes)
    try:
        table, pack_check = _load_table(files, pack_sizes, index)
    except CorruptDataError as error:
        _logger.error("Storage is damaged; keeping its blobs under a new disk identity: %s", error)
        table = _salvage_blobs(files, pack_sizes, index)
        pack_check = _check_packs(pack_sizes, table)
    end = table.durable_position
    for pack, size in pack_sizes.items():
        if pack == end.pack:
            files.truncate(pack, min(size, end.offset))
        elif pack > end.pack:
            files.remove(pack)
    return table, pack_check


def _check_format_version(files: PackFiles, pack_sizes: PackSizes) -> None:
    if pack_sizes:
        try:
            with contextlib.suppress(CorruptDataError):
                check_pack_header(files.read(max(pack_sizes), [(0, len(PACK_HEADER))])[0])
        except FormatVersionError:
            # A pack that a later release began has no group of this one. Otherwise the header is damaged.
            if not any(read_groups(files, pack_sizes, LogPosition(max(pack_sizes), 0))):
                raise


def _load_table(files: PackFiles, pack_sizes: PackSizes, index: Index) -> tuple[Table, PackCheck]:
    try:
        return _replay_log(files, pack_sizes, index)
    except UnreadableIndexError as error:
        # The index may hold the only copy of a record, so one failed read must not clear it.
        index.mark_suspect()
        raise OSError(errno.EIO, str(error)) from error
    except CorruptDataError as error:
        if isinstance(error, MissingIndexFileError) and not _is_log_complete(files, pack_sizes):
            raise InvalidInputError(
                f"{error}, and the log cannot rebuild the index. Put the file back. To give up this node's "
                "entries instead, delete the directory `index` in its data_dir; its blobs stay"
            ) from error
        _logger.error("Rebuilding the index from the log: %s", error)
        index.clear()
        return _replay_log(files, pack_sizes, index)


def _is_log_complete(files: PackFiles, pack_sizes: PackSizes) -> bool:
    """Return whether the log has groups, each of which follows its predecessor since the first write."""
    end = LogPosition(0, 0)
    for group in read_groups(files, pack_sizes, end):
        if group.changes[LOG_POSITION_KEY] != LOG_POSITION.pack(*end):
            return False
        end = group.end
    return end != LogPosition(0, 0)


def _replay_log(files: PackFiles, pack_sizes: PackSizes, index: Index) -> tuple[Table, PackCheck]:
    index.open()
    position, _ = Table(index, LogPosition(0, 0)).get([LOG_POSITION_KEY, DISK_ID_KEY])
    table = Table(index, LogPosition(*LOG_POSITION.unpack(position)) if position else LogPosition(0, 0))
    previous = Group(table.flushed_position, table.flushed_position, {})
    for group in read_groups(files, pack_sizes, table.flushed_position):
        link = LogPosition(*LOG_POSITION.unpack(group.changes.pop(LOG_POSITION_KEY) or b""))
        if link != previous.end:
            if position and link.pack not in pack_sizes:
                raise MissingIndexFileError(f"The file packs/{link.pack:08d}.pack is missing")
            raise CorruptDataError(f"Log groups between {previous.end} and {group.start} are unreadable")
        _apply_group(table, previous)
        if table.unflushed_row_count >= MAX_REPLAYED_ROWS:
            run_steps(table.flush())
            with table.detect_corruption():
                _merge_runs(files, index)
        previous = group
    if _has_intact_blobs(files, previous):
        _apply_group(table, previous)
    # The engine reads these rows at every start, so damage in them must be handled here.
    for prefix in (ABSENT_BLOB_PREFIX, CORRUPT_BLOB_PREFIX, METADATA_PREFIX):
        table.scan(prefix, prefix + b"\xff" * 33, sys.maxsize)
    return table, _check_packs(pack_sizes, table)


def _check_packs(pack_sizes: PackSizes, table: Table) -> PackCheck:
    """Visit the blob rows only if a pack is shorter than its row, or the table has no such rows yet."""
    sizes_by_key = {make_pack_key(pack): size for pack, size in pack_sizes.items()}
    pack_rows = table.scan(PACK_PREFIX, PACK_PREFIX + b"\xff" * 5, sys.maxsize)
    has_rows = table.get([HAS_PACK_ROWS_KEY]) != [None]
    if has_rows and all(int.from_bytes(value) <= sizes_by_key.get(key, 0) for key, value in pack_rows):
        return PackCheck({}, {})
    absent_locations, required_sizes, start = {}, dict[bytes, int](), BLOB_PREFIX
    while rows := table.scan(start, BLOB_PREFIX + b"\xff" * 33, ROWS_PER_SCAN):
        for key, row in rows:
            location = decode_location(row)
            pack_key, end = make_pack_key(location.pack), location.offset + location.size
            if end > sizes_by_key.get(pack_key, 0):
                absent_locations[key[1:]] = location
            elif end > required_sizes.get(pack_key, 0):
                required_sizes[pack_key] = end
        start = rows[-1][0] + b"\0"
    changes: Changes = {HAS_PACK_ROWS_KEY: b"1", **dict.fromkeys(dict(pack_rows))}
    return PackCheck(
        absent_locations, changes | {key: end.to_bytes(8) for key, end in required_sizes.items()}
    )


def _merge_runs(files: PackFiles, index: Index) -> None:
    while merge := index.plan_merge(files.get_free_bytes()):
        run_steps(merge)


def _apply_group(table: Table, group: Group) -> None:
    table.apply(group.changes)
    table.seal_changes()
    table.mark_durable(group.end)


def _has_intact_blobs(files: PackFiles, group: Group) -> bool:
    locations = [decode_location(value) for _, value in _get_blob_rows(group) if value]
    extents = [(offset, size) for pack, offset, size, *_ in locations if (pack, offset) > group.start]
    try:
        for record in files.read(group.start.pack, extents):
            parse_record(record)
    except CorruptDataError:
        return False
    return True


def _salvage_blobs(files: PackFiles, pack_sizes: PackSizes, index: Index) -> Table:
    index.clear()
    end = LogPosition(0, 0)
    rows: Changes = {}
    for group in read_groups(files, pack_sizes, end):
        rows.update(_get_blob_rows(group))
        end = group.end
        if len(rows) >= MAX_REPLAYED_ROWS:
            _add_rows(files, index, rows)
            rows = {}
    # The position is written last, so that the next start repeats an interrupted salvage.
    _add_rows(files, index, rows | {LOG_POSITION_KEY: LOG_POSITION.pack(*end)})
    return Table(index, end)


def _add_rows(files: PackFiles, index: Index, rows: Changes) -> None:
    keys = sorted(rows)
    run_steps(index.add_rows([(keys, list(map(rows.__getitem__, keys)))], len(keys)))
    _merge_runs(files, index)


def _get_blob_rows(group: Group) -> list[tuple[bytes, bytes | None]]:
    return [(key, value) for key, value in group.changes.items() if key.startswith(BLOB_PREFIX)]
