"""GC while the only intact copy of a checkpoint is on a node that is down. All times are virtual."""

import asyncio

import pytest

from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import COLLECT, GcRequest
from recell.formats.content import get_digest
from recell.formats.errors import ClusterError
from tests.cluster.replication.test_store_faults import corrupt_blob
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.loop import simulated


@pytest.mark.parametrize("is_restarted", [False, True])
@simulated
async def test_gc_admits_the_flapping_holder_or_gives_up(is_restarted):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.catalog.open_session()
        digest = get_digest(await user.run_notebook("notebook", *((task,) for task in range(20))))
        (blob,) = await user.store.get_blobs([digest])
        damaged, intact = cluster.get_replicas(digest)
        intact.crash()
        await cluster.recover()
        await asyncio.sleep(5)
        corrupt_blob(damaged, blob)
        intact.crash()
        await asyncio.sleep(5)
        collection = asyncio.ensure_future(call_collector(user.store, COLLECT, GcRequest(0.0)))
        await asyncio.sleep(5)
        assert not collection.done()
        if is_restarted:
            intact.start()
            await asyncio.wait_for(collection, 30)
        else:
            with pytest.raises(ClusterError, match=f"{intact.id}, which is down"):
                await asyncio.wait_for(collection, 150)
