"""One node's share of a traversal: the marks of the partitions whose primary it is.

A partition's phase counts as finished only after `commit`, so all that a failed node had not committed is
done again by the next primary, from the replicated chunks (journal/incremental-gc.md).

Clients keep writing during a GC cycle. A new entry is safe, because its writer has stamped its blobs. But an
entry that is archived or retired moves to another key without that, possibly from a key that the cycle has
yet to read to one that it has passed. A deletion barrier therefore marks the references of every entry that
leaves a key. If a failure loses those marks, the next primary's scan finds the entry by its new version.
"""

import dataclasses
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from recell.cluster.gc import marks
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.gc.inventory import Inventory
from recell.cluster.gc.mark_log import (
    MARKS_PER_CHUNK,
    MarkChunk,
    Outbox,
    decode_chunk,
    encode_chunk,
    make_chunk_key,
    parse_chunk_key,
    split_groups,
    wrap_chunk,
)
from recell.cluster.gc.mark_table import MarkTable
from recell.cluster.gc.marks import Mark, MarkValue
from recell.cluster.gc.messages import Purpose, TraversalPlan
from recell.cluster.replication.records import decode_records, get_version
from recell.cluster.store_service import StoreService
from recell.formats.entry import Entry, EntryKind, Key
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.storage.scans import iterate_records

MAX_UNSENT_MARKS = 128 * 1024
CHUNKS_PER_LOAD_STEP = 8
# On many nodes most chunks have only a few marks, and a pause or a commit for every few would take minutes.
BYTES_PER_LOAD_STEP = 32 * 1024
CHUNKS_PER_DELETION = 1024
SENT_MARKS = "has_sent_marks"


class OutdatedMarksError(ClusterError):
    """The coordinator has lost the record of a full cycle, which deleted some of the marks in use."""


def check_cycle_epoch(plan: TraversalPlan, store: StoreService) -> None:
    """A later cycle may have deleted the marks of `plan`."""
    if plan.epoch and plan.epoch != store.guard.state.cycle_epoch:
        raise ClusterUnavailableError(f"the cycle of epoch {plan.epoch} has been superseded")


@dataclasses.dataclass
class PartitionState:
    """It is valid while this node stays the primary. A step may be cancelled at any suspension."""

    index: int
    prefixes: range
    promotion_count: int
    is_loaded: bool = False
    scanned_version: bytes = b""
    """The marks of each record with a lower version were traced after it was written."""
    saved_version: bytes = b""
    """A `scanned_version` whose marks are durable."""
    pending: dict[Mark, MarkValue] = dataclasses.field(default_factory=dict)
    """The marks that have risen in the table, and have not been traced."""
    deferred: dict[MarkValue, list[Mark]] = dataclasses.field(default_factory=lambda: defaultdict(list))
    """The traced marks whose subjects were absent."""
    updates: dict[Key, MarkChunk | None] = dataclasses.field(default_factory=dict)
    """What to write or delete once nothing is pending, and the outbox has been flushed."""


