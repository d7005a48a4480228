"""Each race is safe as implemented, and loses data when the guard against it is removed."""

import asyncio
import contextlib
import functools
import itertools

import msgspec
import pytest

from recell.cluster import catalog_service
from recell.cluster.catalog_messages import NotebookNotFoundError, PinKind, SessionRecord
from recell.cluster.catalog_service import CatalogService
from recell.cluster.catalog_tables import PINS, RUNS, SESSIONS
from recell.cluster.gc import cycles, guard, messages, roots, traversal, traversal_service
from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.gc.guard import GcGuard
from recell.cluster.gc.messages import Phase
from recell.cluster.gc.progress import ProgressRecord
from recell.cluster.gc.roots import Roots, begin_cycle
from recell.cluster.gc.sweep import Sweeper
from recell.cluster.gc.traversal import Traversal
from recell.cluster.placement import Partition
from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.messages import WRITE, WriteBatch
from recell.cluster.replication.primary import Primary
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.stream import WriteStream
from recell.cluster.store_service import StoreService
from recell.formats.content import get_digest
from recell.formats.digest import DIGEST_SIZE
from recell.formats.entry import KEY_SIZE, Entry, EntryKind, make_key
from recell.formats.errors import ClusterError, SessionExpiredError
from recell.storage.compaction import compact_packs
from recell.storage.engine import RESERVED_BYTES
from recell.storage.node_storage import AsyncStorage
from tests.support.gc_simulation import DataLost, SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.loop import run_simulation

CELL = tuple(range(12))


