"""The store operations, as the primary of their partitions executes them.

Each one prepares its names, acts on local state in one synchronous step, and then confirms that this
state is durable on every replica and that no later epoch has begun. No operation holds a lock.
"""

import collections
import contextlib
import itertools
import math
import operator
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from recell.cluster.change_logs import ChangeLog, LogStatus, make_log_keys
from recell.cluster.concurrency import run_concurrently
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.gc.use_times import select_outdated
from recell.cluster.placement import ObjectName
from recell.cluster.replication.entry_lists import EntryLists, make_receiving_key
from recell.cluster.replication.messages import NAME_SIZES, StreamKind
from recell.cluster.replication.reconciler import Reconciler
from recell.cluster.replication.records import (
    decode_joined_records,
    decode_records,
    encode_entries,
    join_records,
)
from recell.cluster.replication.replica_io import verify_blobs
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.store_messages import BLOB_BATCH_BYTES, Swap
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.entry import Entry, EntryKind, Key
from recell.formats.errors import (
    ClusterUnavailableError,
    InvalidInputError,
    SessionExpiredError,
    StorageFullError,
)
from recell.formats.history import Archival, has_selectors, make_variant_key
from recell.storage.engine import REPAIR_RESERVE_FRACTION
from recell.storage.node_storage import AsyncStorage
from recell.storage.pacing import IterationBudget
from recell.storage.reads import UnreadableBlobsError

# A burst of large requests must not occupy one event loop iteration for so long that heartbeats time out.
NAMES_PER_ITERATION = 4096
# Requests of up to this many names overtake such a burst.
SMALL_REQUEST_SIZE = 64
# Uploads below this size may use a nearly full disk's reserve, so that an unchanged run can store its
# checkpoint. New work cannot exhaust the reserve, because it fails when it publishes its first entry.
SMALL_UPLOAD_SIZE = 1 << 20

_SIZE_SAMPLE_COUNT = 16
_ENTRY_KINDS = frozenset(EntryKind)


class _Operation(NamedTuple):
    kind: StreamKind
    names: Sequence[ObjectName]
    indexes: set[int]
    is_recovering: bool


