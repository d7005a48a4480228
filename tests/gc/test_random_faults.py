"""Seeded runs of users, exporters, GC and compaction while store nodes and the network fail."""

import asyncio
import contextlib
import itertools
import os

import pytest

from recell.cluster.catalog_messages import NotebookNotFoundError, PinKind
from recell.cluster.catalog_tables import SESSIONS
from recell.cluster.change_logs import make_log_keys
from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.gc.mark_log import decode_chunk
from recell.cluster.replication.records import decode_records
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import ClusterUnavailableError, SessionExpiredError
from tests.support.gc_simulation import SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulated_disk import simulate_cold_index
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import simulated

SEED_COUNT = int(os.environ.get("RECELL_TEST_GC_SEEDS", 12))
NAMES = ["first", "second", "third"]
HISTORY_KEYS = [make_key(EntryKind.TASK, compute_fingerprint(("history", index))) for index in range(24)]


class Workload:
    """Few distinct cells and frequent deletions make most hits land on garbage."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.random = cluster.random
        self.is_running = True

    async def repeat_action(self, action, user):
        while self.is_running:
            with contextlib.suppress(ClusterUnavailableError, SessionExpiredError, NotebookNotFoundError):
                await action(user)
            await asyncio.sleep(self.random.random() * self.random.choice([0.05, 1.5]))

    async def run_notebook(self, user):
        starts = self.random.sample(range(0, 40, 4), 2)
        await user.run_notebook(
            self.random.choice(NAMES), *(tuple(range(start, start + 8)) for start in starts)
        )

    async def move_variants(self, user):
        """Publish a new or archived variant, then archive or retire the others, which stamps no blob."""
        key, *other_keys = self.random.sample(HISTORY_KEYS, 3)
        version = self.random.randrange(30)
        await user.catalog.open_session()
        try:
            await user.store.lookup(other_keys)
            result = await user.put_result(int.from_bytes(key) + version)
            (entries,) = await user.store.publish([(key, Entry(compute_fingerprint(version), result))])
            entries = [entry for entry in entries if not entry.flags]
            if self.random.random() < 0.2:
                await user.store.discard([(key, entries[0])])
            await user.archive_variants(key, *(entry.variant for entry in entries))
        finally:
            await user.catalog.close_session()

    async def prune_notebook(self, user):
        await user.catalog.prune(self.random.choice(NAMES), self.random.choice([0, 0, 1]))
        if self.random.random() < 0.3:
            self.cluster.clock_offset += (step := self.random.choice([-100, 1000]))
            if step > 0:
                self.expire_sessions()

    def expire_sessions(self):
        state = self.cluster.coordinator_state
        state.apply_transaction(
            {}, {key: None for key in state.records if key.startswith(SESSIONS.prefix)}, ()
        )

    async def export_notebook(self, user):
        # A request that timed out may still arrive, so pins with one id would interfere.
        pin_id = self.random.randbytes(8).hex()
        pin = await user.catalog.pin(pin_id, PinKind.EXPORT, self.random.choice(NAMES))
        await asyncio.sleep(self.random.random())
        await user.verify_checkpoint(pin.run.checkpoint, with_entries=False)
        await user.catalog.unpin(pin_id)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@simulated
async def test_gc_under_faults_keeps_checkpoints_and_finally_frees_everything(seed):
    async with create_gc_cluster(seed, store_count=3 + seed % 2) as cluster:
        workload = Workload(cluster)
        actions = [workload.run_notebook, workload.export_notebook, workload.move_variants] * 2
        actions += [workload.prune_notebook, SimulatedUser.collect_garbage]
        users = [await SimulatedUser.connect(cluster) for _ in actions]
        tasks = asyncio.gather(*map(workload.repeat_action, actions, users))
        faults = FaultInjector(cluster)
        for _ in range(4):
            await asyncio.sleep(3)
            await faults.run(3)
            await cluster.recover()
        workload.is_running = False
        await tasks

        user = users[0]
        for name in NAMES:
            for run in await user.catalog.get_log(name):
                await user.verify_checkpoint(run.checkpoint)
        assert await user.find_problems() == []

        for ref in await user.catalog.list_notebooks():
            await user.catalog.prune(ref.head.name, 0)
        for pin in await user.catalog.list_pins():
            await user.catalog.unpin(pin.pin_id)
        await asyncio.sleep(5)
        workload.expire_sessions()
        assert (await user.collect_garbage()).live_bytes == 0
        partition_count = len(user.store.routes.primaries)
        log_keys = set(make_log_keys(range(partition_count), partition_count))  # They are permanent.
        for node in cluster.nodes.values():
            records = {key: item for key, item in node.storage.engine.scan_records() if key not in log_keys}
            assert node.storage.engine.scan_digests() == []
            # Each partition also keeps one chunk without marks, which has the version of its last scan.
            assert {key[0] for key in records} <= {EntryKind.GC_MARKS}
            assert len(cluster.placement.get_indexes(records)) == len(
                {*cluster.placement.get_indexes(records)}
            )
            assert not any(
                decode_chunk(item.variant).groups for (item,) in decode_records([*records.values()])
            )


@pytest.mark.parametrize("seed", range(SEED_COUNT // 6))
def test_gc_that_waits_for_index_pages_keeps_checkpoints(seed, monkeypatch):
    simulate_cold_index(monkeypatch)
    test_gc_under_faults_keeps_checkpoints_and_finally_frees_everything(seed)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@simulated
async def test_entries_that_move_throughout_each_phase_keep_their_blobs(monkeypatch, seed):
    run_phase, phase_numbers = TraversalDriver.run_phase, itertools.count()

    async def run_phase_and_move(self, phase):
        assert next(phase_numbers) < 120, "the moves keep a trace from ending"
        moves = [asyncio.create_task(workload.move_variants(user)) for user in users]
        await asyncio.wait(moves, timeout=cluster.random.choice([0, 0.02, None]))
        await asyncio.gather(run_phase(self, phase), *moves)

    async with create_gc_cluster(seed) as cluster:
        workload = Workload(cluster)
        admin, *users = [await SimulatedUser.connect(cluster) for _ in range(3)]
        for _ in range(4):
            with monkeypatch.context() as patch:
                patch.setattr(TraversalDriver, "run_phase", run_phase_and_move)
                await admin.collect_garbage(cluster.random.choice([0, 0, 100]))
            assert await admin.find_problems() == []
            cluster.clock_offset += 1000
