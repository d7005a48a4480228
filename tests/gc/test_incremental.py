"""Cycles that reuse the marks of earlier ones, and cycles and checks that continue after a failover."""

import asyncio
import itertools

import pytest

from recell.cluster.gc import cycles, inventory, messages
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.gc.inventory import Inventory
from recell.cluster.gc.messages import GcMode, GcRequest, Phase
from recell.cluster.gc.scan import Scanner
from recell.cluster.gc.sweep import Sweeper
from recell.cluster.gc.tracing import Tracer
from recell.cluster.gc.traversal import Traversal
from recell.cluster.variants import lookup_variants
from recell.formats.content import Payload, get_digest, pack_links
from recell.formats.entry import DIGEST_ONLY, Entry, EntryKind, make_key
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.formats.task_tree import TaskTable
from recell.storage.engine import RESERVED_BYTES
from tests.gc.test_random_faults import NAMES, SEED_COUNT, Workload
from tests.support.gc_simulation import DataLost, SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import run_simulation, simulated

DAY = 86400
CELL, OTHER_CELL = tuple(range(12)), tuple(range(20, 32))


async def collect_after(user, day_count):
    """Run a routine cycle with a retention of one day, which must reuse the marks."""
    user.cluster.clock_offset += day_count * DAY
    report = await user.run_routine_cycle(DAY)
    assert not report.is_full
    return report


async def restart_nodes(cluster):
    for node in cluster.nodes.values():
        node.crash()
    await cluster.recover()


@simulated
async def test_routine_cycle_examines_only_what_has_changed_or_is_due():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        old_checkpoint = await user.run_notebook("old", tuple(range(100, 300)))
        cluster.clock_offset += 2 * DAY
        assert (await user.run_routine_cycle(DAY)).examined_objects > 1000
        assert (await collect_after(user, 0)).examined_objects == 0

        new_checkpoint = await user.run_notebook("new", CELL)
        for task in OTHER_CELL:
            await user.run_task(task)
        for day_count, reclaimed_count in [(0.5, 0), (2, len(OTHER_CELL))]:
            report = await collect_after(user, day_count)
            assert report.examined_objects < 200 and report.reclaimed_entries == reclaimed_count
        full_report = await user.collect_garbage(is_dry_run=True)
        assert full_report.reclaimed_bytes == 0
        assert (report.live_bytes, report.live_blobs) == (full_report.live_bytes, full_report.live_blobs)
        for checkpoint in (old_checkpoint, new_checkpoint):
            await user.verify_checkpoint(checkpoint)


@pytest.mark.parametrize(
    ("day_count", "gc_request", "is_full"),
    [
        (2, GcRequest(DAY, mode=GcMode.ROUTINE), False),
        (8, GcRequest(DAY, mode=GcMode.ROUTINE), True),
        (2, GcRequest(DAY), True),
    ],
)
@simulated
async def test_deleted_notebook_is_reclaimed_by_a_command_or_within_a_week(day_count, gc_request, is_full):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("deleted", CELL)
        assert (await user.collect_garbage(DAY)).is_full
        assert not (await user.collect_garbage(DAY)).is_full
        await user.catalog.prune("deleted", 0)
        await collect_after(user, 0)
        cluster.clock_offset += day_count * DAY
        report = await call_collector(user.store, messages.COLLECT, gc_request)
        assert report.is_full == is_full == (report.live_bytes == 0)


async def write_after_a_cycle(user):
    """The entry is published long after its blobs were written."""
    await user.catalog.open_session()
    entry = Entry(b"", await user.put_result(0))
    await user.run_routine_cycle(DAY)
    user.cluster.clock_offset += 0.9 * DAY
    await user.publish(EntryKind.TASK, 0, entry)
    await user.catalog.close_session()
    await collect_after(user, 0.5)
    await user.verify_contents(entry.result)


