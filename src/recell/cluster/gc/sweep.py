"""The phases in which a primary deletes the due candidates that are unmarked, unstamped and unused."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from recell.cluster.gc import marks
from recell.cluster.gc.inventory import Category, PartitionInventory, measure_objects
from recell.cluster.gc.messages import Purpose
from recell.cluster.gc.tracing import EXAMINED_OBJECTS, Tracer
from recell.cluster.gc.traversal import PartitionState, Traversal
from recell.cluster.gc.use_times import round_up_time
from recell.cluster.placement import ObjectName
from recell.cluster.replication.records import decode_records
from recell.formats.entry import KEY_SIZE, SELECTOR, Entry, Key


class Sweeper:
    """The caller commits the node's deletions, also those of an aborted cycle, before the next phase."""

    def __init__(
        self, traversal: Traversal, partition: PartitionState, inventory: PartitionInventory
    ) -> None:
        self._traversal = traversal
        self._partition = partition
        self._inventory = inventory
        self._store = traversal.store
        self._engine = traversal.store.storage.engine
        self._cutoff = traversal.plan.cutoff
        self._is_dry_run = traversal.plan.purpose is Purpose.DRY_RUN
        self._tracer = Tracer(traversal, partition)

    async def sweep_objects(self, category: Category) -> None:
        """The entries that survive without a mark are roots for the later phases."""
        traversal, index = self._traversal, self._partition.index
        for row_id, names in traversal.inventory.iterate_due_rows(index, category, self._cutoff):
            missed_times = (
                await self._store.fetch_missed_use_times(names) if category is Category.BLOBS else []
            )
            await traversal.store.storage.prefetch_rows(names)
            traversal.check_partition(self._partition)
            traversal.counts[EXAMINED_OBJECTS] += len(names)
            due_times, variant_times = self._find_marks(category, names)
            use_times = self._engine.get_use_times([name for name in names if name not in due_times])
            for times in missed_times:
                use_times = {name: max(time, times.get(name, 0)) for name, time in use_times.items()}
            unused = self._select_garbage(use_times)
            survivors = [name for name in use_times if name not in unused]
            due_times |= {name: self._compute_due_time(use_times[name]) for name in survivors}
            if category is not Category.BLOBS:
                self._mark_survivors({key: due_times[key] for key in survivors})
                partly_used = {key: variant_times[key] for key in sorted(unused) if key in variant_times}
                self._trim_variants(partly_used)
                due_times |= {key: min(times.values()) for key, times in partly_used.items()}
                unused -= partly_used.keys()
            names_by_time = defaultdict(list)
            for name, due_time in due_times.items():
                if due_time != marks.ROOTED:
                    names_by_time[due_time].append(name)
            traversal.inventory.add_candidates(index, category, names_by_time)
            await self._delete_objects(category, sorted(unused))
            traversal.check_partition(self._partition)
            traversal.inventory.remove_row(row_id)
            await traversal.pause()
            traversal.check_partition(self._partition)

    async def mark_parent_tasks(self) -> None:
        """Mark the nested tasks of the due tasks that will survive, because one phase sweeps both."""
        traversal, category = self._traversal, Category.TASK_ENTRIES
        for _, keys in traversal.inventory.iterate_due_rows(self._partition.index, category, self._cutoff):
            marked_times, _ = self._find_marks(category, keys)
            keys = [key for key in keys if key not in marked_times]
            entry_lists = zip(keys, self._read_entries(keys), strict=True)
            parents = [key for key, entries in entry_lists if any(entry.tasks for entry in entries)]
            unused = self._select_garbage(self._engine.get_use_times(parents))
            self._mark_survivors({key: self._cutoff for key in parents if key not in unused})
            await traversal.pause()
            traversal.check_partition(self._partition)

    def _find_marks(
        self, category: Category, names: Sequence[ObjectName]
    ) -> tuple[dict[ObjectName, float], dict[Key, dict[bytes, float]]]:
        """Return the times, from the cutoff on, of the marks of whole objects and of single variants."""
        tags = (
            (marks.OPTIONAL_BLOB, marks.BLOB) if category is Category.BLOBS else (marks.ENTRY, marks.VARIANT)
        )
        object_times, variant_times = {}, defaultdict[Key, dict[bytes, float]](dict)
        for mark, time in self._traversal.table.find_marks(names, tags).items():
            if time >= self._cutoff:
                if mark[:1] == marks.VARIANT:
                    variant_times[mark[-KEY_SIZE:]][mark[1:-KEY_SIZE]] = time
                else:
                    object_times[mark[1:]] = time
        return {name: object_times[name] for name in names if name in object_times}, variant_times

    def _select_garbage(self, use_times: Mapping[ObjectName, int]) -> set[ObjectName]:
        """The caller deletes the result before it yields, so that no confirmation can intervene."""
        self._traversal.check_partition(self._partition)
        unused = [name for name, use_time in use_times.items() if use_time < self._cutoff]
        return self._store.guard.select_unstamped(self._partition.index, unused, self._traversal.plan.horizon)

    def _compute_due_time(self, use_time: int) -> float:
        return round_up_time(use_time) if use_time >= self._cutoff else self._cutoff

    def _read_entries(self, keys: Sequence[Key]) -> list[list[Entry]]:
        return decode_records(self._engine.get_records(keys))

    def _mark_survivors(self, due_times: Mapping[Key, float]) -> None:
        lists_by_time = defaultdict(list)
        for key, entries in zip(due_times, self._read_entries(list(due_times)), strict=True):
            lists_by_time[due_times[key]].append((key, entries))
        for time, entry_lists in lists_by_time.items():
            self._tracer.mark_references(time, entry_lists)

    def _trim_variants(self, marked: Mapping[Key, Mapping[bytes, float]]) -> None:
        """Remove the unmarked variants. The marked ones and the selectors are already traced."""
        remaining = {}
        for key, entries in zip(marked, self._read_entries(list(marked)), strict=True):
            kept = [entry for entry in entries if entry.flags & SELECTOR or entry.variant in marked[key]]
            if len(kept) < len(entries):
                remaining[key] = kept
        if remaining and not self._is_dry_run:
            self._store.trim_entries(remaining)

    async def _delete_objects(self, category: Category, names: list[ObjectName]) -> None:
        if not names:
            return
        counts, sizes = self._traversal.counts, measure_objects(self._engine, names)
        counts[f"reclaimed_{category.unit}"] += len(sizes)
        counts["reclaimed_bytes"] += sum(sizes.values())
        if self._is_dry_run:
            self._inventory.count_objects(category, sizes.values(), -1)
            return
        await (self._store.delete([], names) if category is Category.BLOBS else self._store.delete(names, []))
        current_sizes = measure_objects(self._engine, names)
        deleted = [
            name for name in names if name not in current_sizes and name in self._inventory.changed_sizes
        ]
        self._inventory.settle_changes(category, dict.fromkeys(deleted, 0))
