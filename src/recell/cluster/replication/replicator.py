"""Applies a primary's writes locally, streams them to the backups, and tells when they are committed."""

import collections
import contextlib
import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import TypeVar, cast

from recell.cluster.placement import NodeId, ObjectName
from recell.cluster.replication.disk_marks import DiskMarks
from recell.cluster.replication.messages import WRITE, StreamKind, WriteBatch, WriteReceipt
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.recent_writes import RecentWrites, WritePosition
from recell.cluster.replication.records import VERSION, Record, replace_version
from recell.cluster.replication.replica_io import apply_blobs, apply_records, sync_contents
from recell.cluster.replication.stream import PendingBatch, WriteStream
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.store_messages import measure_blob
from recell.formats.blob import Blob
from recell.formats.digest import DIGEST_SIZE, Digest
from recell.formats.entry import KEY_SIZE, Key
from recell.formats.errors import RecellError, StorageFullError
from recell.formats.pack import SealedBlob
from recell.storage.engine import DiskSpace
from recell.storage.node_storage import AsyncStorage

# A batch up to this size waits for the primary's fsync and carries its disk mark, which saves a call and an
# fsync. A larger one is written to both disks at once (journal/commit-latency.md).
MAX_MARKED_BATCH_BYTES = 1 << 20

T = TypeVar("T")


