"""Copies the newest state of individual records and blobs from a partition's holders to its replicas.

For a record this is one round of Paxos in which the partition's epoch is the ballot: read a node of every
earlier replica set, then write the highest version to all current replicas.
"""

import contextlib
import dataclasses
import functools
from collections.abc import Sequence

from recell.cluster.concurrency import run_concurrently
from recell.cluster.gc.use_times import TIME_RESOLUTION
from recell.cluster.placement import Member, NodeId, ObjectName, Partition
from recell.cluster.replication import messages
from recell.cluster.replication.copy_space import CopySpace
from recell.cluster.replication.messages import ReadRequest, StreamKind
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.records import Record, is_written_since, replace_version
from recell.cluster.replication.replica_io import verify_blobs
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.store_messages import BLOB_BATCH_BYTES
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.entry import Key
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.storage.engine import REPAIR_RESERVE_FRACTION
from recell.storage.node_storage import AsyncStorage

# A read of an evicted node is repeated after this many seconds, unless the node has become unreachable.
EVICTED_READ_TIMEOUT = 10.0


class BlobUnreachableError(ClusterUnavailableError):
    """Every live copy of a blob is corrupt, and a holder that is down may have an intact one."""


@dataclasses.dataclass
class _Group:
    """Names whose partitions have the same epoch, peers and holders under placement `version`."""

    version: int
    partition: Partition
    indexes: set[int] = dataclasses.field(default_factory=set)
    names: list[ObjectName] = dataclasses.field(default_factory=list)


