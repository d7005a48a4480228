"""GC, fsck and unchanged runs while a store node is full, flapping or still being refilled."""

import asyncio

import pytest

from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.reachability import find_missing_contents
from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.maintenance import MIN_DEFERRAL
from recell.cluster.replication.messages import StreamKind
from recell.formats.entry import EntryKind
from recell.formats.errors import ClusterError, ClusterUnavailableError, StorageFullError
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


@pytest.mark.parametrize("node_index", range(4))
@simulated
async def test_every_concurrent_command_finishes_under_load_while_a_node_flaps(monkeypatch, node_index):
    async with create_gc_cluster(node_index, store_count=4) as cluster:
        workload = Workload(cluster)
        writer, *admins = [await SimulatedUser.connect(cluster) for _ in range(9)]
        load = asyncio.create_task(workload.repeat_action(workload.run_notebook, writer))
        delay_phases(monkeypatch, 1)
        flapping = asyncio.create_task(restart_repeatedly(cluster.nodes[f"store-{node_index}"]))

        async def collect_twice(admin):
            for _ in range(2):
                await asyncio.sleep(cluster.random.uniform(0, 10))
                await admin.collect_garbage()

        await asyncio.wait_for(asyncio.gather(*map(collect_twice, admins)), 150)
        flapping.cancel()
        workload.is_running = False
        await cluster.recover()
        await load
        assert await writer.find_problems() == []


@simulated
async def test_equal_requests_share_a_cycle_that_begins_after_them(monkeypatch):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("deleted", DELETED_CELL)
        delay_phases(monkeypatch, 1)
        first = asyncio.create_task(user.collect_garbage())
        await asyncio.sleep(2)
        await user.catalog.prune("deleted", 0)
        reports = await asyncio.gather(first, *map(user.collect_garbage, [86400, 0, 0, 0]))
        assert [report.reclaimed_entries for report in reports] == [0, 0] + [len(DELETED_CELL) + 1] * 3


@simulated
async def test_retry_timeout_excludes_the_time_of_running_cycles(monkeypatch):
    delays = [30, 30, 30]

    async def abort_phase(self, phase):
        await asyncio.sleep(delays.pop() if delays else 0)
        raise ClusterUnavailableError("injected")

    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        user.store.retry_timeout = 20
        monkeypatch.setattr(TraversalDriver, "run_phase", abort_phase)
        with pytest.raises(ClusterUnavailableError, match="unavailable for 20 s"):
            await user.collect_garbage()
        assert not delays


async def start_gc_under_failovers(cluster, monkeypatch, is_dry_run=False):
    user = await SimulatedUser.connect(cluster)
    await create_garbage(user)
    delay_phases(monkeypatch, 10)
    collection = asyncio.create_task(user.collect_garbage(is_dry_run=is_dry_run))
    for _ in range(12):
        await asyncio.sleep(21)
        node = cluster.get_replicas(COLLECTOR_NAME)[0]
        node.crash()
        await asyncio.sleep(2)
        node.start()
    return collection


@simulated
async def test_dry_run_gives_up_while_different_nodes_keep_failing(monkeypatch):
    async with create_gc_cluster() as cluster:
        collection = await start_gc_under_failovers(cluster, monkeypatch, is_dry_run=True)
        with pytest.raises(ClusterError, match="traversal had to start again"):
            await asyncio.wait_for(collection, 1)


@simulated
async def test_gc_finishes_while_different_nodes_keep_failing(monkeypatch):
    async with create_gc_cluster() as cluster:
        collection = await start_gc_under_failovers(cluster, monkeypatch)
        assert (await asyncio.wait_for(collection, 1)).reclaimed_entries


@pytest.mark.parametrize("is_restarted", [False, True])
@simulated
async def test_session_that_began_after_a_failover_protects_only_what_it_used(is_restarted):
    async with create_gc_cluster() as cluster:
        user, other = await SimulatedUser.connect(cluster), await SimulatedUser.connect(cluster)
        await create_garbage(user)
        cluster.nodes["store-1"].crash()
        if is_restarted:
            await cluster.recover()
        await asyncio.sleep(20)
        await other.catalog.open_session()
        entry = await other.lookup(EntryKind.TASK, DELETED_CELL[0])
        assert (await user.collect_garbage()).reclaimed_entries == len(DELETED_CELL)
        await user.verify_contents(entry.result)


@simulated
async def test_recovered_node_rejoins_between_queued_cycles(monkeypatch):
    async with create_gc_cluster(store_count=4) as cluster:
        user, node = await SimulatedUser.connect(cluster), cluster.nodes["store-3"]
        await create_garbage(user)
        delay_phases(monkeypatch, 2)
        cycles = [asyncio.create_task(user.collect_garbage(keep_unused)) for keep_unused in range(6)]
        for _ in range(2):
            node.crash()
            await asyncio.sleep(5)
            node.start()
            await asyncio.sleep(5)
        assert not cluster.placement.members[node.id].is_up
        await asyncio.wait(cycles, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.sleep(3)
        assert cluster.placement.members[node.id].is_up
        await asyncio.gather(*cycles)


@simulated
async def test_node_that_failed_twice_rejoins_during_a_long_cycle(monkeypatch):
    async with create_gc_cluster(store_count=4) as cluster:
        user, node = await SimulatedUser.connect(cluster), cluster.nodes["store-3"]
        await create_garbage(user)
        delay_phases(monkeypatch, 4)
        cycle = asyncio.create_task(user.collect_garbage())
        for _ in range(2):
            node.crash()
            await asyncio.sleep(3)
            node.start()
            await asyncio.sleep(3)
        assert not cluster.placement.members[node.id].is_up
        await asyncio.sleep(MIN_DEFERRAL)
        assert cluster.placement.members[node.id].is_up and not cycle.done()
        assert (await cycle).reclaimed_entries == len(DELETED_CELL) + 1


@simulated
async def test_deferred_node_rejoins_when_a_partition_needs_it():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await create_garbage(user)
        director, deferred, other = cluster.nodes.values()
        with director.store.maintenance.keep_open(), director.store.maintenance.defer_until_exit():
            for _ in range(2):
                deferred.crash()
                await asyncio.sleep(10)
                deferred.start()
                await asyncio.sleep(10)
            assert not cluster.placement.members[deferred.id].is_up
            other.crash()
            await wait_until(lambda: cluster.placement.members[deferred.id].is_up)
            await user.verify_checkpoint(checkpoint)
