"""GC, fsck and unchanged runs while a store node is full, flapping or still being refilled."""

import asyncio

import pytest

from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.reachability import find_missing_contents
from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.messages import StreamKind
from recell.formats.entry import EntryKind
from recell.formats.errors import StorageFullError
from recell.storage.engine import RESERVED_BYTES
from tests.gc.test_random_faults import NAMES, Workload
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.loop import simulated, wait_until

KEPT_CELL, DELETED_CELL = tuple(range(20)), tuple(range(20, 40))


def block_blob_backfill(monkeypatch):
    recover_partition = Backfill._recover_partition

    async def recover_records(self, index, kind, version):
        if kind == StreamKind.BLOBS:
            raise StorageFullError("injected")
        await recover_partition(self, index, kind, version)

    monkeypatch.setattr(Backfill, "_recover_partition", recover_records)


async def create_garbage(user):
    checkpoint = await user.run_notebook("kept", KEPT_CELL)
    await user.run_notebook("deleted", DELETED_CELL)
    await user.catalog.prune("deleted", 0)
    return checkpoint


@pytest.mark.parametrize("free_bytes", [RESERVED_BYTES - 1, RESERVED_BYTES // 4])
@simulated
async def test_full_node_that_cannot_be_backfilled_blocks_neither_gc_nor_confirmation(free_bytes):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await create_garbage(user)
        cluster.nodes["store-1"].disk.free_bytes = free_bytes
        cluster.nodes["store-2"].crash()
        await asyncio.sleep(10)

        assert await find_missing_contents(user.store, [checkpoint]) == []
        assert not cluster.placement.is_clean
        assert (await user.collect_garbage()).reclaimed_entries == len(DELETED_CELL) + 1
        assert await user.find_problems() == []

        cluster.nodes["store-1"].disk.free_bytes = 1 << 40
        await cluster.recover()
        await user.verify_checkpoint(checkpoint)
        assert not any([await user.lookup(EntryKind.TASK, task) for task in DELETED_CELL])


@simulated
async def test_nearly_full_store_commits_a_checkpoint_of_saved_cells_but_refuses_new_work():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await create_garbage(user)
        for node in cluster.nodes.values():
            node.disk.free_bytes = RESERVED_BYTES - 1
        await user.verify_checkpoint(await user.run_notebook("both", KEPT_CELL, DELETED_CELL))
        with pytest.raises(StorageFullError):
            await user.run_notebook("new", (100,))


@pytest.mark.parametrize("seed", range(8))
@simulated
async def test_gc_under_faults_loses_nothing_while_no_blob_backfill_finishes(monkeypatch, seed):
    async with create_gc_cluster(seed, store_count=3 + seed % 2) as cluster:
        block_blob_backfill(monkeypatch)
        workload = Workload(cluster)
        actions = [workload.run_notebook] * 2 + [workload.prune_notebook, SimulatedUser.collect_garbage]
        users = [await SimulatedUser.connect(cluster) for _ in actions]
        tasks = asyncio.gather(*map(workload.repeat_action, actions, users))
        for _ in range(5):
            node = cluster.random.choice(list(cluster.nodes.values()))
            node.crash()
            await asyncio.sleep(cluster.random.uniform(0, 6))
            node.start()
            await asyncio.sleep(cluster.random.uniform(0, 3))
        assert not cluster.placement.is_clean
        workload.is_running = False
        await tasks
        monkeypatch.undo()
        await cluster.recover()

        for name in NAMES:
            for run in await users[0].catalog.get_log(name):
                await users[0].verify_checkpoint(run.checkpoint)
        assert await users[0].find_problems() == []


async def restart_repeatedly(node):
    while True:
        node.crash()
        await asyncio.sleep(2)
        node.start()
        await asyncio.sleep(5)


def delay_phases(monkeypatch, delay):
    run_phase = TraversalDriver.run_phase

    async def run_delayed_phase(self, phase):
        await asyncio.sleep(delay)
        await run_phase(self, phase)

    monkeypatch.setattr(TraversalDriver, "run_phase", run_delayed_phase)


@pytest.mark.parametrize("node_index", range(4))
@simulated
async def test_cycle_that_outlasts_a_flapping_nodes_uptime_finishes(monkeypatch, node_index):
    async with create_gc_cluster(store_count=4) as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await create_garbage(user)
        delay_phases(monkeypatch, 3)
        flapping = asyncio.create_task(restart_repeatedly(cluster.nodes[f"store-{node_index}"]))
        assert (await user.collect_garbage()).reclaimed_entries == len(DELETED_CELL) + 1
        assert await user.find_problems() == []
        flapping.cancel()
        await cluster.recover()
        await user.verify_checkpoint(checkpoint)


@simulated
async def test_deferred_node_rejoins_when_a_partition_needs_it():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await create_garbage(user)
        director, deferred, other = cluster.nodes.values()
        with director.store.maintenance.keep_open():
            for _ in range(2):
                deferred.crash()
                await asyncio.sleep(10)
                deferred.start()
                await asyncio.sleep(10)
            assert not cluster.placement.members[deferred.id].is_up
            other.crash()
            await wait_until(lambda: cluster.placement.members[deferred.id].is_up)
            await user.verify_checkpoint(checkpoint)
