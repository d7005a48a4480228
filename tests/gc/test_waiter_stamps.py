"""A task queue stamps a new entry for every session that waits for it."""

from recell.cluster.gc.roots import begin_cycle
from recell.cluster.store_client import StoreClient
from recell.cluster.store_service import StoreService
from recell.formats.digest import hash_parts
from recell.formats.entry import EntryKind, make_key
from tests.execution.test_simulated_claims import Workload
from tests.support.simulation.loop import simulated, wait_until


@simulated
async def test_entry_is_stamped_for_a_session_that_joined_the_running_task(monkeypatch):
    workload, key = Workload(seed=0), make_key(EntryKind.TASK, hash_parts(b"0"))
    publish = StoreService.publish
    monkeypatch.setattr(StoreService, "publish", lambda self, items, gc_epoch: publish(self, items, 1))
    async with workload.cluster as cluster:
        await workload.start_worker("worker")
        await workload.submit_tasks("alice", 1)
        await wait_until(lambda: workload.execution_counts)
        primary = cluster.get_replicas(key)[0]
        await begin_cycle(primary.coordinator)
        monkeypatch.setattr(primary.store.guard, "check_epoch", lambda epoch: None)  # Epoch 1 has a session.
        monkeypatch.setattr(StoreClient, "gc_epoch", 2)
        await workload.submit_tasks("bob", 1)
        await wait_until(lambda: workload.results)
        (index,) = cluster.placement.get_indexes([key])
        assert not primary.store.guard.select_unstamped(index, [key], horizon=2)
