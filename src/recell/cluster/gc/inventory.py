"""What a primary remembers between GC cycles, so that a routine one need not scan its partitions.

Only the marks are replicated. A new primary rebuilds all of this with one scan of the partition.
"""

import dataclasses
import enum
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence

from recell.cluster.gc.mark_table import open_temporary_database
from recell.cluster.placement import ObjectName, get_partition_indexes
from recell.formats.batches import split_by_length
from recell.formats.digest import DIGEST_SIZE
from recell.formats.entry import KEY_SIZE, EntryKind
from recell.formats.pack import get_record_size
from recell.storage.engine import StorageEngine

# About 130 bytes each. Beyond this count, the next cycle scans the partitions that are still being written.
MAX_CHANGED_NAMES = 500_000
NAMES_PER_ROW = 512

CELL_KINDS = (EntryKind.CELL, EntryKind.CELL_READS, EntryKind.RETIRED, EntryKind.PROOF)
PERMANENT_KINDS = frozenset([EntryKind.CHANGE_LOG, EntryKind.GC_MARKS])
TASK_KINDS = tuple(kind for kind in EntryKind if kind not in (*CELL_KINDS, *PERMANENT_KINDS))


class Category(enum.IntEnum):
    """The objects that one phase sweeps."""

    CELL_ENTRIES = 0
    TASK_ENTRIES = 1
    BLOBS = 2

    @property
    def unit(self) -> str:
        return "blobs" if self is Category.BLOBS else "entries"


def get_category(name: ObjectName) -> Category:
    if len(name) == DIGEST_SIZE:
        return Category.BLOBS
    return Category.CELL_ENTRIES if name[0] in CELL_KINDS else Category.TASK_ENTRIES


def measure_objects(engine: StorageEngine, names: Sequence[ObjectName]) -> dict[ObjectName, int]:
    """Return the size of each stored object. `names` are all keys or all digests."""
    if names and len(names[0]) == KEY_SIZE:
        records = zip(names, engine.get_records(names), strict=True)
        return {key: KEY_SIZE + len(record) for key, record in records if record}
    blobs, locations = engine.locate_blobs(names)
    sizes = {digest: location.size for digest, location in locations.items()}
    return sizes | {digest: get_record_size(blob) for digest, blob in blobs.items()}


@dataclasses.dataclass
class PartitionInventory:
    """`totals` counts each name in `changed_sizes` with that size: its old one, or 0 if it is new."""

    is_complete: bool = False
    totals: Counter[str] = dataclasses.field(default_factory=Counter)
    changed_sizes: dict[ObjectName, int] = dataclasses.field(default_factory=dict)

    def count_objects(self, category: Category, sizes: Collection[int], sign: int = 1) -> None:
        self.totals[f"live_{category.unit}"] += sign * sum(map(bool, sizes))
        self.totals["live_bytes"] += sign * sum(sizes)

    def settle_changes(self, category: Category, sizes: Mapping[ObjectName, int]) -> None:
        """Count the changed names in `sizes` with their current size, or 0, and forget that they changed."""
        self.count_objects(category, [self.changed_sizes.pop(name) for name in sizes], -1)
        self.count_objects(category, sizes.values())


class Inventory:
    """The names that were written since the last cycle, and the candidates for deletion by due time.

    Every object that no root reaches is changed or a candidate. A sweep examines it once the cutoff exceeds
    its due time, and until then the marks of its references are at least that time.
    """

    def __init__(self, engine: StorageEngine, partition_count: int) -> None:
        self.partitions: dict[int, PartitionInventory] = {}
        self._engine = engine
        self._partition_count = partition_count
        self._max_changed_count = MAX_CHANGED_NAMES
        self._database = open_temporary_database(
            "CREATE TABLE candidates (partition INTEGER, category INTEGER, due_time REAL, names BLOB);"
            "CREATE INDEX due_order ON candidates (partition, category, due_time)"
        )

    def close(self) -> None:
        self._database.close()

    def is_complete(self, index: int) -> bool:
        return index in self.partitions and self.partitions[index].is_complete

    def reset_partition(self, index: int) -> PartitionInventory:
        """Forget the partition, and record its changes from now on."""
        self.clear_partition(index)
        self.partitions[index] = PartitionInventory()
        return self.partitions[index]

    def clear_partition(self, index: int) -> None:
        self.partitions.pop(index, None)
        self._database.execute("DELETE FROM candidates WHERE partition = ?", (index,))

    def record_writes(self, names: Collection[ObjectName]) -> None:
        """Call this before the writes."""
        partitions, new_names = self.partitions, {}
        for index, name in zip(get_partition_indexes(names, self._partition_count), names, strict=True):
            is_collectable = len(name) == DIGEST_SIZE or name[0] not in PERMANENT_KINDS
            if (
                is_collectable
                and (partition := partitions.get(index))
                and name not in partition.changed_sizes
            ):
                new_names[name] = partition
        sizes = measure_objects(self._engine, list(new_names))
        for name, partition in new_names.items():
            partition.changed_sizes[name] = sizes.get(name, 0)
        self._max_changed_count -= len(new_names)
        if self._max_changed_count < 0:
            self._limit_changes()

    def add_candidates(
        self, index: int, category: Category, names_by_time: Mapping[float, list[ObjectName]]
    ) -> None:
        rows = [
            (index, int(category), due_time, b"".join(batch))
            for due_time, names in names_by_time.items()
            for batch in split_by_length(names, NAMES_PER_ROW)
        ]
        self._database.executemany("INSERT INTO candidates VALUES (?, ?, ?, ?)", rows)

    def iterate_due_rows(
        self, index: int, category: Category, cutoff: float
    ) -> Iterator[tuple[int, list[ObjectName]]]:
        """Yield the id and the names of each row whose due time is below `cutoff`."""
        query = "SELECT rowid FROM candidates WHERE partition = ? AND category = ? AND due_time < ?"
        size = DIGEST_SIZE if category is Category.BLOBS else KEY_SIZE
        for (row_id,) in self._database.execute(query, (index, int(category), cutoff)).fetchall():
            (names,) = self._database.execute(
                "SELECT names FROM candidates WHERE rowid = ?", (row_id,)
            ).fetchone()
            yield row_id, split_by_length(names, size)

    def remove_row(self, row_id: int) -> None:
        self._database.execute("DELETE FROM candidates WHERE rowid = ?", (row_id,))

    def _limit_changes(self) -> None:
        """If over MAX_CHANGED_NAMES are recorded, give up the partitions with the most, down to half."""
        counts = Counter({index: len(item.changed_sizes) for index, item in self.partitions.items()})
        if counts.total() > MAX_CHANGED_NAMES:
            for index, _ in counts.most_common():
                if counts.total() > MAX_CHANGED_NAMES // 2:
                    del self.partitions[index], counts[index]
        self._max_changed_count = MAX_CHANGED_NAMES - counts.total()
