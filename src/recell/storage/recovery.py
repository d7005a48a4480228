"""Rebuilding a node's table from its index and the tail of its log."""

import contextlib
import logging
import sys

from recell.formats.digest import Digest
from recell.formats.errors import CorruptDataError, FormatVersionError
from recell.formats.pack import PACK_HEADER, check_pack_header, parse_record
from recell.storage.files import PackFiles
from recell.storage.index import Index
from recell.storage.log import Group, LogPosition, read_groups
from recell.storage.rows import (
    BLOB_PREFIX,
    CORRUPT_BLOB_PREFIX,
    DISK_ID_KEY,
    LOG_POSITION,
    LOG_POSITION_KEY,
    METADATA_PREFIX,
    Location,
    decode_location,
)
from recell.storage.table import Table

GROUPS_PER_SALVAGE_COMMIT = 256
ROWS_PER_SCAN = 16 * 1024

_logger = logging.getLogger(__name__)


def recover_table(files: PackFiles, index: Index) -> tuple[Table, dict[Digest, Location]]:
    """Return the table of every durable group, and its blob rows that lie outside the packs.

    A torn write is removed from the end of the log. A read error raises OSError and removes nothing.

    If durable changes are lost, the table has only the blobs: they verify themselves, whereas a
    record may be one that a lost change replaced. It then has no disk identity either.
    """
    _check_format_version(files)
    try:
        table, absent_locations = _load_table(files, index)
    except CorruptDataError as error:
        _logger.error("Storage is damaged; keeping its blobs under a new disk identity: %s", error)
        table = _salvage_blobs(files, index)
        absent_locations = _find_absent_locations(files, table)
    end = table.durable_position
    for pack, size in files.list_packs().items():
        if pack == end.pack:
            files.truncate(pack, min(size, end.offset))
        elif pack > end.pack:
            files.remove(pack)
    return table, absent_locations


def _check_format_version(files: PackFiles) -> None:
    if packs := files.list_packs():
        try:
            with contextlib.suppress(CorruptDataError):
                check_pack_header(files.read(max(packs), [(0, len(PACK_HEADER))])[0])
        except FormatVersionError:
            # A pack that a later release began has no group of this one. Otherwise the header is damaged.
            if not any(read_groups(files, LogPosition(max(packs), 0))):
                raise


def _load_table(files: PackFiles, index: Index) -> tuple[Table, dict[Digest, Location]]:
    try:
        return _replay_log(files, index)
    except CorruptDataError as error:
        _logger.error("Rebuilding the index from the log: %s", error)
        index.clear()
        return _replay_log(files, index)


def _replay_log(files: PackFiles, index: Index) -> tuple[Table, dict[Digest, Location]]:
    index.verify_keys()
    position, _ = index.get([LOG_POSITION_KEY, DISK_ID_KEY])
    table = Table(index, LogPosition(*LOG_POSITION.unpack(position)) if position else LogPosition(0, 0))
    previous = Group(table.flushed_position, table.flushed_position, {})
    for group in read_groups(files, table.flushed_position):
        if group.changes.pop(LOG_POSITION_KEY) != LOG_POSITION.pack(*previous.end):
            raise CorruptDataError(f"Log groups between {previous.end} and {group.start} are unreadable")
        _apply_group(table, previous)
        previous = group
    if _has_intact_blobs(files, previous):
        _apply_group(table, previous)
    # The engine reads these rows at every start, so damage in them must be handled here.
    for prefix in (CORRUPT_BLOB_PREFIX, METADATA_PREFIX):
        table.scan(prefix, prefix + b"\xff" * 33, sys.maxsize)
    return table, _find_absent_locations(files, table)


def _find_absent_locations(files: PackFiles, table: Table) -> dict[Digest, Location]:
    pack_sizes, absent_locations, start = files.list_packs(), {}, BLOB_PREFIX
    while rows := table.scan(start, BLOB_PREFIX + b"\xff" * 33, ROWS_PER_SCAN):
        for key, row in rows:
            location = decode_location(row)
            if location.offset + location.size > pack_sizes.get(location.pack, 0):
                absent_locations[key[1:]] = location
        start = rows[-1][0] + b"\0"
    return absent_locations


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


def _salvage_blobs(files: PackFiles, index: Index) -> Table:
    index.clear()
    end = LogPosition(0, 0)
    for group_count, group in enumerate(read_groups(files, end), 1):
        index.stage(_get_blob_rows(group))
        end = group.end
        if group_count % GROUPS_PER_SALVAGE_COMMIT == 0:
            index.commit()
    index.stage([(LOG_POSITION_KEY, LOG_POSITION.pack(*end))])
    index.commit()
    return Table(index, end)


def _get_blob_rows(group: Group) -> list[tuple[bytes, bytes | None]]:
    return [(key, value) for key, value in group.changes.items() if key.startswith(BLOB_PREFIX)]