class Primary:
    """StoreClient documents the operations. Each raises NotPrimaryError unless this node leads all names."""

    def __init__(
        self, tracker: PlacementTracker, storage: AsyncStorage, replicator: Replicator, reconciler: Reconciler
    ) -> None:
        self.request_count = 0
        self._budget = IterationBudget(NAMES_PER_ITERATION)
        self._tracker = tracker
        self._storage = storage
        self._engine = storage.engine
        self._replicator = replicator
        self._reconciler = reconciler
        # By the key of a change log, the requests that it may count although they have not taken effect.
        self._pending_swap_counts: collections.Counter[Key] = collections.Counter()
        self._use_commit_counts: collections.Counter[StreamKind] = collections.Counter()

    async def lookup(
        self, keys: Sequence[Key], gc_epoch: int, max_size: float = math.inf, *, checks_misses: bool = True
    ) -> bytes:
        """Return the entry lists in the encoding of `join_records`, or a prefix of up to `max_size` bytes.

        With `checks_misses`, a key is absent only if the backups agree. Otherwise they are not contacted if
        all `keys` are absent tasks, which their queue looks up again.
        """
        operation = await self._reconcile_names(StreamKind.RECORDS, keys, gc_epoch)
        records = self._engine.get_records(keys)
        missed_keys = list(itertools.compress(keys, map(operator.not_, records))) if checks_misses else []
        checks = self._replicator.attach_missed_keys(missed_keys)
        found_keys = list(itertools.compress(keys, records))
        self._tracker.guard.stamp(found_keys, gc_epoch)
        while len(records) > 1 and sum(map(len, filter(None, records))) > max_size:
            del records[len(records) // 2 :]
        joined_records = join_records(records)
        if not (checks_misses or found_keys) and all(key[0] == EntryKind.TASK for key in keys):
            return joined_records
        await self._confirm_operation(operation, found_keys)
        await self._persist_uses(operation, found_keys)
        held_keys = {key for check in checks for key in (await check.wait_for_receipt()).found_keys}
        disputed = sorted(held_keys.intersection(missed_keys)) if held_keys else []
        if disputed:
            if not all(self._engine.get_records(disputed)):
                await self._reconciler.restore_records(disputed)
            return await self.lookup(keys, gc_epoch, max_size, checks_misses=False)
        return joined_records

    async def publish(self, items: Sequence[tuple[Key, Entry]], gc_epoch: int) -> list[list[Entry]]:
        keys = [key for key, _ in items]
        archived: dict[Key, Key] = {}
        while True:
            operation, index = await self._read_entries([*keys, *archived], gc_epoch, [*archived.values()])
            required = {
                make_variant_key(key, entry.variant): key
                for key, entry in items
                if index.lists[key] and has_selectors(index.lists[key])
            }
            if required.keys() <= archived.keys():
                break
            archived |= required
        for key, entry in items:
            index.add_entry(key, entry)
        if index.changed:
            self._replicator.check_free_space(operation.indexes)
        await self._write_entries(operation, index, archived.values())
        await self._persist_uses(operation, [key for key in keys if key not in index.changed])
        return [index.lists[key] for key in keys]

    async def swap_entries(
        self, swaps: Sequence[Swap], gc_epoch: int, are_markers: bool = False
    ) -> list[list[Entry]]:
        if any(new is not None and new.variant != expected.variant for _, expected, new in swaps):
            raise InvalidInputError("A replacement entry must have the variant of the entry that it replaces")
        keys = [key for key, _, _ in swaps]
        variant_keys = [make_variant_key(key, expected.variant) for key, expected, _ in swaps]
        retired_keys = list(filter(None, (make_receiving_key(key, new) for key, _, new in swaps)))
        task_keys = [] if are_markers else [key for key in keys if key[0] == EntryKind.TASK]
        placement, changes = self._tracker.placement, self._group_by_log(task_keys)
        self._pending_swap_counts.update(changes.keys())
        try:
            await self._append_to_logs(changes, {}, gc_epoch)
            operation, index = await self._read_entries(
                [*keys, *variant_keys, *retired_keys], gc_epoch, retired_keys
            )
        finally:
            self._pending_swap_counts.subtract(changes.keys())
        # Another primary would have reported these logs as settled.
        self._tracker.check_primary(placement.get_indexes(changes), placement.version)
        for swap in swaps:
            index.swap_entry(*swap)
        await self._write_entries(operation, index, retired_keys)
        return [index.lists[key] for key in keys]

    async def get_log_statuses(self, keys: Sequence[Key], gc_epoch: int) -> list[LogStatus | None]:
        if self._engine.corrupt_digests:
            return [None] * len(keys)
        logs = map(ChangeLog.from_entries, decode_joined_records(await self.lookup(keys, gc_epoch)))
        loss_version = self._tracker.placement.loss_version
        return [
            LogStatus(log.change_count, log.loss_count, loss_version, not self._pending_swap_counts[key])
            for key, log in zip(keys, logs, strict=True)
        ]

    async def record_losses(self, digests: Sequence[Digest]) -> None:
        await self._append_to_logs({}, self._group_by_log(digests), NO_SESSION_EPOCH)

    async def archive_entries(self, archivals: Sequence[Archival], gc_epoch: int) -> None:
        keys = {archival.key: None for archival in archivals}
        for archival in archivals:
            for variant, link_key in archival.link_keys.items():
                keys[link_key] = keys[make_variant_key(archival.key, variant)] = None
        operation, index = await self._read_entries(list(keys), gc_epoch)
        self._replicator.check_free_space(operation.indexes)
        for archival in archivals:
            index.copy_to_archive(archival, self._replicator.create_version())
        await self._write_entries(operation, index, index.changed)
        operation, index = await self._read_entries(list(keys), gc_epoch, list(keys))
        for archival in archivals:
            index.remove_archived(archival)
        await self._write_entries(operation, index, keys)

    async def confirm_blobs(self, digests: Sequence[Digest], gc_epoch: int) -> list[bool]:
        operation = await self._prepare_operation(StreamKind.BLOBS, digests, gc_epoch)
        missing = set(self._engine.find_missing(digests))
        if corrupt_digests := missing & self._engine.corrupt_digests:
            await self.repair_blobs(sorted(corrupt_digests))
            return await self.confirm_blobs(digests, gc_epoch)
        await self._confirm_operation(operation)
        await self._persist_uses(operation, [digest for digest in digests if digest not in missing])
        return [digest not in missing for digest in digests]

    async def get_children(self, digests: Sequence[Digest], gc_epoch: int) -> list[bytes | None]:
        try:
            saved = list(itertools.compress(digests, await self.confirm_blobs(digests, gc_epoch)))
        except StorageFullError:
            return await self._get_children_in_place(digests, gc_epoch)
        children = await self._storage.read_children(saved)
        if any(digest not in children for digest in saved):
            raise ClusterUnavailableError("a blob was moved or found corrupt after its confirmation")
        return list(map(children.get, digests))

    async def put_blobs(self, blobs: Sequence[Blob], gc_epoch: int) -> None:
        blobs_by_digest = {blob.digest: blob for blob in await verify_blobs(self._storage, blobs)}
        operation = await self._prepare_operation(
            StreamKind.BLOBS, list(blobs_by_digest), gc_epoch, is_blind=True
        )
        needed = operation.names if operation.is_recovering else self._engine.find_missing(operation.names)
        if needed:
            is_small = sum([blobs_by_digest[digest].size for digest in needed]) < SMALL_UPLOAD_SIZE
            self._replicator.check_free_space(operation.indexes, REPAIR_RESERVE_FRACTION if is_small else 1.0)
            self._replicator.write_blobs({digest: blobs_by_digest[digest] for digest in needed})
        await self._confirm_operation(operation)
        await self._persist_uses(operation, operation.names)

    def estimate_read_size(self, digests: Sequence[Digest]) -> int:
        """Return about how many bytes `get_blobs` would return, judging by the first of `digests`."""
        sample = digests[:_SIZE_SAMPLE_COUNT]
        _validate_names(StreamKind.BLOBS, sample)
        _, locations = self._engine.locate_blobs(sample)
        sizes = [location.size for location in locations.values()]
        total_size = sum(sizes) * len(digests) // len(sample) if sizes else 0
        return min(total_size, BLOB_BATCH_BYTES + max(sizes, default=0))

    async def get_blobs(self, digests: Sequence[Digest], *, reads_evicted: bool = True) -> list[Blob | None]:
        """Answer a prefix of `digests`. Any node may return a blob, but only its primary reports absence."""
        _validate_names(StreamKind.BLOBS, digests)
        version = self._tracker.placement.version
        try:
            blobs = await self._storage.read_blobs(digests, BLOB_BATCH_BYTES)
        except UnreadableBlobsError:
            # The unreadable copy may be the only one, so no absence is reported.
            fetched = await self._reconciler.fetch_blobs(digests, reads_evicted=reads_evicted)
            if not (blobs := list(itertools.takewhile(bool, map(fetched.get, digests)))):
                raise
        if all(blobs):
            return blobs
        if version != self._tracker.placement.version:
            return await self.get_blobs(digests, reads_evicted=reads_evicted)
        missing = [digest for digest, blob in zip(digests, blobs, strict=False) if blob is None]
        fetched = await self._reconciler.fetch_blobs(missing, reads_evicted=reads_evicted)
        for index, digest in enumerate(digests[: len(blobs)]):
            if blobs[index] is None:
                if digest not in fetched:
                    return blobs[:index]
                blobs[index] = fetched[digest]
        return blobs

    async def repair_blobs(self, digests: Sequence[Digest]) -> None:
        """Replace the copies that a replica has dropped as corrupt."""
        await self.record_losses(await self._reconciler.reconcile_blobs(digests))
        self._engine.clear_corrupt_digests(digests)

    def trim_entries(self, remaining: Mapping[Key, list[Entry]]) -> None:
        """Replace the list of each key with its `remaining` entries. The next `delete` commits that."""
        self._check_deletable(list(remaining))
        self._write_lists(remaining)

    async def delete(self, keys: Sequence[Key], digests: Sequence[Digest]) -> None:
        """Delete without tombstones, before the first suspension, then commit all writes so far."""
        self._check_deletable([*keys, *digests])
        self._replicator.write_records(dict.fromkeys(keys))
        self._replicator.write_blobs(dict.fromkeys(digests))
        self._replicator.delete_source_blobs(digests)
        indexes, version = self._tracker.primary_indexes, self._tracker.placement.version
        await run_concurrently(
            [
                self._replicator.commit(StreamKind.RECORDS, indexes, keys),
                self._replicator.commit(StreamKind.BLOBS, indexes, digests),
                self._replicator.sync_sources(indexes),
            ]
        )
        self._tracker.check_primary(indexes, version)

    async def touch_records(self, keys: Sequence[Key]) -> None:
        """Rewrite the records of `keys` unchanged on every replica."""
        primary_indexes = self._tracker.primary_indexes
        indexes = self._tracker.placement.get_indexes(keys)
        records = {
            key: record
            for key, index, record in zip(keys, indexes, self._engine.get_records(keys), strict=True)
            if record
            and index in primary_indexes
            and self._tracker.placement.partitions[index].has_all_records
        }
        self._replicator.write_records(records)
        await self._replicator.commit(StreamKind.RECORDS, primary_indexes.intersection(indexes), records)

    def _group_by_log(self, names: Sequence[ObjectName]) -> dict[Key, list[ObjectName]]:
        placement, groups = self._tracker.placement, collections.defaultdict(list)
        for index, name in zip(placement.get_indexes(names), names, strict=True):
            groups[index].append(name)
        return dict(zip(make_log_keys(groups, len(placement.partitions)), groups.values(), strict=True))

    async def _append_to_logs(
        self, changes: Mapping[Key, list[Key]], losses: Mapping[Key, list[Digest]], gc_epoch: int
    ) -> None:
        """Commit the changed keys and the lost blobs, which are grouped by the keys of their logs."""
        if keys := [*changes, *losses]:
            await self.lookup(keys, gc_epoch)  # A log that this disk has lost must not begin again at 0.
            operation, index = await self._read_entries(keys, gc_epoch)
            for key in keys:
                log = ChangeLog.from_entries(index.lists[key])
                index.changed[key] = log.add_events(changes.get(key, ()), len(losses.get(key, ())))
            await self._write_entries(operation, index, ())

    async def _get_children_in_place(self, digests: Sequence[Digest], gc_epoch: int) -> list[bytes | None]:
        """A new replica has no room for its copies. The former replicas keep theirs until it has."""
        operation = await self._prepare_operation(StreamKind.BLOBS, digests, gc_epoch, is_blind=True)
        # A deletion may be in flight to a node that would otherwise still return the blob.
        await self._confirm_operation(operation)
        await self._replicator.sync_sources(operation.indexes)
        children: list[bytes | None] = []
        while len(children) < len(digests):
            blobs = await self.get_blobs(digests[len(children) :], reads_evicted=False)
            children += [blob.children if blob else None for blob in blobs]
        await self._confirm_operation(operation)
        return children

    async def _prepare_operation(
        self, kind: StreamKind, names: Sequence[ObjectName], gc_epoch: int, *, is_blind: bool = False
    ) -> _Operation:
        """Reconcile `names` and stamp them all."""
        operation = await self._reconcile_names(kind, names, gc_epoch, is_blind=is_blind)
        self._tracker.guard.stamp(names, gc_epoch)
        return operation

    async def _reconcile_names(
        self, kind: StreamKind, names: Sequence[ObjectName], gc_epoch: int, *, is_blind: bool = False
    ) -> _Operation:
        """Make the local state of `names` current, unless the operation `is_blind` to it."""
        tracker = self._tracker
        self.request_count += 1
        self._storage.pacer.record_request()
        if len(names) > SMALL_REQUEST_SIZE:
            await self._budget.acquire(len(names))
        _validate_names(kind, names)
        await self._storage.prefetch_rows(names)
        await self._require_gc_epoch(gc_epoch)
        name_indexes = tracker.placement.get_indexes(names)
        indexes = set(name_indexes)
        await self._replicator.recheck_full_backups(indexes)
        placement = tracker.placement
        tracker.check_primary(indexes, placement.version)
        recovering = {index for index in indexes if not placement.partitions[index].is_clean}
        if recovering and not is_blind:
            outdated = [name for name, index in zip(names, name_indexes, strict=True) if index in recovering]
            if kind == StreamKind.RECORDS:
                await self._reconciler.reconcile_records(outdated, will_reveal=True)
            else:
                await self._reconciler.reconcile_blobs(outdated)
                self._replicator.mark_uncommitted(outdated)
            tracker.check_primary(indexes, placement.version)
        return _Operation(kind, names, indexes, bool(recovering))

    async def _require_gc_epoch(self, gc_epoch: int) -> None:
        """Adopt a coordinator snapshot of `gc_epoch` or later, without which a stamp could be too low."""
        guard = self._tracker.guard
        if gc_epoch > guard.state.epoch:
            await self._tracker.refresh(lambda: gc_epoch <= guard.state.epoch)
            if gc_epoch > guard.state.epoch:
                raise SessionExpiredError(f"Session epoch {gc_epoch} is unknown to the coordinator")

    async def _confirm_operation(
        self, operation: _Operation, stamped_names: Sequence[ObjectName] | None = None
    ) -> None:
        """The backups stamp `stamped_names`, by default all of the operation's, before they answer."""
        stamped_names = operation.names if stamped_names is None else stamped_names
        if not self._replicator.is_committed(operation.names):
            # A version only has to exceed those on nodes that are not replicas at present.
            partitions = [self._tracker.placement.partitions[index] for index in operation.indexes]
            has_other_holders = any(len(item.holders) > len(item.replicas) for item in partitions)
            await self._replicator.commit(
                operation.kind,
                operation.indexes,
                operation.names,
                needs_versions=has_other_holders,
                stamped_names=stamped_names,
            )
        else:
            await self._replicator.verify_epochs(operation.indexes, stamped_names)

    async def _persist_uses(self, operation: _Operation, names: Sequence[ObjectName]) -> None:
        """Make the use of `names` durable on every replica, directly after `operation` was confirmed."""
        if outdated := select_outdated(self._engine, names):
            self._replicator.write_use_times(operation.kind, outdated)
        elif not self._use_commit_counts[operation.kind]:
            return  # Otherwise a concurrent request may have written the times, and not committed them.
        self._use_commit_counts[operation.kind] += bool(outdated)
        try:
            with contextlib.suppress(StorageFullError):  # The times become durable when there is space.
                await self._replicator.commit(operation.kind, operation.indexes)
        finally:
            self._use_commit_counts[operation.kind] -= bool(outdated)

    async def _read_entries(
        self, keys: list[Key], gc_epoch: int, receiving_keys: Sequence[Key] = ()
    ) -> tuple[_Operation, EntryLists]:
        """The caller passes the result to `_write_entries` before it yields.

        A recovery may adopt a write that was never confirmed, so the backups stamp `receiving_keys` first.
        """
        operation = await self._prepare_operation(StreamKind.RECORDS, keys, gc_epoch)
        guard, stamped_epoch = self._tracker.guard, None
        while receiving_keys and stamped_epoch != guard.state.epoch:
            stamped_epoch = guard.state.epoch
            guard.stamp(receiving_keys, stamped_epoch)
            await self._replicator.verify_epochs(operation.indexes, receiving_keys)
            operation = await self._prepare_operation(StreamKind.RECORDS, keys, gc_epoch)
        entry_lists = decode_records(self._engine.get_records(keys))
        return operation, EntryLists(dict(zip(keys, entry_lists, strict=True)))

    async def _write_entries(
        self, operation: _Operation, index: EntryLists, receiving_keys: Collection[Key]
    ) -> None:
        """Any open session may have used, under another key, an entry that `receiving_keys` now hold."""
        self._tracker.guard.stamp(receiving_keys, self._tracker.guard.state.epoch)
        if index.removed:
            for barrier in self._tracker.guard.deletion_barriers:
                barrier(index.removed)
        self._write_lists(index.changed)
        await self._confirm_operation(operation)

    def _write_lists(self, changed: Mapping[Key, list[Entry]]) -> None:
        if changed:
            version = self._replicator.create_version()
            self._replicator.write_records(
                {key: encode_entries(version, entries) for key, entries in changed.items()}
            )

    def _check_deletable(self, names: Sequence[ObjectName]) -> None:
        """During a recovery, a deleted record would be copied back from a former holder."""
        placement = self._tracker.placement
        indexes = set(placement.get_indexes(names))
        self._tracker.check_primary(indexes, placement.version)
        for index in indexes:
            if not placement.partitions[index].has_all_records:
                raise ClusterUnavailableError(f"Cannot delete from partition {index} while it is recovering")


def _validate_names(kind: StreamKind, names: Sequence[ObjectName]) -> None:
    if invalid_sizes := set(map(len, names)) - {NAME_SIZES[kind]}:
        raise InvalidInputError(
            f"A key or digest has {min(invalid_sizes)} bytes; expected {NAME_SIZES[kind]}"
        )
    if kind == StreamKind.RECORDS and (unknown_kinds := {key[0] for key in names} - _ENTRY_KINDS):
        raise InvalidInputError(f"An index key has the unknown kind {min(unknown_kinds)}")