class Races:
    """`user` has the session under test. `other` collects garbage and verifies, with no session."""

    def __init__(self, user, other, monkeypatch):
        self.cluster, self.user, self.other, self.monkeypatch = user.cluster, user, other, monkeypatch

    def interleave(self, owner, method_name, is_selected, action):
        """Await `action()` before the first call of the method whose arguments are selected."""
        original, actions = getattr(owner, method_name), [action]

        async def call_after_action(instance, *arguments):
            if actions and is_selected(*arguments):
                await actions.pop()()
            return await original(instance, *arguments)

        self.monkeypatch.setattr(owner, method_name, call_after_action)

    def interleave_catalog_write(self, table, action):
        def is_selected(snapshot, keys, writes):
            return any(key.startswith(table.prefix) for key in writes)

        self.interleave(CatalogService, "_write_if_unchanged", is_selected, action)

    def set_free_space(self, has_space):
        for node in self.cluster.nodes.values():
            node.disk.free_bytes = 1 << 40 if has_space else RESERVED_BYTES - 1

    async def create_garbage(self):
        checkpoint = await self.other.run_notebook("old", CELL)
        await self.other.collect_garbage()
        await self.other.catalog.prune("old", 0)
        return checkpoint

    async def reuse_cell_then_collect(self):
        await self.create_garbage()
        await self.user.catalog.open_session()
        checkpoint = await self.user.put_checkpoint(await self.user.run_cell(CELL))
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(checkpoint)

    async def reuse_cell_between_sweeps(self):
        await self.create_garbage()
        await self.user.catalog.open_session()
        cells = []

        async def run_cell():
            cells.append(await self.user.run_cell(CELL))

        self.interleave(
            TraversalDriver, "run_phase", lambda phase: phase is Phase.SWEEP_CELL_ENTRIES, run_cell
        )
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(await self.user.put_checkpoint(*cells))

    async def deduplicate_then_collect(self):
        await self.create_garbage()
        await self.user.catalog.open_session()
        result = await self.user.put_result(CELL[0])
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def restart_then_collect(self):
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        for node in self.cluster.nodes.values():
            node.crash()
        await self.cluster.recover()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def fail_over_then_collect(self):
        await self.other.collect_garbage()
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        self.cluster.get_replicas(get_digest(result))[0].crash()
        await self.cluster.wait_until_stable()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def restart_in_turn_then_collect(self):
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        for node in self.cluster.nodes.values():
            node.crash()
            await self.cluster.recover()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def lose_both_replicas_then_collect(self):
        """No transfer succeeds, so no node has the partition's stamps in the end."""
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        self.monkeypatch.setattr(GcGuard, "read_stamps", do_nothing)
        for node in self.cluster.get_replicas(get_digest(result)):
            node.crash()
            await self.cluster.wait_until_stable()
            node.start()
            await self.cluster.wait_until_stable()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def recover_unconfirmed_discard_then_collect(self):
        """Only the primary's disk has the retired entry, whose result the session holds."""
        await self.other.run_task(0)
        await self.other.collect_garbage(keep_unused=3600)
        await self.user.catalog.open_session()
        entry, key = await self.user.run_task(0), make_key(EntryKind.TASK, compute_fingerprint(0))
        primary = self.cluster.get_replicas(key)[0]
        self.interleave(
            WriteStream, "_deliver_batch", lambda pending: key in pending.batch.records, asyncio.Event().wait
        )
        discard = asyncio.create_task(self.other.store.discard([(key, entry)]))
        await asyncio.sleep(0.5)
        discard.cancel()
        primary.crash()
        await self.cluster.recover()
        await self.other.collect_garbage()
        await self.other.verify_contents(entry.result)

    async def expire_and_collect(self):
        self.user.expire_session()
        await self.other.collect_garbage()

    async def publish_after_expiry(self):
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        await self.expire_and_collect()
        with contextlib.suppress(SessionExpiredError):
            await self.user.publish(EntryKind.TASK, 0, Entry(b"", result))
            await self.other.verify_contents(result)

    async def commit_after_expiry(self):
        await self.user.catalog.open_session()
        checkpoint = await self.user.put_checkpoint(await self.user.run_cell(CELL))
        await self.expire_and_collect()
        with contextlib.suppress(SessionExpiredError):
            await self.user.commit("notebook", checkpoint)
            await self.other.verify_checkpoint(checkpoint)

    async def expire_during_commit(self):
        self.interleave_catalog_write(RUNS, self.expire_and_collect)
        with contextlib.suppress(SessionExpiredError):
            await self.other.verify_checkpoint(await self.user.run_notebook("notebook", CELL))

    async def collect_during_registration(self):
        async def collect_twice():
            await self.other.collect_garbage()
            await self.other.collect_garbage()

        self.interleave_catalog_write(SESSIONS, collect_twice)
        await self.other.verify_checkpoint(await self.user.run_notebook("notebook", CELL))

    async def delete_and_collect(self):
        await self.other.catalog.prune("notebook", 0)
        await self.other.collect_garbage()

    async def delete_during_pin(self):
        checkpoint = await self.user.run_notebook("notebook", CELL)
        self.interleave_catalog_write(PINS, self.delete_and_collect)
        with contextlib.suppress(NotebookNotFoundError):
            await self.user.catalog.pin("export", PinKind.EXPORT, "notebook")
            await self.other.verify_checkpoint(checkpoint)

    async def pause_export_for_a_year(self):
        checkpoint = await self.user.run_notebook("notebook", CELL)
        await self.user.catalog.pin("export", PinKind.EXPORT, "notebook")
        self.cluster.clock_offset += 365 * 86400
        await self.delete_and_collect()
        await self.other.verify_checkpoint(checkpoint)

    async def fail_over_with_deletion_in_flight(self, is_from_aborted_cycle=False, has_space=False):
        """The backup never hears of an entry's deletion, then becomes its primary."""
        await self.user.run_notebook("notebook", (1000,))
        await self.user.catalog.open_session()
        for task in itertools.count():
            key, entry = make_key(EntryKind.TASK, compute_fingerprint(task)), await self.user.run_task(task)
            primary = self.cluster.get_replicas(key)[0]
            if primary not in self.cluster.get_replicas(get_digest(entry.result)):
                break
        await self.user.catalog.close_session()
        self.cluster.network.is_held = lambda sender, method, body: (
            sender.host == primary.host
            and method == WRITE.encoded_name
            and key in msgspec.msgpack.decode(body, type=WriteBatch).records
        )
        if is_from_aborted_cycle:
            self.set_free_space(has_space)  # Replicated marks would commit the deletion too.
            primary.process.spawn(primary.store.delete([key], []))
        cycle = asyncio.create_task(self.other.collect_garbage())
        await asyncio.wait([cycle], timeout=1)
        cycle.cancel()
        self.set_free_space(True)
        primary.crash()
        await self.cluster.wait_until_stable()
        if await self.other.lookup(EntryKind.TASK, task):
            await self.other.verify_contents(entry.result)

    async def drain_node(self):
        await self.user.store.change_member("store-1", "drain")
        await asyncio.sleep(10)

    async def move_partitions_before_blob_sweep(self):
        """A new primary has none of its partition's marks in memory."""
        checkpoint = await self.user.run_notebook("notebook", CELL)

        self.interleave(
            TraversalDriver, "run_phase", lambda phase: phase is Phase.SWEEP_BLOBS, self.drain_node
        )
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(checkpoint)

    async def move_partitions_without_replicated_marks(self):
        """The disks have no room for marks, so a new primary cannot continue the trace."""
        checkpoint = await self.user.run_notebook("notebook", CELL)
        self.set_free_space(False)

        async def free_space_and_drain():
            self.set_free_space(True)
            await self.drain_node()

        self.interleave(TraversalDriver, "run_phase", lambda phase: True, free_space_and_drain)
        try:
            await self.other.collect_garbage()
        finally:  # A loss also fails the cycle that is repeated for the moved partitions.
            await self.other.verify_checkpoint(checkpoint)

    async def reuse_entries_on_six_nodes(self):
        """Return results that only their stamped entries protect."""
        # Some nodes must share no partition with the drained one, or the promotion floor protects all.
        for _ in range(3):
            self.cluster.add_node().start()
        await asyncio.sleep(20)
        for task in range(50):
            await self.other.run_task(task)
        await self.other.collect_garbage(keep_unused=3600)
        await self.user.catalog.open_session()
        return [(await self.user.run_task(task)).result for task in range(50)]

    async def collect_during_recovery(self):
        """A new primary lacks the entries that the backfill has not copied."""
        results = await self.reuse_entries_on_six_nodes()
        self.monkeypatch.setattr(Backfill, "_recover_partition", lambda *_: asyncio.sleep(3600))
        await self.drain_node()
        self.other.store.retry_timeout = 1
        with contextlib.suppress(ClusterError):
            await self.other.collect_garbage()
        await self.other.verify_contents(*results)

    async def deduplicate_after_aborted_cycle(self):
        """No node has seen the epoch of the session. The stamps of a backup take the primary's epoch."""
        await self.create_garbage()
        await begin_cycle(self.cluster.nodes["store-0"].coordinator)
        await self.user.catalog.open_session()
        result = await self.user.put_result(CELL[0])
        self.cluster.get_replicas(get_digest(result))[0].crash()
        await self.cluster.wait_until_stable()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def deduplicate_in_new_then_old_session(self):
        await self.other.catalog.open_session()
        await self.user.collect_garbage()
        await self.user.catalog.open_session()
        result = await self.user.put_result(0)
        await self.other.put_result(0)
        await self.other.catalog.close_session()
        await self.other.collect_garbage()
        await self.other.verify_contents(result)

    async def confirm_right_after_selection(self):
        """A request runs at the primary's first suspension after it has selected garbage."""
        await self.create_garbage()
        await self.user.catalog.open_session()
        select_garbage, epoch, requests = Sweeper._select_garbage, self.user.store.gc_epoch, {}

        async def confirm_name(store, name):
            confirm = store.lookup if len(name) == KEY_SIZE else store._primary.confirm_blobs
            return bool((await confirm([name], epoch))[0])

        def select_then_confirm(sweeper, use_times):
            garbage, store = select_garbage(sweeper, use_times), sweeper._store
            for name in sorted(garbage):
                requests[store, name] = asyncio.create_task(confirm_name(store, name))
            return garbage

        self.monkeypatch.setattr(Sweeper, "_select_garbage", select_then_confirm)
        await self.other.collect_garbage()
        assert requests
        for arguments, request in requests.items():
            if await request and not await confirm_name(*arguments):
                raise DataLost("a confirmed object was deleted")

    async def commit_just_before_the_epoch_rises(self):
        replace_state, checkpoints = roots._replace_state, []

        async def commit_then_replace(*arguments):
            if not checkpoints:
                checkpoints.append(await self.user.run_notebook("notebook", CELL))
            return await replace_state(*arguments)

        self.monkeypatch.setattr(roots, "_replace_state", commit_then_replace)
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(*checkpoints)

    async def compact_during_read(self):
        """Each replica removes the pack after it has located the blob there."""
        # A hedge would trigger the backup's compaction early, and its copy would mask the primary's miss.
        self.monkeypatch.setattr(self.other.store, "_create_hedge", lambda *arguments: None)
        digest = get_digest(await self.user.put_result(0))
        for node in self.cluster.get_replicas(digest):

            async def compact_then_read(locations, storage=node.storage):
                del storage._read_intact_blobs
                await compact_packs(storage)
                return await storage._read_intact_blobs(locations)

            node.storage._read_intact_blobs = compact_then_read
        if await self.other.store.get_blobs([digest]) == [None]:
            raise DataLost("a stored blob reads as absent")

    async def move_partitions_before_trace(self):
        """A former primary that has released a partition finds no entries in it."""
        results = await self.reuse_entries_on_six_nodes()
        self.interleave(TraversalDriver, "run_phase", lambda phase: True, self.drain_node)
        await self.other.collect_garbage()
        await self.other.verify_contents(*results)

    async def overlap_two_cycles(self):
        """The second cycle makes the nodes forget stamps that the first relies on."""
        checkpoints = []

        async def commit_then_collect_elsewhere():
            checkpoints.append(await self.user.run_notebook("notebook", CELL))
            address = self.cluster.get_replicas(bytes(DIGEST_SIZE))[1].config.address
            await self.user.store.connections.call(address, messages.COLLECT, messages.GcRequest(0))

        self.interleave(
            TraversalDriver,
            "run_phase",
            lambda phase: phase is Phase.SWEEP_BLOBS,
            commit_then_collect_elsewhere,
        )
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(*checkpoints)

    async def collect_with_unreadable_checkpoint(self):
        checkpoint = await self.user.run_notebook("notebook", CELL)
        blobs = await self.other.store.get_blobs([get_digest(checkpoint)])
        for node in self.cluster.nodes.values():
            node.storage.engine.delete_blobs([get_digest(checkpoint)])
        with contextlib.suppress(ClusterError):
            await self.other.collect_garbage()
        await self.other.store.put_blobs(blobs)
        await self.other.verify_checkpoint(checkpoint)

    async def discard_reused_entry_then_collect(self):
        await self.create_garbage()
        await self.user.catalog.open_session()
        cell = await self.user.run_cell(CELL)
        await self.other.store.discard([(make_key(cell.kind, cell.fingerprint), cell.entry)])
        await self.other.collect_garbage()
        await self.other.verify_checkpoint(await self.user.put_checkpoint(cell), with_entries=False)


