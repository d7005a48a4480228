"""The cache of runs returns the coordinator's own snapshots, and reads only the changed notebooks."""

import asyncio

import pytest

from recell.cluster.catalog_cache import CatalogCache
from recell.cluster.catalog_tables import NOTEBOOKS, PINS, RUNS
from recell.cluster.coordinator import Coordinator
from recell.server.catalog_merge import CATALOG_PREFIXES, merge_records
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.coordinator import CoordinatorState
from tests.support.simulation.loop import simulated

PREFIXES = (RUNS.prefix, PINS.prefix)


class RecordingCoordinator(Coordinator):
    """Remembers the complete answer as of each read, and counts the runs that it returns."""

    def __init__(self, state):
        self.state, self.expected, self.run_count = state, {}, 0

    def close(self):
        pass

    async def _execute_transaction(self, conditions, writes, read_prefixes):
        await asyncio.sleep(0.005)
        snapshot = self.state.apply_transaction(conditions, writes, read_prefixes)
        self.expected[self.state.revision] = self.state.apply_transaction({}, {}, PREFIXES)
        assert sum(prefix.startswith(RUNS.prefix) for prefix in read_prefixes) <= 1
        self.run_count += len(snapshot.select_prefix(RUNS.prefix)) if snapshot else 0
        return snapshot


@pytest.mark.parametrize("seed", range(2))
@simulated
async def test_snapshots_are_exact_during_commits_prunes_and_restores(seed):
    async def change_catalog():
        backup = {}
        for _ in range(150):
            name, choice = cluster.random.choice(names), cluster.random.random()
            if choice < 0.7 or not await user.catalog.get_head(name):
                await user.commit(name, b"checkpoint")
            elif choice < 0.95:
                await user.catalog.prune(name, cluster.random.randrange(3))
            else:
                await merge_records(cluster.nodes["store-0"].coordinator, backup, extends_histories=True)
                snapshot = await coordinator.read(*CATALOG_PREFIXES)
                backup = {key: record.value for key, record in snapshot.records.items()}

    async with create_gc_cluster(seed) as cluster:
        user, names = await SimulatedUser.connect(cluster), ["a", "a/b", "ab", "c", "d"]
        coordinator = RecordingCoordinator(cluster.coordinator_state)
        cache = CatalogCache(coordinator, "cluster/instance")
        await user.catalog.open_session()
        changes = asyncio.create_task(change_catalog())
        while not changes.done():
            snapshot = await cache.read(*PREFIXES)
            assert snapshot == coordinator.expected[snapshot.revision]
        await changes
        await cache.read(*PREFIXES)
        await user.commit("new", b"checkpoint")
        coordinator.run_count = 0
        snapshot = await cache.read(*PREFIXES)
        assert (snapshot, coordinator.run_count) == (coordinator.expected[snapshot.revision], 1)


@pytest.mark.parametrize("value", [b"run", None])
@simulated
async def test_change_of_a_run_without_its_ref_is_refused(value):
    cache = CatalogCache(RecordingCoordinator(state := CoordinatorState()), "cluster/instance")
    with pytest.raises(ValueError, match="must also write"):
        await cache.transact({}, {RUNS.make_key("a/b", "run"): value, NOTEBOOKS.make_key("a"): b"ref"})
    assert not state.records