class Traversal:
    """Reading here stamps nothing."""

    def __init__(self, plan: TraversalPlan, store: StoreService, chunk_numbers: Iterator[int]) -> None:
        """A partition has one primary in each placement version, whose `chunk_numbers` never repeat."""
        self.plan = plan
        self.store = store
        self.table = MarkTable()
        self.outbox = Outbox(store)
        self.inventory = Inventory(store.storage.engine, len(store.placement.partitions))
        self.counts: Counter[str] = Counter()
        self._partitions: dict[int, PartitionState] = {}
        self._is_closed = False
        self._barrier_marks: dict[Mark, None] = {}
        # A load must not queue these chunks, or each would be traced and rewritten twice.
        self._arriving_keys: set[Key] = set()
        self._chunk_numbers = chunk_numbers
        self._checked_version = plan.placement_version
        if plan.purpose is Purpose.GC:
            store.storage.engine.write_observers.append(self.inventory.record_writes)

    @property
    def is_outbox_full(self) -> bool:
        return self.outbox.mark_count >= MAX_UNSENT_MARKS

    def begin_cycle(self, plan: TraversalPlan) -> None:
        self.end_cycle()
        self.plan = plan
        if plan.purpose is Purpose.GC:
            self.store.guard.deletion_barriers.append(self._mark_removed_entries)

    def end_cycle(self) -> None:
        self._barrier_marks = {}
        if self._mark_removed_entries in self.store.guard.deletion_barriers:
            self.store.guard.deletion_barriers.remove(self._mark_removed_entries)

    def close(self) -> None:
        self._is_closed = True
        self.end_cycle()
        if self.plan.purpose is Purpose.GC:
            self.store.storage.engine.write_observers.remove(self.inventory.record_writes)
        self.table.close()
        self.inventory.close()

    def check_plan(self) -> None:
        """Raise if a later cycle has begun, or if marks may have been lost."""
        plan, placement = self.plan, self.store.placement
        check_cycle_epoch(plan, self.store)
        if placement.loss_version != plan.loss_version:
            raise ClusterUnavailableError("a store node's disk was given up during the traversal")
        if not plan.is_durable and placement.version != self._checked_version:
            if any(item.epoch > self._checked_version for item in placement.partitions):
                raise ClusterUnavailableError("a store node failed or joined during the traversal")
            self._checked_version = placement.version

    def check_partition(self, partition: PartitionState) -> None:
        """Raise unless this node has every record and mark of `partition`."""
        self.check_plan()
        index = partition.index
        if not (self._is_current(partition) and self.store.placement.partitions[index].has_all_records):
            raise ClusterUnavailableError(f"partition {index} has failed over or is recovering")

    def get_partition(self, index: int) -> PartitionState:
        """Return the state of partition `index`, which starts empty after each promotion."""
        partition = self._partitions.get(index)
        if partition is None or not self._is_current(partition):
            prefixes = self.store.placement.get_prefixes(index)
            self._clear_partition(index, prefixes)
            promotion_count = self.store.guard.promotion_counts[index]
            partition = self._partitions[index] = PartitionState(index, prefixes, promotion_count)
        return partition

    async def load_partition(self, partition: PartitionState) -> None:
        """Read this generation's chunks, and delete those that no traversal will read."""
        self.check_partition(partition)
        if partition.is_loaded or not self.plan.epoch:
            return
        plan, has_traced_chunks = self.plan, False
        engine, after, obsolete_keys, unpaced_size = self.store.storage.engine, b"", list[Key](), 0
        while rows := engine.scan_records(
            partition.prefixes, after, CHUNKS_PER_LOAD_STEP, [EntryKind.GC_MARKS]
        ):
            after = rows[-1][0]
            for (key, _), entries in zip(rows, decode_records([record for _, record in rows]), strict=True):
                purpose, generation = parse_chunk_key(key)
                if (purpose, generation) == (plan.purpose, plan.generation):
                    has_traced_chunks |= self._load_chunk(partition, key, entries[0].variant)
                elif purpose is plan.purpose and plan.generation < min(generation, plan.epoch):
                    raise OutdatedMarksError(f"generation {generation} has replaced {plan.generation}")
                elif purpose in (plan.purpose, Purpose.FSCK):
                    obsolete_keys.append(key)
            if len(obsolete_keys) >= CHUNKS_PER_DELETION:
                await self.store.delete(obsolete_keys, [])
                obsolete_keys = []
            if (unpaced_size := unpaced_size + sum(len(record) for _, record in rows)) >= BYTES_PER_LOAD_STEP:
                await self.store.storage.pacer.pause()
                unpaced_size = 0
            self.check_partition(partition)
        if obsolete_keys:
            await self.store.delete(obsolete_keys, [])
            self.check_partition(partition)
        if not (partition.scanned_version or has_traced_chunks):
            partition.scanned_version = self.take_record_version(partition)
        partition.is_loaded = True

    async def discard_marks(self, partition: PartitionState) -> None:
        async for rows in iterate_records(self.store.storage, partition.prefixes, [EntryKind.GC_MARKS]):
            self.check_partition(partition)
            identity = (self.plan.purpose, self.plan.generation)
            if keys := [key for key, _ in rows if parse_chunk_key(key) == identity]:
                await self.store.delete(keys, [])

    def record_scan(self, partition: PartitionState, version: bytes) -> None:
        """The marks of all records below `version` are in the outbox."""
        key, partition.scanned_version = make_chunk_key(self.plan, partition.prefixes), version
        partition.updates[key] = MarkChunk([], is_traced=True, scanned_version=version)

    def take_record_version(self, partition: PartitionState) -> bytes:
        """Return a version below those of the partition's later writes, by rewriting one of its records."""
        if not (self.plan.purpose is Purpose.GC and self.plan.is_durable):
            return b""
        key = make_chunk_key(self.plan, partition.prefixes)
        chunk = MarkChunk([], is_traced=True, scanned_version=partition.saved_version)
        self.store.trim_entries({key: [wrap_chunk(encode_chunk(chunk))]})
        return get_version(self.store.storage.engine.get_records([key])[0] or b"")

    async def receive_chunks(self, chunks: Sequence[tuple[int, bytes]], retry_epoch: int = 0) -> None:
        """Queue `chunks` once every replica has them."""
        self.check_plan()
        partitions = [self.get_partition(index) for index, _ in chunks]
        keys = [self._create_chunk_key(partition) for partition in partitions]
        if self.plan.is_durable:
            self._arriving_keys.update(keys)
            try:
                items = [(key, wrap_chunk(chunk)) for key, (_, chunk) in zip(keys, chunks, strict=True)]
                await self.store.publish(items, NO_SESSION_EPOCH)
            finally:
                self._arriving_keys.difference_update(keys)
            if self._is_closed or not all(map(self._is_current, partitions)):
                raise ClusterUnavailableError("the traversal or the epoch of a partition has ended")
        for key, (index, chunk) in zip(keys, chunks, strict=True):
            self.table.enqueue_chunk(index, key, chunk, retry_epoch)

    async def send_marks(self, value: MarkValue, new_marks: Iterable[Mark]) -> None:
        remaining = iter(new_marks)
        while batch := list(itertools.islice(remaining, 4 * MARKS_PER_CHUNK)):
            self.outbox.add_marks(value, batch)
            if len(batch) == 4 * MARKS_PER_CHUNK or self.is_outbox_full:
                await self.pause()

    def release_barrier_marks(self) -> None:
        """Only a sweep of entries calls this. A trace that did would never end while clients are busy."""
        self.outbox.add_marks(self.plan.cutoff, list(self._barrier_marks))
        self._barrier_marks = {}

    async def pause(self) -> None:
        """Leave the event loop to requests, and keep the outbox within MAX_UNSENT_MARKS."""
        if self.is_outbox_full:
            await self._flush_outbox()
        await self.store.storage.pacer.pause()

    async def commit(self) -> None:
        """Make this node's marks durable, and then the record of the work that produced them."""
        await self._flush_outbox()
        for partition in [item for item in self._partitions.values() if not self._is_current(item)]:
            self._clear_partition(partition.index, partition.prefixes)
        partitions = [item for item in self._partitions.values() if not item.pending]
        retry_epoch, chunks = self.plan.epoch + 1, []
        for partition in partitions:
            for groups in split_groups(partition.deferred):
                chunks.append((partition.index, encode_chunk(MarkChunk(groups, retry_epoch=retry_epoch))))
        if chunks:
            await self.receive_chunks(chunks, retry_epoch)
        for partition in partitions:
            partition.deferred.clear()
        if self.plan.is_durable and (partitions := [item for item in partitions if item.updates]):
            # A traced chunk omits the marks that an earlier one has, which must therefore be committed.
            await self.store.delete([], [])
            for partition in partitions:
                self.check_partition(partition)
            await self._write_updates(
                {key: item for part in partitions for key, item in part.updates.items()}
            )
        for partition in partitions:
            partition.updates.clear()
            partition.saved_version = partition.scanned_version

    def list_deferred_marks(self, partition: PartitionState, tags: Sequence[bytes]) -> list[Mark]:
        """Return the marks with `tags` whose subjects this traversal found absent before its last commit."""
        chunks = map(decode_chunk, self.table.iterate_later_chunks(partition.index, self.plan.epoch))
        groups = itertools.chain.from_iterable(chunk.groups for chunk in chunks)
        return sorted({mark for _, group in groups for mark in group if mark[:1] in tags})

    def _is_current(self, partition: PartitionState) -> bool:
        promotion_count = self.store.guard.promotion_counts[partition.index]
        return partition.promotion_count == promotion_count and self.store.is_primary(
            make_chunk_key(self.plan, partition.prefixes)
        )

    def _clear_partition(self, index: int, prefixes: range) -> None:
        if self._partitions.pop(index, None):
            self.table.clear_partition(index, prefixes)
            self.inventory.clear_partition(index)

    def _create_chunk_key(self, partition: PartitionState) -> Key:
        suffix = self.store.placement.version.to_bytes(8) + next(self._chunk_numbers).to_bytes(8)
        return make_chunk_key(self.plan, partition.prefixes, suffix)

    def _load_chunk(self, partition: PartitionState, key: Key, encoded_chunk: bytes) -> bool:
        """Return whether the chunk is traced."""
        chunk = decode_chunk(encoded_chunk)
        if chunk.scanned_version:
            partition.scanned_version = partition.saved_version = chunk.scanned_version
        elif chunk.is_traced:
            self.table.raise_marks(chunk.groups)
        elif key not in self._arriving_keys:
            self.table.enqueue_chunk(partition.index, key, encoded_chunk, chunk.retry_epoch)
        return chunk.is_traced

    async def _flush_outbox(self) -> None:
        self.check_plan()
        if await self.outbox.flush(self.plan):
            self.counts[SENT_MARKS] += 1

    async def _write_updates(self, updates: Mapping[Key, MarkChunk | None]) -> None:
        written = {key: [wrap_chunk(encode_chunk(chunk))] for key, chunk in updates.items() if chunk}
        self.store.trim_entries(written)
        await self.store.delete([key for key in updates if key not in written], [])
        await self.store.lookup(list(written), NO_SESSION_EPOCH)  # The replicator then forgets these writes.

    def _mark_removed_entries(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._barrier_marks.update(dict.fromkeys(marks.make_reference_marks(entry, marks.OPTIONAL_BLOB)))
