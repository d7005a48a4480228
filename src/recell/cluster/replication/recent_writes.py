"""A store node's durable log of the names on which its partitions' replicas may differ.

A node logs each name in the synchronous step that writes or deletes it, so both become durable together. The
name stays until the write is on every node of `Partition.base`. Those nodes therefore agree on every name
that none of them lists (journal/catch-up.md).
"""

import collections
from collections.abc import Collection, Iterable
from typing import NamedTuple, TypeAlias

import msgspec

from recell.cluster.placement import ObjectName
from recell.cluster.replication.messages import StreamKind
from recell.cluster.replication.tracker import PlacementTracker
from recell.storage.engine import StorageEngine

# In memory and on disk, for up to 2 million names. A partition that loses older ones is scanned instead.
MAX_LOG_BYTES = 64 << 20

# The placement version and the write number at the primary.
WritePosition: TypeAlias = tuple[int, int]

_ROW_PREFIX = "writes/"
_GAPS_METADATA_NAME = "write_log_gaps"
# The memory that a row needs for each of its partitions, beside the names.
_PART_OVERHEAD = 200
# A deletion alone takes a block of the node's log, so obsolete rows up to this size await the next write.
_MAX_OBSOLETE_BYTES = 64 << 10


class _Row(msgspec.Struct, array_like=True, gc=False):
    position: WritePosition
    kind: StreamKind
    size: int
    parts: dict[int, bytes]
    """The concatenated names, by partition index."""


class _Part(NamedTuple):
    row_number: int
    row: _Row


class RecentWrites:
    def __init__(self, tracker: PlacementTracker, engine: StorageEngine) -> None:
        self.size = 0
        self._tracker = tracker
        self._engine = engine
        self._rows: collections.OrderedDict[int, _Row] = collections.OrderedDict()
        self._parts: dict[int, collections.deque[_Part]] = collections.defaultdict(collections.deque)
        self._next_row_number = 0
        self._obsolete_row_numbers: list[int] = []
        self._obsolete_size = 0
        # By partition index, the highest position that was dropped for lack of space.
        encoded = engine.get_metadata(_GAPS_METADATA_NAME)
        self._gaps = msgspec.msgpack.decode(encoded, type=dict[int, WritePosition]) if encoded else {}
        for name, value in engine.scan_metadata(_ROW_PREFIX).items():
            self._add_row(int(name.removeprefix(_ROW_PREFIX), 16), msgspec.msgpack.decode(value, type=_Row))
        tracker.callbacks.append(self._apply_placement)

    def add_names(self, kind: StreamKind, names: Collection[ObjectName], position: WritePosition) -> None:
        placement = self._tracker.placement
        if placement.replica_count == 1 or not names:
            return
        groups = collections.defaultdict(list)
        for index, name in zip(placement.get_indexes(names), names, strict=True):
            groups[index].append(name)
        parts = {index: b"".join(group) for index, group in groups.items()}
        row = _Row(position, kind, sum(map(len, parts.values())) + _PART_OVERHEAD * len(parts), parts)
        self._engine.set_metadata(_make_row_name(self._next_row_number), msgspec.msgpack.encode(row))
        self._add_row(self._next_row_number, row)
        if self.size > MAX_LOG_BYTES:
            self._drop_oldest_rows()
        self._delete_obsolete_rows()

    def list_names(self, index: int, kind: StreamKind) -> bytes | None:
        """Return the concatenated names of ended epochs, with repetitions, or None if some were dropped."""
        if index in self._gaps:
            return None
        epoch = self._tracker.placement.partitions[index].epoch
        rows = [row for _, row in self._parts[index] if row.kind == kind]
        # Write number 0 is a change of this node alone, which no stream of the current epoch replicates.
        return b"".join([row.parts[index] for row in rows if row.position[0] < epoch or not row.position[1]])

    def has_names(self, indexes: Iterable[int]) -> bool:
        return any(self._parts[index] or index in self._gaps for index in indexes)

    def trim_names(self, indexes: Iterable[int], end: WritePosition) -> None:
        """Forget the writes before `end`, which are on every node of their partitions' `base`."""
        for index in indexes:
            parts = self._parts[index]
            while parts and parts[0].row.position < end:
                self._remove_first_part(index)
            if self._gaps.get(index, end) < end:
                del self._gaps[index]
                self._save_gaps()
        if self._obsolete_size > _MAX_OBSOLETE_BYTES:
            self._delete_obsolete_rows()

    def _apply_placement(self) -> None:
        for index, partition in enumerate(self._tracker.placement.partitions):
            self.trim_names([index], (partition.base_epoch, 0))

    def _add_row(self, row_number: int, row: _Row) -> None:
        self._rows[row_number] = row
        self._next_row_number = row_number + 1
        self.size += row.size
        part = _Part(row_number, row)
        for index in row.parts:
            self._parts[index].append(part)

    def _remove_first_part(self, index: int) -> None:
        row_number, row = self._parts[index].popleft()
        del row.parts[index]
        if not row.parts:
            del self._rows[row_number]
            self.size -= row.size
            self._obsolete_row_numbers.append(row_number)
            self._obsolete_size += row.size

    def _delete_obsolete_rows(self) -> None:
        while self._obsolete_row_numbers:
            self._engine.set_metadata(_make_row_name(self._obsolete_row_numbers.pop()), None)
        self._obsolete_size = 0

    def _drop_oldest_rows(self) -> None:
        while self.size > MAX_LOG_BYTES:
            row = next(iter(self._rows.values()))
            for index in list(row.parts):
                self._gaps[index] = max(row.position, self._gaps.get(index, row.position))
                self._remove_first_part(index)
        self._save_gaps()

    def _save_gaps(self) -> None:
        self._engine.set_metadata(_GAPS_METADATA_NAME, msgspec.msgpack.encode(self._gaps))


def _make_row_name(row_number: int) -> str:
    return f"{_ROW_PREFIX}{row_number:016x}"