def skip_stamps(is_skipped, stamp=GcGuard.stamp):
    def stamp_others(self, names, epoch):
        stamp(self, [name for name in names if not is_skipped(name)], epoch)

    return GcGuard, "stamp", stamp_others


async def read_without_stamping(self, keys, gc_epoch, receiving_keys=(), read=Primary._read_entries):
    return await read(self, keys, gc_epoch)


def open_batches_without_stamps(self, kind, indexes, stamped_names=(), open_batches=Replicator._open_batches):
    return open_batches(self, kind, indexes)


def select_at_latest_horizon(self, index, names, horizon, select=GcGuard.select_unstamped):
    return select(self, index, names, self.state.horizon)


async def write_unconditionally(self, snapshot, keys, writes, write=CatalogService._write_if_unchanged):
    return await write(self, snapshot, [], writes)


async def delete_without_barrier(self, keys, digests):
    self._replicator.write_records(dict.fromkeys(keys))
    self._replicator.write_blobs(dict.fromkeys(digests))


def read_roots_without_pins(self, snapshot, initialize=Roots.__init__):
    initialize(self, snapshot)
    self.runs = list(RUNS.get_records(snapshot).values())
    self.pins = []


async def read_without_resolving_again(self, digests, size=None):
    blobs, locations = self.engine.locate_blobs(digests)
    return list(map((blobs | await self._read_intact_blobs(locations)).get, digests))