async def reuse_due_entry(user):
    entry = await user.run_task(0)
    await user.run_routine_cycle(DAY)
    await user.catalog.open_session()
    await user.run_task(0)
    await collect_after(user, 2)
    await user.verify_contents(entry.result)


async def commit_tasks(user, table):
    await user.catalog.open_session()
    cell = await user.run_cell(())
    entry = Entry(b"", cell.entry.result, tasks=await user.put(encode_record([table])))
    await user.commit("notebook", await user.put_checkpoint(type(cell)(cell.kind, cell.fingerprint, entry)))
    await user.catalog.close_session()


async def archive_marked_variant(user, restarts_nodes=False):
    key, variants = make_key(EntryKind.TASK, compute_fingerprint(0)), [bytes([item]) * 32 for item in (1, 2)]
    old = Entry(variants[0], await user.put_result(0))
    await user.store.publish([(key, old)])
    await commit_tasks(user, TaskTable("task", [compute_fingerprint(0)], variants[:1], [old.result]))
    await user.run_routine_cycle(DAY)
    await user.store.publish([(key, Entry(variants[1], await user.put_result(1)))])
    await user.archive_variants(key, old.variant)
    if restarts_nodes:
        await restart_nodes(user.cluster)
    await collect_after(user, 2)
    if await lookup_variants(user.store, [(key, old.variant)]) != [old]:
        raise DataLost("the archived entry of a checkpoint is missing")


async def upload_marked_blob(user):
    """A result that was known only by its digest is computed again, and references a new blob."""
    child_payload = Payload([bytes(1000)])
    parent_payload = Payload([b"parent"], pack_links([build_tree(child_payload).content]))
    result = build_tree(parent_payload).content
    await user.publish(EntryKind.TASK, 0, Entry(b"", result, flags=DIGEST_ONLY))
    await commit_tasks(user, TaskTable("task", [compute_fingerprint(0)], [b""], [result]))
    await user.run_routine_cycle(DAY)
    await user.put(child_payload)
    await user.put(parent_payload)
    await collect_after(user, 2)
    await user.verify_contents(result)


async def restart_between_cycles(user):
    """The second cycle finds the checkpoint traced, if only in some partitions."""
    checkpoint = await user.run_notebook("notebook", CELL)
    await user.run_routine_cycle(DAY)
    replicas = user.cluster.get_replicas(get_digest(checkpoint))
    next(node for node in user.cluster.nodes.values() if node not in replicas).crash()
    await user.cluster.recover()
    await collect_after(user, 2)
    await user.verify_checkpoint(checkpoint)


def do_nothing(*arguments):
    return False


def ignore_record_versions(self, partition, key, chunk, load=Traversal._load_chunk):
    is_traced, partition.scanned_version = load(self, partition, key, chunk), b"\xff"
    return is_traced


def ignore_traced_chunks(self, partition, key, chunk, load=Traversal._load_chunk):
    self.table.raise_marks = do_nothing
    is_traced = load(self, partition, key, chunk)
    del self.table.raise_marks
    return is_traced


# Each scenario, and the attribute replacement that makes it lose data.
DEFECTS = {
    "recent_entry_marks_nothing": (
        write_after_a_cycle,
        (Scanner, "_mark_recent_entries", do_nothing),
    ),
    "survivor_marks_nothing": (reuse_due_entry, (Sweeper, "_mark_survivors", do_nothing)),
    "changed_key_is_not_traced": (archive_marked_variant, (Scanner, "_trace_changed_keys", do_nothing)),
    "writes_are_not_recorded": (
        write_after_a_cycle,
        (Inventory, "record_writes", do_nothing),
    ),
    "new_primary_ignores_versions": (
        lambda user: archive_marked_variant(user, restarts_nodes=True),
        (Traversal, "_load_chunk", ignore_record_versions),
    ),
    "absent_blob_counts_as_traced": (upload_marked_blob, (Tracer, "_defer_marks", do_nothing)),
    "marks_are_not_loaded": (restart_between_cycles, (Traversal, "_load_chunk", ignore_traced_chunks)),
}


