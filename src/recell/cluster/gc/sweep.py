"""The phases in which a primary deletes what is unmarked, unstamped and unused."""

import asyncio
from collections.abc import Collection, Mapping

from recell.cluster.gc import marks
from recell.cluster.gc.traversal import Traversal
from recell.cluster.gc.use_times import select_unused
from recell.cluster.placement import ObjectName
from recell.cluster.replication.records import Record, decode_records
from recell.formats.entry import SELECTOR, EntryKind, Key
from recell.storage.compaction import compact_packs
from recell.storage.scans import iterate_locations, iterate_records

CELL_KINDS = (EntryKind.CELL, EntryKind.CELL_READS, EntryKind.RETIRED, EntryKind.PROOF)
TASK_KINDS = tuple(kind for kind in EntryKind if kind not in (*CELL_KINDS, EntryKind.CHANGE_LOG))


class Sweeper:
    """A sweep returns only after every replica has fsynced its deletions."""

    def __init__(self) -> None:
        self._compaction_lock = asyncio.Lock()

    async def sweep_entries(self, traversal: Traversal, kinds: Collection[EntryKind]) -> None:
        """Sweep the entries of `kinds` and mark the survivors, which are roots for the later phases."""
        for prefixes in traversal.list_primary_prefixes():
            async for records in iterate_records(traversal.store.storage, prefixes, kinds):
                sizes = {key: len(key) + len(record) for key, record in records}
                marked = traversal.marks.select_marked(list(sizes), marks.ENTRY)
                unused = self._select_garbage(traversal, sizes, marked)
                traversal.marks.add([marks.ENTRY + key for key in sizes if key not in unused])
                partly_used = traversal.marks.select_marked(list(unused), marks.PARTLY_USED)
                _trim_variants(traversal, {key: record for key, record in records if key in partly_used})
                garbage = unused - partly_used
                _count_garbage(traversal, sizes, garbage, "entries")
                if garbage and not traversal.plan.request.is_dry_run:
                    await traversal.store.delete(sorted(garbage), [])
        # The scan did not see what an aborted cycle deleted here, and a backup may still hold that.
        await traversal.store.delete([], [])
        if EntryKind.TASK not in kinds:
            await self._mark_parent_tasks(traversal)

    async def sweep_blobs(self, traversal: Traversal) -> None:
        for prefixes in traversal.list_primary_prefixes():
            async for locations in iterate_locations(traversal.store.storage, prefixes):
                sizes = {digest: location.size for digest, location in locations.items()}
                marked = traversal.marks.select_marked(list(sizes), marks.OPTIONAL_BLOB, marks.BLOB)
                garbage = self._select_garbage(traversal, sizes, marked)
                _count_garbage(traversal, sizes, garbage, "blobs")
                if garbage and not traversal.plan.request.is_dry_run:
                    await traversal.store.delete([], sorted(garbage))

    async def compact_storage(self, traversal: Traversal) -> None:
        async with self._compaction_lock:
            traversal.counts["freed_disk_bytes"] = await compact_packs(traversal.store.storage)

    async def _mark_parent_tasks(self, traversal: Traversal) -> None:
        """Mark the tasks with nested tasks that will survive, because one phase sweeps both."""
        for prefixes in traversal.list_primary_prefixes():
            async for records in iterate_records(traversal.store.storage, prefixes, [EntryKind.TASK]):
                pairs = zip(records, decode_records([record for _, record in records]), strict=True)
                if parents := {key: 0 for (key, _), entries in pairs if any(item.tasks for item in entries)}:
                    unused = self._select_garbage(traversal, parents, set())
                    traversal.marks.add([marks.ENTRY + key for key in parents if key not in unused])

    def _select_garbage(
        self, traversal: Traversal, sizes: Mapping[ObjectName, int], marked: set[ObjectName]
    ) -> set[ObjectName]:
        """The caller deletes the result before it yields, so that no confirmation can intervene."""
        traversal.check_placement()
        unstamped = traversal.store.guard.select_unstamped(sizes.keys() - marked, traversal.plan.horizon)
        return select_unused(traversal.store.storage.engine, unstamped, traversal.plan.request.keep_unused)


def _trim_variants(traversal: Traversal, records: Mapping[Key, Record]) -> None:
    """Remove the unmarked variants from `records`. The marked ones and the selectors are already traced."""
    remaining = {}
    for key, entries in zip(records, decode_records(list(records.values())), strict=True):
        marked = traversal.marks.select_marked([entry.variant + key for entry in entries], marks.VARIANT)
        kept = [entry for entry in entries if entry.flags & SELECTOR or entry.variant + key in marked]
        if kept != entries:
            remaining[key] = kept
    if remaining and not traversal.plan.request.is_dry_run:
        traversal.store.trim_entries(remaining)


def _count_garbage(
    traversal: Traversal, sizes: Mapping[ObjectName, int], garbage: set[ObjectName], unit: str
) -> None:
    for state, names in (("reclaimed", garbage), ("live", sizes.keys() - garbage)):
        traversal.counts[f"{state}_{unit}"] += len(names)
        traversal.counts[f"{state}_bytes"] += sum(map(sizes.__getitem__, names))
