"""What a cycle leaves undone on nodes that serve clients."""

import asyncio

import pytest

from recell.cluster.gc import messages, traversal_service
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import GcMode, GcRequest
from recell.formats.entry import EntryKind, make_key
from recell.storage.engine import RESERVED_BYTES
from tests.support.gc_simulation import SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.loop import simulated


async def look_up_repeatedly(user):
    keys = [make_key(EntryKind.TASK, compute_fingerprint(("absent", index))) for index in range(40)]
    while True:
        await user.store.lookup(keys)
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("reason", [None, "idle", "deletion", "low space", "full mode"])
@simulated
async def test_busy_node_compacts_only_for_a_reason(monkeypatch, reason):
    compacted = []

    async def record_compaction(storage):
        compacted.append(storage)
        return 0

    monkeypatch.setattr(traversal_service, "compact_packs", record_compaction)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("notebook", tuple(range(10)))
        load = asyncio.create_task(look_up_repeatedly(user))
        if reason == "idle":
            load.cancel()
        elif reason == "deletion":
            await user.catalog.prune("notebook", 0)
        elif reason == "low space":
            for node in cluster.nodes.values():
                node.disk.free_bytes = RESERVED_BYTES * 3 // 2
        mode = GcMode.FULL if reason == "full mode" else GcMode.AUTOMATIC
        await call_collector(user.store, messages.COLLECT, GcRequest(0, mode=mode))
        load.cancel()
        assert len(compacted) == (len(cluster.nodes) if reason else 0)
