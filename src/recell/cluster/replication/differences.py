"""Finds the names that the recovery of a partition must reconcile."""

from collections.abc import AsyncIterator

from msgspec.structs import replace

from recell.cluster.concurrency import run_concurrently
from recell.cluster.placement import NodeId, ObjectName, Partition
from recell.cluster.replication.backup import list_written_names, scan_versions
from recell.cluster.replication.messages import LIST_WRITES, NAME_SIZES, SCAN, ScanRequest, StreamKind
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.recent_writes import RecentWrites
from recell.cluster.replication.tracker import PlacementTracker
from recell.storage.node_storage import AsyncStorage


class DifferenceFinder:
    def __init__(
        self, tracker: PlacementTracker, storage: AsyncStorage, peers: Peers, recent_writes: RecentWrites
    ) -> None:
        self.examined_name_count = 0
        self._tracker = tracker
        self._storage = storage
        self._engine = storage.engine
        self._peers = peers
        self._recent_writes = recent_writes

    async def iterate_pages(self, request: ScanRequest) -> AsyncIterator[list[ObjectName]]:
        """Yield pages, which may be empty, of every name that a replica lacks or has an older version of."""
        self._tracker.check_primary([request.partition_index], request.version)
        partition = self._tracker.placement.partitions[request.partition_index]
        peers = partition.record_peers if request.kind == StreamKind.RECORDS else partition.peers
        logged_names = await self._fetch_logged_names(partition, request)
        if logged_names is None:
            async for pages in self._scan_nodes((self._tracker.node_id, *peers), request):
                yield sorted({name for page in pages[1:] for name, _ in page.items() ^ pages[0].items()})
            return
        self.examined_name_count += len(logged_names)
        names = sorted(logged_names)
        for start in range(0, len(names), request.limit):
            yield names[start : start + request.limit]
        # A substitute's log omits the blobs that it was asked to confirm and already had.
        if substitutes := tuple(node_id for node_id in peers if node_id not in partition.replicas):
            async for pages in self._scan_nodes(substitutes, request):
                yield sorted(set().union(*pages) - logged_names)

    async def _fetch_logged_names(self, partition: Partition, request: ScanRequest) -> set[ObjectName] | None:
        """Return the names on which the replicas may differ, or None if their logs cannot tell."""
        if not _has_continuous_base(partition, request.kind):
            return None
        logs = await run_concurrently(
            self._peers.call(node, LIST_WRITES, request) for node in partition.backups
        )
        self._tracker.check_primary([request.partition_index], request.version)
        prefixes = self._tracker.placement.get_prefixes(request.partition_index)
        logs.append(list_written_names(self._engine, self._recent_writes, prefixes, request))
        if None in logs:
            return None
        joined, size = b"".join(filter(None, logs)), NAME_SIZES[request.kind]
        return {joined[start : start + size] for start in range(0, len(joined), size)}

    async def _scan_nodes(
        self, node_ids: tuple[NodeId, ...], request: ScanRequest
    ) -> AsyncIterator[list[dict[ObjectName, bytes]]]:
        """Yield the versions that each of `node_ids` has, for consecutive ranges of names."""
        while True:
            pages = await run_concurrently(self._scan_node(node_id, request) for node_id in node_ids)
            self.examined_name_count += max(map(len, pages))
            last_name = min((max(page) for page in pages if len(page) == request.limit), default=None)
            if last_name is None:
                yield pages
                return
            yield [_cut_page(page, last_name) for page in pages]
            request = replace(request, after=last_name)

    async def _scan_node(self, node_id: NodeId, request: ScanRequest) -> dict[ObjectName, bytes]:
        if node_id != self._tracker.node_id:
            return await self._peers.call(node_id, SCAN, request)
        self._tracker.check_primary([request.partition_index], request.version)
        prefixes = self._tracker.placement.get_prefixes(request.partition_index)
        versions = await self._storage.read_index(lambda: scan_versions(self._engine, prefixes, request))
        self._tracker.check_primary([request.partition_index], request.version)
        return versions


def _has_continuous_base(partition: Partition, kind: StreamKind) -> bool:
    """Return whether the replicas are the nodes of `base`, and have kept their data of `kind` since then."""
    return set(partition.replicas) == set(partition.base) and (
        kind == StreamKind.BLOBS
        or all(partition.holders[node_id] <= partition.base_epoch for node_id in partition.base)
    )


def _cut_page(page: dict[ObjectName, bytes], last_name: ObjectName) -> dict[ObjectName, bytes]:
    while page and next(reversed(page)) > last_name:
        page.popitem()
    return page
