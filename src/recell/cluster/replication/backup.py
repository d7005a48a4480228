"""What a store node does for the primaries of other nodes: apply their writes and answer their reads."""

import asyncio
import collections
import dataclasses
import itertools
import sys
from collections.abc import Mapping
from typing import TypeVar

from recell.cluster.gc.use_times import TIME_RESOLUTION
from recell.cluster.placement import NodeId, ObjectName
from recell.cluster.replication import messages
from recell.cluster.replication.disk_marks import DiskMarks
from recell.cluster.replication.messages import ReadRequest, ScanRequest, StreamKind, WriteBatch, WriteReceipt
from recell.cluster.replication.recent_writes import RecentWrites
from recell.cluster.replication.records import Record, get_version
from recell.cluster.replication.replica_io import apply_blobs, apply_records, sync_contents, verify_blobs
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.store_messages import BLOB_BATCH_BYTES
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import AsyncStorage

T = TypeVar("T")


@dataclasses.dataclass
class _StreamState:
    stream_id: int = 0
    applied_sequence: int = 0
    lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)


def scan_versions(engine: StorageEngine, prefixes: range, request: ScanRequest) -> dict[ObjectName, bytes]:
    if request.kind == StreamKind.BLOBS:
        locations = engine.scan_locations(prefixes, request.after, request.limit).items()
        versions = {digest: (item.use_time // TIME_RESOLUTION).to_bytes(3) for digest, item in locations}
        if corrupt_digests := engine.scan_corrupt_digests(prefixes, request.after, request.limit):
            # No other node has this version, so the backfill reconciles the blob.
            versions |= dict.fromkeys(corrupt_digests, engine.disk_id.encode())
            return dict(sorted(versions.items())[: request.limit])
        return versions
    return {
        key: get_version(record)
        for key, record in engine.scan_records(prefixes, request.after, request.limit)
    }


def list_written_names(
    engine: StorageEngine, recent_writes: RecentWrites, prefixes: range, request: ScanRequest
) -> bytes | None:
    """Answer LIST_WRITES. Dropping a corrupt blob counts as a write."""
    names = recent_writes.list_names(request.partition_index, request.kind)
    if names is not None and request.kind == StreamKind.BLOBS:
        names += b"".join(engine.scan_corrupt_digests(prefixes, limit=sys.maxsize))
    return names


class Backup:
    def __init__(
        self, tracker: PlacementTracker, storage: AsyncStorage, marks: DiskMarks, recent_writes: RecentWrites
    ) -> None:
        self._recent_writes = recent_writes
        self._marks = marks
        self._tracker = tracker
        self._storage = storage
        self._engine = storage.engine
        self._streams: dict[tuple[NodeId, StreamKind], _StreamState] = collections.defaultdict(_StreamState)

    def register(self, server: HandlerTable) -> None:
        server.register(messages.WRITE, self._receive_batch, messages.PEER_ROLES)
        server.register(messages.READ_RECORDS, self._read_records, messages.PEER_ROLES)
        server.register(messages.FIND_MISSING, self._find_missing, messages.PEER_ROLES)
        server.register(messages.READ_USE_TIMES, self._read_use_times, messages.PEER_ROLES)
        server.register(messages.FIND_CORRUPT, self._find_corrupt, messages.PEER_ROLES)
        server.register(messages.READ_BLOBS, self._read_blobs, messages.PEER_ROLES)
        server.register(
            messages.READ_RETAINED_BLOBS,
            lambda digests, _: self._storage.read_blobs(digests, BLOB_BATCH_BYTES),
            messages.PEER_ROLES,
        )
        server.register(messages.SCAN, self._scan_partition, messages.PEER_ROLES)
        server.register(messages.LIST_WRITES, self._list_writes, messages.PEER_ROLES)
        server.register(
            messages.TRIM_WRITES,
            lambda request, _: self._recent_writes.trim_names(*request),
            messages.PEER_ROLES,
        )

    async def _receive_batch(self, batch: WriteBatch, peer: Connection) -> WriteReceipt:
        is_synced = True
        if batch.stamped_names:
            self._tracker.guard.add_stamps(batch.stamped_names, batch.gc_epoch)
        if batch.disk_marks:
            self._marks.record_marks(batch.sender, batch.disk_marks)
        has_writes = bool(batch.records or batch.blobs)
        if batch.kind in (StreamKind.RECORDS, StreamKind.BLOBS):
            await self._apply_batch(batch)
            if batch.disk_marks and has_writes:
                self._marks.log_marks()
            is_synced = await sync_contents(self._storage)
        if batch.disk_marks and not has_writes:
            await self._marks.save_marks()
        await self._storage.prefetch_rows(batch.missed_keys)
        await self._require_membership(batch.version)
        found_keys = list(itertools.compress(batch.missed_keys, self._engine.get_records(batch.missed_keys)))
        return WriteReceipt(
            self._tracker.placement.version,
            self._engine.measure_space(),
            found_keys,
            self._marks.get_own_mark(),
            is_synced,
        )

    async def _apply_batch(self, batch: WriteBatch) -> None:
        """Apply `batch` exactly once, after its predecessors, so that a delayed copy undoes nothing."""
        stream = self._streams[batch.sender, batch.kind]
        if batch.blobs:
            verification = asyncio.create_task(
                verify_blobs(self._storage, [*filter(None, batch.blobs.values())])
            )
        async with stream.lock:
            if batch.blobs:
                await verification
            await self._storage.prefetch_rows([*batch.blobs, *batch.used_digests, *batch.use_times])
            await self._require_membership(batch.version)
            if batch.stream_id > stream.stream_id:
                stream.stream_id, stream.applied_sequence = batch.stream_id, 0
            if batch.stream_id < stream.stream_id or batch.sequence > stream.applied_sequence + 1:
                raise ClusterUnavailableError(
                    f"batch {batch.stream_id}.{batch.sequence} from {batch.sender} does not follow "
                    f"batch {stream.stream_id}.{stream.applied_sequence}"
                )
            if batch.sequence > stream.applied_sequence:
                stream.applied_sequence = batch.sequence
                records = self._select_unfenced(batch.records, batch.version)
                blobs = self._select_unfenced(batch.blobs, batch.version)
                self._recent_writes.add_names(
                    batch.kind, records or blobs, (batch.version, batch.write_number)
                )
                if records:
                    apply_records(self._engine, records)
                if blobs:
                    apply_blobs(self._engine, blobs)
                self._engine.touch_blobs(batch.used_digests)
                if batch.use_times:
                    self._engine.raise_use_times(batch.use_times)

    def _select_unfenced(self, changes: Mapping[ObjectName, T], version: int) -> Mapping[ObjectName, T]:
        """Return the `changes` whose partitions are still in the epoch that they had at `version`."""
        placement = self._tracker.placement
        if version == placement.version:
            return changes
        return {
            name: changes[name]
            for name, index in zip(changes, placement.get_indexes(changes), strict=True)
            if placement.partitions[index].epoch <= version
        }

    async def _require_membership(self, version: int) -> None:
        await self._tracker.require_version(version)
        self._tracker.check_holder((), version)

    async def _fence_partitions(self, request: ReadRequest) -> None:
        await self._tracker.require_version(request.version)
        self._tracker.check_holder(set(self._tracker.placement.get_indexes(request.names)), request.version)

    async def _read_records(self, request: ReadRequest, peer: Connection) -> list[Record | None]:
        await self._storage.prefetch_rows(request.names)
        await self._fence_partitions(request)
        return self._engine.get_records(request.names)

    async def _find_missing(self, request: ReadRequest, peer: Connection) -> list[Digest]:
        await self._storage.prefetch_rows(request.names)
        await self._fence_partitions(request)
        return self._engine.find_missing(request.names)

    async def _read_use_times(self, request: ReadRequest, peer: Connection) -> dict[Digest, int]:
        await self._storage.prefetch_rows(request.names)
        await self._fence_partitions(request)
        return self._engine.get_use_times(request.names)

    async def _find_corrupt(self, request: ReadRequest, peer: Connection) -> list[Digest]:
        await self._fence_partitions(request)
        return sorted(self._engine.corrupt_digests.intersection(request.names))

    async def _read_blobs(self, request: ReadRequest, peer: Connection) -> list[Blob | None]:
        await self._fence_partitions(request)
        blobs = await self._storage.read_blobs(request.names, BLOB_BATCH_BYTES)
        await self._fence_partitions(request)  # The partition may have been released during the read.
        return blobs

    async def _fence_scan(self, request: ScanRequest) -> range:
        """Return the prefixes of the partition of `request`."""
        await self._tracker.require_version(request.version)
        self._tracker.check_holder([request.partition_index], request.version)
        return self._tracker.placement.get_prefixes(request.partition_index)

    async def _scan_partition(self, request: ScanRequest, peer: Connection) -> dict[ObjectName, bytes]:
        prefixes = await self._fence_scan(request)
        versions = await self._storage.read_index(lambda: scan_versions(self._engine, prefixes, request))
        await self._fence_scan(request)  # The partition may have been released while the disk was read.
        return versions

    async def _list_writes(self, request: ScanRequest, peer: Connection) -> bytes | None:
        return list_written_names(self._engine, self._recent_writes, await self._fence_scan(request), request)