class Replicator:
    """Callers check that this node is the primary, in the same synchronous step as each write."""

    def __init__(
        self,
        tracker: PlacementTracker,
        storage: AsyncStorage,
        peers: Peers,
        marks: DiskMarks,
        recent_writes: RecentWrites,
    ) -> None:
        self.last_write_numbers: dict[tuple[NodeId, ...], int] = {}
        """The number of the last write to each tuple of backups."""
        self._recent_writes = recent_writes
        self._marks = marks
        self._tracker = tracker
        self._storage = storage
        self._peers = peers
        self._streams: dict[tuple[NodeId, StreamKind], WriteStream] = {}
        self._backup_spaces: dict[NodeId, DiskSpace] = {}
        self._full_backups: set[NodeId] = set()
        self._placement_version = 0
        self._write_number = 0
        # The number of the last write of each name that may not be committed yet.
        self._uncommitted: dict[ObjectName, int] = {}
        tracker.callbacks.append(self._apply_placement)

    def close(self) -> None:
        for stream in self._streams.values():
            stream.close()

    @property
    def next_position(self) -> WritePosition:
        return self._tracker.placement.version, self._write_number + 1

    def create_version(self) -> bytes:
        """Return a record version above all that this node's partitions have ever had."""
        return VERSION.pack(*self.next_position)

    def write_records(self, records: Mapping[Key, Record | None]) -> None:
        apply_records(self._storage.engine, records)
        for backups, changes in self._register_writes(StreamKind.RECORDS, records).items():
            byte_count = KEY_SIZE * len(changes) + sum(map(len, filter(None, changes.values())))
            for node_id in backups:
                pending = self._open_batch(node_id, StreamKind.RECORDS)
                pending.batch.records.update(changes)
                pending.batch.write_number = self._write_number
                pending.byte_count += byte_count

    def write_blobs(self, blobs: Mapping[Digest, Blob | None]) -> None:
        apply_blobs(self._storage.engine, blobs)
        for backups, changes in self._register_writes(StreamKind.BLOBS, blobs).items():
            byte_count = DIGEST_SIZE * len(changes) + sum(map(measure_blob, filter(None, changes.values())))
            for node_id in backups:
                pending = self._open_batch(node_id, StreamKind.BLOBS)
                pending.batch.blobs.update(cast("Mapping[Digest, SealedBlob | None]", changes))
                pending.batch.write_number = self._write_number
                pending.byte_count += byte_count

    def write_use_times(self, kind: StreamKind, names: Sequence[ObjectName]) -> None:
        """Set the last-use time of `names`. They stay committed, so a full disk does not block reads."""
        engine, placement = self._storage.engine, self._tracker.placement
        if kind == StreamKind.BLOBS:
            engine.touch_blobs(names)
            missed_digests = []  # By a holder that is down, which gets their times when it returns.
            for digest, index in zip(names, placement.get_indexes(names), strict=True):
                if placement.partitions[index].has_absent_holder:
                    missed_digests.append(digest)
                for node_id in placement.partitions[index].backups:
                    pending = self._open_batch(node_id, kind)
                    pending.batch.used_digests.append(digest)
                    pending.byte_count += DIGEST_SIZE
            self._recent_writes.add_names(kind, missed_digests, (placement.version, self._write_number))
            return
        committed = set(names).difference(self._uncommitted)
        # With a new version, a replica that is down receives the record, and so the time, when it returns.
        version, rows = self.create_version(), zip(names, engine.get_records(names), strict=True)
        self.write_records({key: replace_version(record, version) for key, record in rows if record})
        for key in committed:
            self._uncommitted.pop(key, None)

    def raise_use_times(self, use_times: Mapping[Digest, int]) -> None:
        """Give each blob at least its time in `use_times`, on every replica."""
        self._storage.engine.raise_use_times(use_times)
        placement = self._tracker.placement
        for digest, index in zip(use_times, placement.get_indexes(use_times), strict=True):
            for node_id in placement.partitions[index].backups:
                pending = self._open_batch(node_id, StreamKind.BLOBS)
                pending.batch.use_times[digest] = use_times[digest]
                pending.byte_count += DIGEST_SIZE

    def delete_source_blobs(self, digests: Sequence[Digest]) -> None:
        """Have former replicas delete `digests` too, so that the backfill does not copy them back."""
        placement = self._tracker.placement
        for digest, index in zip(digests, placement.get_indexes(digests), strict=True):
            for node_id in placement.partitions[index].sources:
                pending = self._open_batch(node_id, StreamKind.BLOBS)
                pending.batch.blobs[digest] = None
                pending.byte_count += DIGEST_SIZE

    async def sync_sources(self, indexes: Collection[int]) -> None:
        """Return once the former replicas of the partitions at `indexes` have applied all deletions."""
        partitions = self._tracker.placement.partitions
        sources = sorted({node_id for index in indexes for node_id in partitions[index].sources})
        self._tracker.check_primary(indexes, self._tracker.placement.version)
        for pending in [self._open_batch(node_id, StreamKind.BLOBS) for node_id in sources]:
            await pending.wait_for_receipt()

    def mark_uncommitted(self, names: Iterable[ObjectName]) -> None:
        self._write_number += 1
        self._uncommitted.update(dict.fromkeys(names, self._write_number))

    def is_committed(self, names: Iterable[ObjectName]) -> bool:
        """Return whether every replica has fsynced all writes of `names` by this primary."""
        return not self._uncommitted or self._uncommitted.keys().isdisjoint(names)

    async def sync_replicas(self, kind: StreamKind, indexes: Collection[int]) -> None:
        """The first round of `commit` alone, which bounds the data in flight and commits nothing."""
        version, batches = self._tracker.placement.version, self._open_batches(kind, indexes)
        await self._storage.sync()
        await self._verify_receipts(batches, indexes, version)

    async def commit(
        self,
        kind: StreamKind,
        indexes: Collection[int],
        names: Iterable[ObjectName] = (),
        *,
        needs_versions: bool = True,
        stamped_names: Sequence[ObjectName] = (),
    ) -> None:
        """Return once every replica of the partitions at `indexes` has fsynced all earlier writes of `kind`.

        Raises NotPrimaryError if the epoch of a partition has ended. Otherwise `names` count as committed.
        Unless it `needs_versions`, it succeeds on a full disk that already holds every entry and blob.
        The backups also receive the GC stamps of `stamped_names`.
        """
        version, write_number = self._tracker.placement.version, self._write_number
        batches = self._open_batches(kind, indexes, stamped_names)
        for pending in batches:
            pending.commit_position = self._storage.engine.write_position
        await (self._storage.sync() if needs_versions else sync_contents(self._storage))
        await self._verify_receipts(batches, indexes, version, needs_versions)
        if batches:
            # The second round saves the disk marks, except where a backup has saved them with the writes.
            mark_batches = [
                self._open_batch(node_id, StreamKind.DISK_MARKS)
                for node_id, pending in zip(self._list_backups(indexes), batches, strict=True)
                if not pending.has_saved_marks
            ]
            await self._marks.save_marks()
            await self._verify_receipts(mark_batches, indexes, version)
        uncommitted = self._uncommitted
        for name in names:
            if uncommitted.get(name, write_number + 1) <= write_number:
                del uncommitted[name]

    async def verify_epochs(self, indexes: Collection[int], stamped_names: Sequence[ObjectName] = ()) -> None:
        """Raise NotPrimaryError if another primary may have served one of the partitions before this call."""
        batches = self._open_batches(StreamKind.EPOCH_CHECKS, indexes, stamped_names)
        await self._verify_receipts(batches, indexes, self._tracker.placement.version)

    def attach_missed_keys(self, keys: Sequence[Key]) -> list[PendingBatch]:
        """Have the next epoch checks ask the backups of `keys` whether they hold them."""
        placement = self._tracker.placement
        keys_by_node = collections.defaultdict(list)
        for key, index in zip(keys, placement.get_indexes(keys), strict=True):
            for node_id in placement.partitions[index].backups:
                keys_by_node[node_id].append(key)
        batches = [self._open_batch(node_id, StreamKind.EPOCH_CHECKS) for node_id in keys_by_node]
        for pending, node_keys in zip(batches, keys_by_node.values(), strict=True):
            pending.batch.missed_keys += node_keys
            pending.byte_count += KEY_SIZE * len(node_keys)
        return batches

    def check_free_space(self, indexes: Collection[int], reserve_fraction: float = 1.0) -> None:
        """Call `check_node_space` for each replica of the partitions at `indexes`."""
        for node_id in (self._tracker.node_id, *(self._list_backups(indexes) if self._full_backups else ())):
            self.check_node_space(node_id, reserve_fraction)

    def check_node_space(self, node_id: NodeId, reserve_fraction: float) -> None:
        """Raise StorageFullError if the node had less than that part of its reserve when it last answered."""
        if space := self.get_space(node_id):
            space.require_reserve(reserve_fraction, node_id)

    def get_space(self, node_id: NodeId) -> DiskSpace | None:
        """Return the space of this node, or of a backup when it last answered."""
        is_local = node_id == self._tracker.node_id
        return self._storage.engine.measure_space() if is_local else self._backup_spaces.get(node_id)

    async def recheck_full_backups(self, indexes: Collection[int]) -> None:
        if self._full_backups and not self._full_backups.isdisjoint(self._list_backups(indexes)):
            await self.verify_epochs(indexes)

    def _register_writes(
        self, kind: StreamKind, changes: Mapping[ObjectName, T]
    ) -> Mapping[tuple[NodeId, ...], Mapping[ObjectName, T]]:
        """Log `changes`, mark them as uncommitted, and return them grouped by their backups."""
        self.mark_uncommitted(changes)
        placement = self._tracker.placement
        indexes = placement.get_indexes(changes)
        groups: dict[tuple[NodeId, ...], dict[ObjectName, T]] = collections.defaultdict(dict)
        groups_by_index = {index: groups[placement.partitions[index].backups] for index in set(indexes)}
        for index, (name, value) in zip(indexes, changes.items(), strict=True):
            groups_by_index[index][name] = value
        for backups, group in groups.items():
            self._recent_writes.add_names(kind, group, (placement.version, self._write_number))
            self.last_write_numbers[backups] = self._write_number
        return groups

    def _list_backups(self, indexes: Iterable[int]) -> list[NodeId]:
        partitions = self._tracker.placement.partitions
        return sorted({node_id for index in indexes for node_id in partitions[index].backups})

    def _open_batches(
        self, kind: StreamKind, indexes: Collection[int], stamped_names: Sequence[ObjectName] = ()
    ) -> list[PendingBatch]:
        placement, gc_epoch = self._tracker.placement, self._tracker.guard.state.epoch
        self._tracker.check_primary(indexes, placement.version)
        batches = {node_id: self._open_batch(node_id, kind) for node_id in self._list_backups(indexes)}
        for name, index in zip(stamped_names, placement.get_indexes(stamped_names), strict=True):
            for node_id in placement.partitions[index].replicas[1:]:
                pending = batches[node_id]
                pending.batch.stamped_names.append(name)
                pending.batch.gc_epoch = gc_epoch
                pending.byte_count += len(name)
        return list(batches.values())

    def _open_batch(self, node_id: NodeId, kind: StreamKind) -> PendingBatch:
        version = self._tracker.placement.version
        stream = self._streams.get((node_id, kind))
        if stream is None:
            send_batch = functools.partial(self._send_batch, node_id)
            stream = self._streams[node_id, kind] = WriteStream(
                self._tracker.node_id, kind, version, send_batch, self._attach_marks
            )
        return stream.open_batch(version)

    async def _attach_marks(self, pending: PendingBatch) -> None:
        """Several backups also need each other's marks, which only a second round can bring them."""
        is_small = pending.byte_count <= MAX_MARKED_BATCH_BYTES
        if pending.commit_position is not None and is_small and self._tracker.placement.replica_count == 2:
            with contextlib.suppress(RecellError):
                # Batches are prepared in series, so waiting for later writes would cost each another fsync.
                await self._storage.sync(pending.commit_position)
                pending.batch.disk_marks = self._marks.list_outgoing_marks()

    async def _send_batch(self, node_id: NodeId, batch: WriteBatch) -> WriteReceipt:
        if batch.kind == StreamKind.DISK_MARKS:
            batch.disk_marks = self._marks.list_outgoing_marks()
        receipt = await self._peers.call(node_id, WRITE, batch, is_bulk=batch.kind == StreamKind.BLOBS)
        if batch.kind in (StreamKind.RECORDS, StreamKind.BLOBS):
            self._marks.record_marks(node_id, {node_id: receipt.disk_mark})
        self._backup_spaces[node_id] = receipt.space
        if receipt.space.free_bytes < receipt.space.reserved_bytes:
            self._full_backups.add(node_id)
        else:
            self._full_backups.discard(node_id)
        return receipt

    async def _verify_receipts(
        self, batches: list[PendingBatch], indexes: Collection[int], version: int, needs_versions: bool = True
    ) -> None:
        # A backup skips the writes of ended epochs. Adopting its placement shows which epochs those are.
        for pending in batches:
            receipt = await pending.wait_for_receipt()
            if needs_versions and not receipt.is_synced:
                raise StorageFullError(
                    f"A store node's disk is full, on a partner of {self._tracker.node_id}"
                )
            await self._tracker.require_version(receipt.version)
        self._tracker.check_primary(indexes, version)

    def _apply_placement(self) -> None:
        """Close the streams that carry only writes of ended epochs."""
        placement, primary_indexes = self._tracker.placement, self._tracker.primary_indexes
        continuing = {
            index for index in primary_indexes if placement.partitions[index].epoch <= self._placement_version
        }
        peers = {node_id for index in continuing for node_id in placement.partitions[index].peers}
        for stream_key in [stream_key for stream_key in self._streams if stream_key[0] not in peers]:
            self._streams.pop(stream_key).close()
        # A new epoch starts in recovery, which commits every name before it is revealed.
        indexes = placement.get_indexes(self._uncommitted)
        self._uncommitted = dict(
            item
            for index, item in zip(indexes, self._uncommitted.items(), strict=True)
            if index in continuing
        )
        self._placement_version = placement.version