class Reconciler:
    """Reconciling leaves the primary with the newest state. The caller commits before it reveals that."""

    def __init__(
        self, tracker: PlacementTracker, storage: AsyncStorage, peers: Peers, replicator: Replicator
    ) -> None:
        self.copied_record_count = 0
        self.copied_blob_count = 0
        self._tracker = tracker
        self._storage = storage
        self._engine = storage.engine
        self._peers = peers
        self._replicator = replicator
        self._space = CopySpace(tracker, replicator)

    async def reconcile_records(self, keys: Sequence[Key], *, will_reveal: bool) -> None:
        """`will_reveal` says that a client will see the records before the recovery has finished."""
        await self._storage.prefetch_rows(keys)
        await run_concurrently(
            self._reconcile_record_group(group, will_reveal) for group in self._group_names(keys)
        )

    async def restore_records(self, keys: Sequence[Key]) -> None:
        """Copy the records that a backup has and this node's disk has lost, in clean partitions."""
        guard = self._tracker.guard
        gc_state = guard.state
        guard.stamp(keys, gc_state.epoch)  # No deletion begins from now on, and the commit ends earlier ones.
        for group in self._group_names(keys):
            await self._replicator.commit(StreamKind.RECORDS, group.indexes)
            request = ReadRequest(group.version, group.names)
            for node_id in group.partition.backups if group.partition.has_all_records else ():
                copies = await self._peers.call(node_id, messages.READ_RECORDS, request)
                self._tracker.check_primary(group.indexes, group.version)
                if guard.state != gc_state:
                    raise ClusterUnavailableError("a GC cycle began while a record was being restored")
                rows = zip(group.names, copies, self._engine.get_records(group.names), strict=True)
                self._replicator.write_records({key: copy for key, copy, local in rows if copy and not local})

    async def reconcile_blobs(self, digests: Sequence[Digest], *, is_backfill: bool = False) -> list[Digest]:
        """Copy each blob that any holder has intact to the replicas that lack it. Return the other digests.

        Afterwards, raises BlobUnreachableError if only a holder that is down can have one of them.
        """
        await self._storage.prefetch_rows(digests)
        groups = self._group_names(digests)
        absent = await run_concurrently(self._reconcile_blob_group(group, is_backfill) for group in groups)
        for group, absent_digests in zip(groups, absent, strict=True):
            await self._confirm_absence(group, absent_digests)
        return [digest for absent_digests in absent for digest in absent_digests]

    async def reconcile_use_times(self, digests: Sequence[Digest]) -> None:
        """Give all replicas of each blob the latest of their use times, since GC asks only the primary."""
        await self._storage.prefetch_rows(digests)
        for group in self._group_names(digests):
            responses = await self._read_backup_use_times(group)
            copies = [self._engine.get_use_times(group.names), *responses]
            times = {name: [copy[name] for copy in copies if name in copy] for name in group.names}
            latest_times = {
                name: max(items)
                for name, items in times.items()
                if items and max(items) - min(items) > TIME_RESOLUTION
            }
            if latest_times:
                self._replicator.raise_use_times(latest_times)

    async def fetch_missed_use_times(self, digests: Sequence[Digest]) -> list[dict[Digest, int]]:
        """Return each backup's use times in the partitions whose uses this node may have missed."""
        return [
            use_times
            for group in self._group_names(digests)
            if not group.indexes <= self._tracker.complete_indexes
            for use_times in await self._read_backup_use_times(group)
        ]

    async def fetch_blobs(
        self, digests: Sequence[Digest], *, reads_evicted: bool
    ) -> dict[Digest, Blob | None]:
        """Read blobs from the peers without storing them. None means that no holder has an intact copy.

        The result includes the first digest, and omits others to bound its size. With `reads_evicted`, a
        blob may come from an evicted node, which has missed the deletions of GC.
        """
        results = await run_concurrently(
            self._fetch_blob_group(group, reads_evicted) for group in self._group_names(digests)
        )
        return {digest: blob for blobs in results for digest, blob in blobs.items()}

    async def rewrite_blob(self, digest: Digest) -> None:
        """Replace this node's unreadable copy by another holder's, if one answers."""
        placement = self._tracker.placement
        partition = placement.partitions[placement.get_indexes([digest])[0]]
        for node_id in (*partition.replicas, *partition.sources):
            if node_id != self._tracker.node_id:
                with contextlib.suppress(RecellError):
                    if blob := (await self._read_blobs(node_id, placement.version, [digest]))[0]:
                        self._replicator.check_node_space(self._tracker.node_id, REPAIR_RESERVE_FRACTION)
                        self._engine.move_blobs([blob])
                        return

    async def _read_backup_use_times(self, group: _Group) -> list[dict[Digest, int]]:
        request = ReadRequest(group.version, group.names)
        responses = await run_concurrently(
            self._peers.call(node_id, messages.READ_USE_TIMES, request) for node_id in group.partition.backups
        )
        self._tracker.check_primary(group.indexes, group.version)
        return responses

    async def _fetch_blob_group(self, group: _Group, reads_evicted: bool) -> dict[Digest, Blob | None]:
        found: dict[Digest, Blob | None] = {}
        missing = group.names
        readers = [functools.partial(self._read_blobs, node, group.version) for node in group.partition.peers]
        if reads_evicted:
            members = self._peers.list_evicted_partners(group.partition)
            readers += [functools.partial(self._read_evicted_node, member) for member in members]
        for read_blobs in readers:
            if missing:
                blobs = await read_blobs(missing)
                found.update((blob.digest, blob) for blob in blobs if blob)
                missing = [digest for digest in missing[: len(blobs)] if digest not in found]
        await self._confirm_absence(group, missing)
        return found | dict.fromkeys(missing)

    async def _read_evicted_node(self, member: Member, digests: list[Digest]) -> list[Blob | None]:
        blobs = await self._peers.connections.call(
            member.address, messages.READ_RETAINED_BLOBS, digests, EVICTED_READ_TIMEOUT
        )
        await verify_blobs(self._storage, [*filter(None, blobs)])
        return blobs

    async def _confirm_absence(self, group: _Group, digests: list[Digest]) -> None:
        """The live holders had every committed blob, so `digests` are absent unless one dropped its copy."""
        if digests and group.partition.has_absent_holder:
            request = ReadRequest(group.version, digests)
            responses = await run_concurrently(
                self._peers.call(node_id, messages.FIND_CORRUPT, request) for node_id in group.partition.peers
            )
            self._tracker.check_primary(group.indexes, group.version)
            if any(responses) or not self._engine.corrupt_digests.isdisjoint(digests):
                absent_ids = group.partition.holders.keys() - {self._tracker.node_id, *group.partition.peers}
                raise BlobUnreachableError(
                    f"a blob is corrupt, and its other copy is on {', '.join(sorted(absent_ids))}, which is "
                    "down; start that node, or remove it to give up its data"
                )

    def _group_names(self, names: Sequence[ObjectName]) -> list[_Group]:
        placement = self._tracker.placement
        names = list(dict.fromkeys(names))
        indexes = placement.get_indexes(names)
        self._tracker.check_primary(indexes, placement.version)
        groups: dict[object, _Group] = {}
        groups_by_index = {}
        for index in set(indexes):
            partition = placement.partitions[index]
            signature = (
                partition.epoch,
                partition.replicas,
                partition.sources,
                partition.target,
                partition.base,
                partition.has_all_records,
                *partition.holders.items(),
            )
            groups_by_index[index] = groups.setdefault(signature, _Group(placement.version, partition))
            groups_by_index[index].indexes.add(index)
        for index, name in zip(indexes, names, strict=True):
            groups_by_index[index].names.append(name)
        return list(groups.values())

    async def _reconcile_record_group(self, group: _Group, will_reveal: bool) -> None:
        partition = group.partition
        # A holder that is down may have a higher, uncommitted version. It must not displace a revealed one.
        needs_new_version = will_reveal and partition.has_absent_holder
        # A complete primary may ignore what its peers have in addition, because none of that is committed.
        trusts_local = will_reveal and group.indexes <= self._tracker.complete_indexes
        keys = [
            key
            for key, record in zip(group.names, self._engine.get_records(group.names), strict=True)
            if (record or not trusts_local) and not is_written_since(record, partition.epoch)
        ]
        if not keys:
            return
        if not will_reveal:
            await self._space.check_record_backfill(partition, group.indexes)
        request = ReadRequest(group.version, keys)
        peer_records = await run_concurrently(
            self._peers.call(node_id, messages.READ_RECORDS, request)
            for node_id in (() if trusts_local and needs_new_version else partition.record_peers)
        )
        self._tracker.check_primary(group.indexes, group.version)
        self._write_newest(partition, keys, peer_records, needs_new_version)
        if will_reveal:
            self._replicator.mark_uncommitted(keys)  # A replica may not have fsynced what it reported.

    def _write_newest(
        self,
        partition: Partition,
        keys: list[Key],
        peer_records: list[list[Record | None]],
        needs_new_version: bool,
    ) -> None:
        placement, new_version = self._tracker.placement, self._replicator.create_version()
        replica_count = len(partition.replicas)
        writes: dict[Key, Record] = {}
        copies_by_key = zip(self._engine.get_records(keys), *peer_records, strict=True)
        for key, index, copies in zip(keys, placement.get_indexes(keys), copies_by_key, strict=True):
            newest = max(filter(None, copies), default=None)
            # In a partition that has all its records now, GC may have deleted the record since it was read.
            if (
                not newest
                or placement.partitions[index].has_all_records
                or is_written_since(newest, partition.epoch)
            ):
                continue
            if needs_new_version:
                writes[key] = replace_version(newest, new_version)
            elif copies[:replica_count].count(newest) < replica_count:
                writes[key] = newest
        self._replicator.write_records(writes)
        self.copied_record_count += len(writes)

    async def _reconcile_blob_group(self, group: _Group, is_backfill: bool) -> list[Digest]:
        """Return the digests of which no live holder has an intact copy."""
        partition, request = group.partition, ReadRequest(group.version, group.names)
        responses = await run_concurrently(
            self._peers.call(node_id, messages.FIND_MISSING, request) for node_id in partition.peers
        )
        missing = {self._tracker.node_id: set(self._engine.find_missing(group.names))}
        missing.update(zip(partition.peers, map(set, responses), strict=True))
        incomplete = set().union(*(missing[node_id] for node_id in partition.replicas))
        for node_id, missing_digests in missing.items():
            available = sorted(incomplete - missing_digests)
            while available:
                await self._space.refresh_spaces(partition, group.indexes)
                blobs = await self._read_blobs(node_id, group.version, available)
                del available[: len(blobs)]
                copies = {blob.digest: blob for blob in blobs if blob}
                self._tracker.check_primary(group.indexes, group.version)
                for receiver_id in partition.replicas:
                    if not missing[receiver_id].isdisjoint(copies):
                        self._space.check_blob_copy(partition, receiver_id, is_backfill)
                self._replicator.write_blobs(copies)
                await self._replicator.sync_replicas(StreamKind.BLOBS, group.indexes)
                self.copied_blob_count += len(copies)
                incomplete -= copies.keys()
        return sorted(incomplete)

    async def _read_blobs(self, node_id: NodeId, version: int, digests: list[Digest]) -> list[Blob | None]:
        if node_id == self._tracker.node_id:
            return await self._storage.read_blobs(digests, BLOB_BATCH_BYTES)
        blobs = await self._peers.call(
            node_id, messages.READ_BLOBS, ReadRequest(version, digests), is_bulk=True
        )
        await verify_blobs(self._storage, [*filter(None, blobs)])
        return blobs