def ignore_recovery(self):
    return True


def overwrite_stamps(self, names, epoch, stamp=GcGuard.stamp):
    for stamped in self._stamps.values():
        stamped.difference_update(names)
    stamp(self, names, epoch)


async def yield_then_delete(self, keys, digests, delete=StoreService.delete):
    await asyncio.sleep(0)
    await delete(self, keys, digests)


async def delete_unless_empty(self, keys, digests, delete=StoreService.delete):
    if keys or digests:
        await delete(self, keys, digests)


async def read_roots_then_begin_cycle(coordinator):
    earlier_roots = await roots.read_roots(coordinator)
    earlier_roots.state = (await begin_cycle(coordinator)).state
    return earlier_roots


def do_nothing(*arguments):
    pass


# Each guard's race, and the attribute replacements that remove the guard.
GUARDS = {
    "stamp_on_hit": (Races.reuse_cell_then_collect, skip_stamps(lambda name: len(name) == KEY_SIZE)),
    "stamp_on_deduplication": (
        Races.deduplicate_then_collect,
        skip_stamps(lambda name: len(name) == DIGEST_SIZE),
    ),
    "restart_floor": (Races.restart_then_collect, (GcGuard, "get_floor", lambda *_: -1)),
    "stamps_on_backups": (
        Races.fail_over_then_collect,
        (Replicator, "_open_batches", open_batches_without_stamps),
    ),
    "floor_of_new_replica": (Races.lose_both_replicas_then_collect, (GcGuard, "get_floor", lambda *_: -1)),
    "stamps_before_a_move": (
        Races.recover_unconfirmed_discard_then_collect,
        (Primary, "_read_entries", read_without_stamping),
    ),
    "transfer_of_stamps": (Races.restart_in_turn_then_collect, (GcGuard, "merge_stamps", do_nothing)),
    "sessions_bound_horizon": (
        Races.reuse_cell_then_collect,
        (Roots, "compute_horizon", lambda self, epoch: epoch),
    ),
    "refusal_below_horizon": (Races.publish_after_expiry, (GcGuard, "check_epoch", do_nothing)),
    "commit_needs_session": (
        Races.commit_after_expiry,
        (catalog_service, "_require_session", lambda *arguments: SessionRecord("admin", 1)),
        (CatalogService, "_confirm_manifest", lambda *_: asyncio.sleep(0)),
    ),
    "commit_condition": (
        Races.expire_during_commit,
        (CatalogService, "_write_if_unchanged", write_unconditionally),
    ),
    "pin_condition": (
        Races.delete_during_pin,
        (CatalogService, "_write_if_unchanged", write_unconditionally),
    ),
    "pins_are_roots": (Races.pause_export_for_a_year, (Roots, "__init__", read_roots_without_pins)),
    "phase_order": (
        Races.reuse_cell_between_sweeps,
        (cycles, "SWEEP_PHASES", cycles.SWEEP_PHASES[::-1]),
    ),
    "deletion_barrier": (
        Races.fail_over_with_deletion_in_flight,
        (StoreService, "delete", delete_without_barrier),
    ),
    "outdated_cycle_stops": (
        Races.overlap_two_cycles,
        (GcGuard, "select_unstamped", select_at_latest_horizon),
        (traversal, "check_cycle_epoch", do_nothing),
        (traversal_service, "check_cycle_epoch", do_nothing),
        (ProgressRecord, "save_progress", lambda *_: asyncio.sleep(0)),
    ),
    "placement_change_aborts": (
        Races.move_partitions_without_replicated_marks,
        (Traversal, "check_plan", do_nothing),
    ),
    "new_primary_loads_marks": (
        Races.move_partitions_before_blob_sweep,
        (Traversal, "_load_chunk", lambda *arguments: False),
    ),
    "snapshot_before_confirmation": (
        Races.deduplicate_after_aborted_cycle,
        (Primary, "_require_gc_epoch", lambda *_: asyncio.sleep(0)),
    ),
    "degraded_partition_aborts": (
        Races.collect_during_recovery,
        (Partition, "has_all_records", property(ignore_recovery)),
    ),
    "readers_resolve_again": (
        Races.compact_during_read,
        (AsyncStorage, "read_blobs", read_without_resolving_again),
    ),
    "stamps_only_rise": (Races.deduplicate_in_new_then_old_session, (GcGuard, "stamp", overwrite_stamps)),
    "atomic_check_and_delete": (
        Races.confirm_right_after_selection,
        (StoreService, "delete", yield_then_delete),
    ),
    "roots_in_the_same_snapshot": (
        Races.commit_just_before_the_epoch_rises,
        (cycles, "begin_cycle", read_roots_then_begin_cycle),
    ),
    "barrier_for_aborted_cycles": (
        functools.partial(Races.fail_over_with_deletion_in_flight, is_from_aborted_cycle=True),
        (StoreService, "delete", delete_unless_empty),
    ),
    "unreadable_root_aborts": (
        Races.collect_with_unreadable_checkpoint,
        (cycles, "require_readable_checkpoints", do_nothing),
    ),
}


