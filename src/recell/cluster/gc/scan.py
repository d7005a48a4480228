"""The phase in which a primary accounts for what was written to a partition since its last GC cycle."""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TypeVar

from recell.cluster.gc import marks
from recell.cluster.gc.inventory import (
    CELL_KINDS,
    TASK_KINDS,
    Category,
    PartitionInventory,
    get_category,
    measure_objects,
)
from recell.cluster.gc.messages import Purpose
from recell.cluster.gc.tracing import EXAMINED_OBJECTS, Tracer
from recell.cluster.gc.traversal import PartitionState, Traversal
from recell.cluster.gc.use_times import round_up_time
from recell.cluster.placement import ObjectName
from recell.cluster.replication.records import Record, decode_records
from recell.formats.batches import split_by_length
from recell.formats.entry import KEY_SIZE, EntryKind, Key
from recell.formats.errors import ClusterUnavailableError

ROWS_PER_STEP = 512
MAX_BUFFERED_CANDIDATES = 64 * 1024

T = TypeVar("T")


class Scanner:
    def __init__(self, traversal: Traversal, partition: PartitionState) -> None:
        self._traversal = traversal
        self._partition = partition
        self._engine = traversal.store.storage.engine
        self._tracer = Tracer(traversal, partition)
        self._candidates: dict[float, list[ObjectName]] = defaultdict(list)

    async def update_inventory(self) -> PartitionInventory:
        """Scan the partition, or only its changed names if the inventory is complete."""
        traversal, partition = self._traversal, self._partition
        inventory = traversal.inventory.partitions.get(partition.index)
        if inventory and inventory.is_complete and not inventory.changed_sizes:
            return inventory
        version = traversal.take_record_version(partition)
        if inventory and inventory.is_complete:
            await self._scan_changes(inventory)
        else:
            inventory = traversal.inventory.reset_partition(partition.index)
            await self._scan_entries(inventory, Category.CELL_ENTRIES)
            await self._scan_entries(inventory, Category.TASK_ENTRIES)
            await self._scan_blobs(inventory)
            inventory.is_complete = True
        traversal.record_scan(partition, version)
        return inventory

    async def _scan_entries(self, inventory: PartitionInventory, category: Category) -> None:
        partition, after = self._partition, b""
        kinds = CELL_KINDS if category is Category.CELL_ENTRIES else TASK_KINDS
        scan_records = functools.partial(self._engine.scan_timed_records, partition.prefixes)
        while rows := await self._read_index(functools.partial(scan_records, after, ROWS_PER_STEP, kinds)):
            after, old_sizes, version = rows[-1][0], inventory.changed_sizes, partition.scanned_version
            inventory.count_objects(category, [old_sizes.get(row[0], KEY_SIZE + len(row[1])) for row in rows])
            if self._traversal.plan.purpose is Purpose.GC:
                changed_rows = [row for row in rows if row[1] >= version]
                self._trace_changed_keys([row[0] for row in changed_rows])
                self._mark_retired_entries(changed_rows)
            # Even an unchanged record may have a later use time here than on the former primary.
            self._mark_recent_entries(rows)
            self._add_candidates(category, [(key, use_time) for key, _, use_time in rows])
            await self._pause()
        self._flush_candidates(category)

    async def _scan_blobs(self, inventory: PartitionInventory) -> None:
        after = b""
        scan_locations = functools.partial(self._engine.scan_locations, self._partition.prefixes)
        while locations := await self._read_index(functools.partial(scan_locations, after, ROWS_PER_STEP)):
            after, old_sizes, rows = next(reversed(locations)), inventory.changed_sizes, locations.items()
            inventory.count_objects(Category.BLOBS, [old_sizes.get(name, item.size) for name, item in rows])
            self._add_candidates(Category.BLOBS, [(name, item.use_time) for name, item in rows])
            await self._pause()
        self._flush_candidates(Category.BLOBS)

    async def _scan_changes(self, inventory: PartitionInventory) -> None:
        names_by_category = defaultdict(list)
        for name in inventory.changed_sizes:
            names_by_category[get_category(name)].append(name)
        for category, changed_names in names_by_category.items():
            for names in split_by_length(changed_names, ROWS_PER_STEP):
                use_times = await self._read_index(functools.partial(self._engine.get_use_times, names))
                inventory.settle_changes(
                    category, dict.fromkeys(names, 0) | measure_objects(self._engine, names)
                )
                if category is not Category.BLOBS:
                    self._trace_changed_keys(names)
                    records = zip(names, self._engine.get_records(names), strict=True)
                    self._mark_recent_entries([(key, item, use_times[key]) for key, item in records if item])
                self._add_candidates(category, list(use_times.items()))
                self._flush_candidates(category)
                await self._pause()

    def _trace_changed_keys(self, keys: Sequence[Key]) -> None:
        """The marks of `keys` were traced for the entries that they had then."""
        if keys:
            marks_by_time, cutoff = defaultdict(list), self._traversal.plan.cutoff
            for mark, time in self._traversal.table.find_marks(keys, (marks.ENTRY, marks.VARIANT)).items():
                if time >= cutoff:
                    marks_by_time[time].append(mark)
            for time, key_marks in marks_by_time.items():
                self._tracer.trace_keys(time, key_marks)

    def _mark_retired_entries(self, rows: Sequence[tuple[Key, Record, int]]) -> None:
        """They may have moved here after their sweep, under a deletion barrier that a failure has lost."""
        plan = self._traversal.plan
        if plan.is_durable and (
            records := {row[0]: row[1] for row in rows if row[0][0] == EntryKind.RETIRED}
        ):
            entry_lists = zip(records, decode_records(list(records.values())), strict=True)
            self._tracer.mark_references(plan.cutoff, entry_lists)

    def _mark_recent_entries(self, rows: Sequence[tuple[Key, Record, int]]) -> None:
        """An entry that is retained for its last use passes that time on. A sweep examines the others."""
        cutoff = self._traversal.plan.cutoff
        rows = [row for row in rows if row[2] >= cutoff]
        lists_by_time, round_time = defaultdict(list), _TimeCache().__getitem__
        for row, entries in zip(rows, decode_records([row[1] for row in rows]), strict=True):
            lists_by_time[round_time(row[2])].append((row[0], entries))
        for time, entry_lists in lists_by_time.items():
            self._tracer.mark_references(time, entry_lists)

    def _add_candidates(self, category: Category, use_times: Sequence[tuple[ObjectName, int]]) -> None:
        self._traversal.counts[EXAMINED_OBJECTS] += len(use_times)
        cutoff, candidates, round_time = (
            self._traversal.plan.cutoff,
            self._candidates,
            _TimeCache().__getitem__,
        )
        for name, use_time in use_times:
            candidates[round_time(use_time) if use_time >= cutoff else 0.0].append(name)
        if sum(map(len, candidates.values())) >= MAX_BUFFERED_CANDIDATES:
            self._flush_candidates(category)

    def _flush_candidates(self, category: Category) -> None:
        self._traversal.inventory.add_candidates(self._partition.index, category, self._candidates)
        self._candidates.clear()

    async def _read_index(self, read: Callable[[], T]) -> T:
        result = await self._traversal.store.storage.read_index(read)
        self._check_partition()
        return result

    async def _pause(self) -> None:
        await self._traversal.pause()
        self._check_partition()

    def _check_partition(self) -> None:
        self._traversal.check_partition(self._partition)
        if self._partition.index not in self._traversal.inventory.partitions:
            raise ClusterUnavailableError(f"partition {self._partition.index} changed faster than its scan")


class _TimeCache(dict[int, float]):
    def __missing__(self, use_time: int) -> float:
        self[use_time] = rounded = round_up_time(use_time)
        return rounded