def run_scenario(scenario):
    async def run_on_cluster():
        async with create_gc_cluster() as cluster:
            await scenario(await SimulatedUser.connect(cluster))

    run_simulation(run_on_cluster())


@pytest.mark.parametrize("name", DEFECTS)
def test_scenario_loses_data_only_with_its_defect(name, monkeypatch):
    scenario, *replacements = DEFECTS[name]
    run_scenario(scenario)
    for replacement in replacements:
        monkeypatch.setattr(*replacement)
    with pytest.raises(DataLost):
        run_scenario(scenario)


@simulated
async def test_coordinator_that_lost_a_full_cycle_causes_another():
    async with create_gc_cluster() as cluster:
        user, state = await SimulatedUser.connect(cluster), cluster.coordinator_state
        await user.run_notebook("notebook", CELL)
        await user.run_routine_cycle(DAY)
        earlier_record = state.records["gc/progress/gc"]
        await user.collect_garbage()
        state.apply_transaction({}, {"gc/progress/gc": earlier_record.value}, ())
        assert (await user.run_routine_cycle(DAY)).is_full


@simulated
async def test_longer_retention_discards_the_marks():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_routine_cycle(DAY)
        assert (await user.run_routine_cycle(2 * DAY)).is_full


@simulated
async def test_more_changes_than_a_node_remembers_are_found_by_a_scan(monkeypatch):
    monkeypatch.setattr(inventory, "MAX_CHANGED_NAMES", 4)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_routine_cycle(DAY)
        checkpoint = await user.run_notebook("notebook", CELL)
        for task in OTHER_CELL:
            await user.run_task(task)
        assert (await collect_after(user, 2)).reclaimed_entries == len(OTHER_CELL)
        await user.verify_checkpoint(checkpoint)


@simulated
async def test_nodes_without_room_for_marks_collect_and_check():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await user.run_notebook("notebook", CELL)
        await user.run_task(100)
        for node in cluster.nodes.values():
            node.disk.free_bytes = RESERVED_BYTES // 4
        assert (await user.collect_garbage()).reclaimed_entries == 1
        assert await user.find_problems() == []
        await user.verify_checkpoint(checkpoint)


@pytest.mark.parametrize("is_check", [False, True])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_command_repeats_no_finished_phase_after_failovers(monkeypatch, seed, is_check):
    run_phase, finished_phases, interrupted = TraversalDriver.run_phase, [], asyncio.Event()

    async def interrupt_every_other_phase(self, phase):
        attempt = asyncio.ensure_future(run_phase(self, phase))
        if len(finished_phases) > len(failures):
            failures.append(phase)
            await asyncio.sleep(cluster.random.uniform(0, 0.01))
            interrupted.set()
        try:
            await attempt
        finally:
            attempt.cancel()
        finished_phases.append(phase)

    async def restart_nodes_in_turn():
        for node in itertools.cycle(list(cluster.nodes.values())):
            await interrupted.wait()
            interrupted.clear()
            node.crash()
            await cluster.recover()

    async with create_gc_cluster(seed) as cluster:
        user, failures = await SimulatedUser.connect(cluster), []
        checkpoint = await user.run_notebook("notebook", CELL, OTHER_CELL)
        expected = await call_collector(user.store, messages.CHECK, None)
        with monkeypatch.context() as patch:
            patch.setattr(TraversalDriver, "run_phase", interrupt_every_other_phase)
            restarts = asyncio.create_task(restart_nodes_in_turn())
            report = await (
                call_collector(user.store, messages.CHECK, None) if is_check else user.collect_garbage()
            )
            restarts.cancel()
        assert len(failures) > 3
        if is_check:
            assert (report.verified_entries, report.problems) == (expected.verified_entries, [])
        # GC runs a second cycle for the partitions whose primaries have changed.
        assert finished_phases.count(Phase.VERIFY if is_check else Phase.SCAN) <= 3
        await cluster.recover()
        await user.verify_checkpoint(checkpoint)


