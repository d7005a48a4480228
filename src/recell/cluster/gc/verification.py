"""The phases of fsck that read every stored byte and compare the replicas."""

from collections import Counter

from recell.cluster.gc import marks
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.gc.messages import MAX_LISTED_PROBLEMS, READ_REPLICA, PartitionResult, Problem
from recell.cluster.gc.tracing import Tracer
from recell.cluster.gc.traversal import Traversal
from recell.cluster.placement import NodeId, ObjectName
from recell.cluster.replication.records import decode_records
from recell.formats.digest import DIGEST_SIZE
from recell.formats.entry import EntryKind
from recell.formats.errors import ClusterUnavailableError
from recell.storage.engine import StorageEngine
from recell.storage.scans import BATCH_SIZE, iterate_locations, iterate_records
from recell.storage.scrub import find_corrupt_blobs

_VERIFIED_KINDS = [kind for kind in EntryKind if kind is not EntryKind.GC_MARKS]
_ABSENCE_PROBLEMS = {marks.BLOB: "missing blob", marks.CHECKPOINT: "unreadable checkpoint"}


def read_replica(engine: StorageEngine, names: list[ObjectName]) -> list[bytes | None]:
    """Return the record of each key, b"" for each stored blob, and None for what is absent."""
    keys = [name for name in names if len(name) != DIGEST_SIZE]
    states = dict(zip(keys, engine.get_records(keys), strict=True))
    states |= dict.fromkeys(engine.find_missing([name for name in names if len(name) == DIGEST_SIZE]))
    return [states.get(name, b"") for name in names]


class Verifier:
    """Runs one phase on partition `index`, and fails if the partition's epoch ends meanwhile."""

    def __init__(self, traversal: Traversal, index: int) -> None:
        self._traversal = traversal
        self._store = traversal.store
        self._index = index
        self._placement = traversal.store.placement
        self._partition = self._placement.partitions[index]
        self._prefixes = self._placement.get_prefixes(index)
        self._counts: Counter[str] = Counter()
        self._problems: list[Problem] = []

    async def verify_storage(self) -> PartitionResult:
        """Verify this node's replica. Mark the entries' references, and what another replica lacks."""
        store, traversal = self._store, self._traversal
        self._check_epoch()
        async for records in iterate_records(store.storage, self._prefixes, _VERIFIED_KINDS):
            keys = [key for key, _ in records]
            self._counts["verified_entries"] += len(keys)
            if self._partition.primary == store.node_id:
                entry_lists = zip(keys, decode_records([record for _, record in records]), strict=True)
                tracer = Tracer(traversal, traversal.get_partition(self._index))
                tracer.mark_references(marks.ROOTED, entry_lists)
            await self._mark_suspects(dict(records))
        async for locations in iterate_locations(store.storage, self._prefixes):
            self._counts["verified_blobs"] += len(locations)
            self._counts["verified_bytes"] += sum(location.size for location in locations.values())
            for digest in await find_corrupt_blobs(store.storage, locations):
                self._report_problem("corrupt copy", digest)
                await store.repair_blobs([digest])
            await self._mark_suspects(self._read_states(list(locations)))
        return self._create_result()

    async def compare_replicas(self) -> PartitionResult:
        """Report what is absent, and repair the referenced suspects that differ with no write in flight."""
        store, traversal = self._store, self._traversal
        partition = traversal.get_partition(self._index)
        for mark in traversal.list_deferred_marks(partition, list(_ABSENCE_PROBLEMS)):
            self._report_problem(_ABSENCE_PROBLEMS[mark[:1]], mark[-DIGEST_SIZE:])
        for suspects in traversal.table.iterate_subjects(marks.SUSPECT, self._prefixes, 8 * BATCH_SIZE):
            if suspects:
                found = traversal.table.find_marks(suspects, (marks.BLOB, marks.OPTIONAL_BLOB))
                reachable = {mark[1:] for mark in found}
                await self._repair_objects(
                    [name for name in suspects if len(name) != DIGEST_SIZE or name in reachable]
                )
            await store.storage.pacer.pause()
            traversal.check_partition(partition)
        return self._create_result()

    async def _repair_objects(self, names: list[ObjectName]) -> None:
        store, states = self._store, self._read_states(names)
        await store.delete([], [])
        differences = await self._find_differences(states)
        for name, current in self._read_states(names).items():
            if name in differences and states[name] == current:
                self._report_problem("replicas differ", name, "" if current is None else differences[name])
                if len(name) == DIGEST_SIZE:
                    await store.repair_blobs([name])
                elif current is None:
                    await store.lookup([name], NO_SESSION_EPOCH)  # A miss is checked against the backups.
                else:
                    await store.touch_records([name])

    def _read_states(self, names: list[ObjectName]) -> dict[ObjectName, bytes | None]:
        return dict(zip(names, read_replica(self._store.storage.engine, names), strict=True))

    async def _mark_suspects(self, states: dict[ObjectName, bytes | None]) -> None:
        suspects = [marks.SUSPECT + name for name in await self._find_differences(states)]
        await self._traversal.send_marks(marks.ROOTED, suspects)
        if self._traversal.is_outbox_full:
            await self._traversal.pause()

    async def _find_differences(self, states: dict[ObjectName, bytes | None]) -> dict[ObjectName, NodeId]:
        """Return the names whose state differs on another replica, each with such a replica."""
        names = [name for name in states if self._partition.is_clean or len(name) != DIGEST_SIZE]
        differences: dict[ObjectName, NodeId] = {}
        for node_id in self._partition.replicas if names else ():
            if node_id != self._store.node_id:
                address = self._placement.members[node_id].address
                remote_states = await self._store.client.connections.call(address, READ_REPLICA, names)
                pairs = zip(names, remote_states, strict=True)
                differences |= {name: node_id for name, state in pairs if state != states[name]}
        self._check_epoch()
        return differences

    def _check_epoch(self) -> None:
        partition = self._store.placement.partitions[self._index]
        is_replica = self._store.node_id in partition.replicas and partition.has_all_records
        if partition.epoch != self._partition.epoch or not is_replica:
            raise ClusterUnavailableError(f"partition {self._index} has failed over or is recovering")

    def _report_problem(self, kind: str, name: bytes, node_id: str = "") -> None:
        self._counts["problem_count"] += 1
        if sum(problem.kind == kind for problem in self._problems) < MAX_LISTED_PROBLEMS:
            self._problems.append(Problem(kind, name.hex(), node_id or self._store.node_id))

    def _create_result(self) -> PartitionResult:
        self._check_epoch()
        return PartitionResult(dict(self._counts), self._problems)