def run_race(race, monkeypatch):
    async def run_on_cluster():
        async with create_gc_cluster() as cluster:
            users = [await SimulatedUser.connect(cluster) for _ in range(2)]
            await race(Races(*users, monkeypatch))

    run_simulation(run_on_cluster())


@pytest.mark.parametrize("guard_name", GUARDS)
def test_race_is_safe(guard_name, monkeypatch):
    run_race(GUARDS[guard_name][0], monkeypatch)


@pytest.mark.parametrize("guard_name", GUARDS)
def test_race_loses_data_without_its_guard(guard_name, monkeypatch):
    race, *replacements = GUARDS[guard_name]
    for replacement in replacements:
        monkeypatch.setattr(*replacement)
    with pytest.raises(DataLost):
        run_race(race, monkeypatch)


@pytest.mark.parametrize(
    "race",
    [
        Races.collect_during_registration,
        Races.move_partitions_before_trace,
        functools.partial(
            Races.fail_over_with_deletion_in_flight, is_from_aborted_cycle=True, has_space=True
        ),
        Races.discard_reused_entry_then_collect,
    ],
)
def test_cycle_tolerates_concurrent_change(race, monkeypatch):
    run_race(race, monkeypatch)


def test_horizon_alone_stops_an_outdated_cycle(monkeypatch):
    race, _, *other_replacements = GUARDS["outdated_cycle_stops"]
    for replacement in other_replacements:
        monkeypatch.setattr(*replacement)
    run_race(race, monkeypatch)


def test_stamps_survive_their_memory_limit(monkeypatch):
    monkeypatch.setattr(guard, "MAX_STAMP_COUNT", 0)
    run_race(Races.reuse_cell_then_collect, monkeypatch)
