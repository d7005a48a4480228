"""GC beside one session that outlasts failovers: it keeps what the session used, and reclaims the rest."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from recell.cluster.gc import guard
from recell.cluster.gc.guard import GcGuard, GcState, StampCoverage
from recell.cluster.gc.stamp_slots import StampSlots
from recell.cluster.gc.stamp_transfer import PENDING_TRANSFERS_METRIC, StampTransfer
from recell.formats.entry import EntryKind
from recell.formats.errors import ClusterUnavailableError
from recell.server import administration
from tests.gc.test_degraded_cluster import restart_repeatedly
from tests.gc.test_random_faults import SEED_COUNT
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import simulated

OLD_TASKS, REUSED_TASKS, NEW_TASKS = range(60), range(20), range(100, 120)


async def start_long_run(cluster):
    """Return an administrator, and a user whose open session may reuse the unreferenced OLD_TASKS."""
    admin, user = await SimulatedUser.connect(cluster), await SimulatedUser.connect(cluster)
    for task in OLD_TASKS:
        await admin.run_task(task)
    await admin.collect_garbage(keep_unused=3600)
    await user.catalog.open_session()
    return admin, user


async def verify_tasks(admin, entries):
    await admin.verify_contents(*(entry.result for entry in entries.values()))
    assert {task: await admin.lookup(EntryKind.TASK, task) for task in entries} == entries


async def kill_node(cluster):
    cluster.nodes["store-1"].crash()
    await cluster.wait_until_stable()


async def restart_nodes_in_turn(cluster):
    for node in cluster.nodes.values():
        node.crash()
        await cluster.recover()
        await asyncio.sleep(1)


async def drain_node(cluster):
    await (await cluster.connect_client()).change_member("store-1", "drain")
    await asyncio.sleep(20)


async def add_node(cluster):
    cluster.add_node().start()
    await asyncio.sleep(20)


@pytest.mark.parametrize(
    ("change_nodes", "uses_slots"),
    [
        (kill_node, False),
        (restart_nodes_in_turn, False),
        (drain_node, False),
        (add_node, False),
        (add_node, True),
    ],
)
@simulated
async def test_session_from_before_a_failover_protects_only_what_it_used(
    monkeypatch, change_nodes, uses_slots
):
    if uses_slots:
        monkeypatch.setattr(guard, "MAX_STAMP_COUNT", 0)
    async with create_gc_cluster(store_count=4) as cluster:
        admin, user = await start_long_run(cluster)
        entries = {task: await user.run_task(task) for task in [*REUSED_TASKS, *NEW_TASKS]}
        await change_nodes(cluster)
        assert (await admin.collect_garbage()).reclaimed_entries == len(OLD_TASKS) - len(REUSED_TASKS)
        await verify_tasks(admin, entries)


@simulated
async def test_returning_node_reports_its_pending_stamp_transfers(monkeypatch):
    def refuse_request(*_):
        raise ClusterUnavailableError("the transfer is delayed")

    async with create_gc_cluster() as cluster:
        await start_long_run(cluster)
        node = cluster.nodes["store-1"]
        with monkeypatch.context() as patch:
            patch.setattr(GcGuard, "read_stamps", refuse_request)
            node.crash()
            await cluster.recover()
            transfer = StampTransfer(node.store)
            assert transfer.get_metrics()[PENDING_TRANSFERS_METRIC]
        await asyncio.sleep(10)
        assert not transfer.get_metrics()[PENDING_TRANSFERS_METRIC]


def test_restart_waits_until_no_node_has_a_pending_stamp_transfer(monkeypatch):
    def list_statuses(*_):
        return [[SimpleNamespace(metrics={PENDING_TRANSFERS_METRIC: count})] for count in next(counts)]

    counts = iter([(0, 2), (1, 0), (0, 0)])
    monkeypatch.setattr(administration, "call_all_stores", list_statuses)
    administration.wait_for_stamp_transfers(None)
    assert next(counts, None) is None


@pytest.mark.xfail(reason="stamps are only in the replicas' memory", raises=AssertionError, strict=True)
@simulated
async def test_session_from_before_a_power_loss_protects_only_what_it_used():
    async with create_gc_cluster() as cluster:
        admin, _ = await start_long_run(cluster)
        for node in cluster.nodes.values():
            node.crash()
        await cluster.recover()
        assert (await admin.collect_garbage()).reclaimed_entries == len(OLD_TASKS)


@pytest.mark.parametrize("node_index", range(4))
@simulated
async def test_gc_reclaims_beside_a_long_session_while_a_node_flaps(node_index):
    async with create_gc_cluster(store_count=4) as cluster:
        admin, user = await start_long_run(cluster)
        flapping = asyncio.create_task(restart_repeatedly(cluster.nodes[f"store-{node_index}"]))
        entries = {}
        for task in REUSED_TASKS:
            entries[task] = await user.run_task(task)
            await asyncio.sleep(1)
        assert (await admin.collect_garbage()).live_entries == len(REUSED_TASKS)
        flapping.cancel()
        await cluster.recover()
        await verify_tasks(admin, entries)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@simulated
async def test_random_faults_lose_nothing_that_an_open_session_used(seed):
    async def run_tasks():
        while True:
            task = cluster.random.randrange(200)
            try:
                entries.setdefault(task, await user.run_task(task))
            except ClusterUnavailableError:
                continue
            await asyncio.sleep(cluster.random.random() * 0.3)

    async def collect_repeatedly():
        while True:
            await asyncio.sleep(cluster.random.random() * 5)
            await asyncio.gather(admin.collect_garbage(), return_exceptions=True)

    async with create_gc_cluster(
        seed, store_count=3 + seed % 3, replica_count=2 + (seed % 6 == 5)
    ) as cluster:
        (admin, user), entries = await start_long_run(cluster), {}
        tasks = [asyncio.create_task(run_tasks()), asyncio.create_task(collect_repeatedly())]
        for _ in range(4):
            await FaultInjector(cluster).run(3)
            await cluster.recover()
        for task in tasks:
            assert task.cancel(), task.exception()
        await admin.collect_garbage()
        await verify_tasks(admin, entries)


@pytest.mark.parametrize(("source_fraction", "target_fraction"), [(1, 1), (1, 0.25), (0.25, 1)])
def test_merged_slots_have_the_higher_stamp_at_any_resolution(source_fraction, target_fraction):
    source, target, rng = StampSlots(source_fraction), StampSlots(target_fraction), random.Random(0)
    old_names, new_names, own_names = ([b"\0" + rng.randbytes(31) for _ in range(20)] for _ in range(3))
    source.raise_stamps(old_names + own_names, 3)
    source.raise_stamps(new_names, 5)
    target.raise_stamps(own_names, 7)
    prefixes = range(256)
    while prefixes:
        page_prefixes, page = source.read_page(prefixes)
        target.merge_page(page_prefixes, page)
        prefixes = prefixes[len(page_prefixes) :]
    names = old_names + new_names + own_names
    expected = [set(), set(old_names), {*old_names, *new_names}]
    assert [target.select_below(names, epoch) for epoch in (3, 5, 7)] == expected


def test_node_offers_no_stamps_that_it_has_missed_or_forgotten():
    source = GcGuard()
    source.coverages[0] = StampCoverage(first_version=1, last_version=4, floor=0)
    source.observe(GcState(epoch=9, horizon=8))
    assert source.read_stamps(0, range(256), first_version=5).floor == 7
    assert source.read_stamps(0, range(256), first_version=6) is None
