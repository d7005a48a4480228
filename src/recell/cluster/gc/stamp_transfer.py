"""Copies the stamps of a partition to a node that has become its replica (journal/replicated-stamps.md)."""

import asyncio
import contextlib

from recell.cluster.gc.guard import StampCoverage, StampPage
from recell.cluster.gc.messages import READ_STAMPS, StampRequest
from recell.cluster.placement import NodeId
from recell.cluster.replication.messages import PEER_ROLES
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

RETRY_DELAY = 0.5
PENDING_TRANSFERS_METRIC = "store_pending_stamp_transfers"


class StampTransfer:
    """Until a transfer ends, or if no holder has the stamps, the partition's floor protects everything."""

    def __init__(self, store: StoreService) -> None:
        self._store = store
        self._has_new_placement = asyncio.Event()
        store.add_placement_callback(self._has_new_placement.set)

    def register(self, server: HandlerTable) -> None:
        server.register(READ_STAMPS, self._read_stamps, PEER_ROLES)

    def get_metrics(self) -> dict[str, float]:
        store = self._store
        pending_count = sum(
            not coverage.is_transferred and store.node_id in store.placement.partitions[index].replicas
            for index, coverage in store.guard.coverages.items()
        )
        return {PENDING_TRANSFERS_METRIC: pending_count}

    async def run(self) -> None:
        self._has_new_placement.set()
        while True:
            await self._has_new_placement.wait()
            self._has_new_placement.clear()
            for index in list(self._store.guard.coverages):
                if not await fetch_stamps(self._store, index):
                    asyncio.get_running_loop().call_later(RETRY_DELAY, self._has_new_placement.set)

    async def _read_stamps(self, request: StampRequest, peer: Connection) -> StampPage | None:
        store = self._store
        # From then on, no request under an earlier placement can be answered with this node's receipt.
        if store.placement.version < request.first_version:
            await store.refresh()
        if store.placement.version < request.first_version:
            raise ClusterUnavailableError(f"The coordinator has no placement version {request.first_version}")
        prefixes = range(request.first_prefix, store.placement.get_prefixes(request.index).stop)
        return store.guard.read_stamps(request.index, prefixes, request.first_version)


async def fetch_stamps(store: StoreService, index: int) -> bool:
    """Lower the floor of partition `index` if this node lacks its stamps. Return False to be called again."""
    guard, partition = store.guard, store.placement.partitions[index]
    coverage = guard.coverages.get(index)
    if coverage is None or coverage.is_transferred or store.node_id not in partition.replicas:
        return True
    with contextlib.suppress(ClusterUnavailableError):
        for node_id in (*partition.replicas, *partition.sources):
            if node_id != store.node_id and coverage.floor >= guard.state.horizon:
                await _copy_stamps(store, index, coverage, node_id)
        coverage.is_transferred = partition.epoch == store.placement.partitions[index].epoch
    return coverage.is_transferred


async def _copy_stamps(store: StoreService, index: int, coverage: StampCoverage, node_id: NodeId) -> None:
    """If this node ceases to be a replica meanwhile, `coverage` is replaced, so its floor has no effect."""
    prefixes, floor = store.placement.get_prefixes(index), 0
    while prefixes:
        if (member := store.placement.members.get(node_id)) is None or not member.is_up:
            raise ClusterUnavailableError(f"store node {node_id} is down")
        request = StampRequest(index, prefixes.start, coverage.first_version)
        page = await store.client.connections.call(member.address, READ_STAMPS, request)
        if page is None or page.floor >= coverage.floor:
            return
        store.guard.merge_stamps(range(prefixes.start, page.end_prefix), page)
        prefixes, floor = range(page.end_prefix, prefixes.stop), max(floor, page.floor)
        await store.storage.pacer.pause()
    coverage.floor = min(coverage.floor, floor)