@pytest.mark.parametrize("seed", range(SEED_COUNT // 4))
@simulated
async def test_routine_cycles_under_faults_lose_nothing_and_leave_only_removed_roots(monkeypatch, seed):
    """Exports, commits, reuse and moving entries race cycles that never discard their marks."""

    async def collect_and_age(user):
        cluster.clock_offset += cluster.random.choice([600, 3600, 4 * 3600])
        reports.append(await user.run_routine_cycle(60))

    async def write_script_results(user):
        await user.catalog.open_session()
        try:
            entry = await user.run_task(cluster.random.randrange(1000, 1030))
            await asyncio.sleep(cluster.random.random())
            await user.catalog.commit(f"script-{seed}", await user.put_checkpoint(), "run")
            await user.verify_contents(entry.result)
        finally:
            await user.catalog.close_session()

    async def run_new_notebook(user):
        start = 2000 + 4 * next(run_numbers)
        await user.run_notebook(cluster.random.choice(NAMES), tuple(range(start, start + 6)))

    monkeypatch.setattr(cycles, "FULL_CYCLE_INTERVAL", 1e9)
    async with create_gc_cluster(seed, store_count=3 + seed % 2) as cluster:
        workload, reports, run_numbers = Workload(cluster), [], itertools.count()
        workload.expire_sessions = lambda: None
        actions = [workload.run_notebook, workload.export_notebook, workload.move_variants]
        actions += [run_new_notebook, write_script_results, workload.prune_notebook, collect_and_age]
        users = [await SimulatedUser.connect(cluster) for _ in actions]
        tasks = asyncio.gather(*map(workload.repeat_action, actions, users))
        for _ in range(4):
            await asyncio.sleep(3)
            await FaultInjector(cluster).run(3)
            await cluster.recover()
        workload.is_running = False
        await tasks

        user = users[0]
        await asyncio.sleep(5)
        Workload.expire_sessions(workload)
        cluster.clock_offset += DAY
        routine_report = await user.run_routine_cycle(60)
        assert not routine_report.is_full and sum(report.reclaimed_entries for report in reports)
        for name in NAMES:
            for run in await user.catalog.get_log(name):
                await user.verify_checkpoint(run.checkpoint)
        assert await user.find_problems() == []
        full_report = await user.collect_garbage()
        assert routine_report.live_blobs == full_report.live_blobs + full_report.reclaimed_blobs


@simulated
async def test_command_that_reuses_marks_returns_the_disk_space_of_a_small_deletion():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("large", tuple(range(100, 300)))
        await user.collect_garbage(DAY)
        await user.run_task(0)
        cluster.clock_offset += 2 * DAY
        report = await user.collect_garbage(DAY)
        assert not report.is_full and 0 < report.reclaimed_bytes < report.live_bytes / 100
        assert report.freed_disk_bytes >= 2 * report.reclaimed_bytes


@simulated
async def test_marks_of_data_that_a_long_session_holds_stay_bounded(monkeypatch):
    """Each cycle marks the references of a stamped entry again, with a higher time."""

    def measure_mark_bytes():
        engines = [node.storage.engine for node in cluster.nodes.values()]
        return sum(
            len(row[1]) for engine in engines for row in engine.scan_records(kinds=[EntryKind.GC_MARKS])
        )

    monkeypatch.setattr(cycles, "MIN_EXAMINED_LIMIT", 0)
    async with create_gc_cluster() as cluster:
        user, sizes = await SimulatedUser.connect(cluster), []
        await user.catalog.open_session()
        entries = [await user.run_task(task) for task in CELL]
        cluster.clock_offset += 2 * DAY
        for _ in range(12):
            await user.run_routine_cycle(DAY)
            sizes.append(measure_mark_bytes())
        assert max(sizes) <= 6 * sizes[0]
        await user.verify_contents(*(entry.result for entry in entries))
