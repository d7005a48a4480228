"""What GC reclaims and when, and what fsck and usage accounting report."""

import asyncio

import pytest

from recell.client.lost_results import flag_entries, was_result_discarded
from recell.cluster.catalog_messages import SESSION_TIMEOUT, ImportRecord, PinKind
from recell.cluster.gc import messages, schedule, tracing
from recell.cluster.gc.client import call_collector
from recell.cluster.reachability import find_missing_contents
from recell.cluster.replication import recent_writes
from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.messages import StreamKind
from recell.formats.content import INLINE_TAG, get_digest, make_stored_content
from recell.formats.entry import DIGEST_ONLY, Entry, EntryKind, make_key
from recell.formats.errors import ClusterUnavailableError, SessionExpiredError
from recell.formats.task_tree import TaskTable, encode_task_tree
from tests.support.gc_simulation import RESULT_SIZE, SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.loop import simulated

DAY = 86400
CELL = tuple(range(10))
OVERLAPPING_CELL = tuple(range(5, 20))
ABSENT_CONTENT = make_stored_content(bytes(range(32)), 1000)


def count_blobs(cluster):
    return sum(len(node.storage.engine.scan_digests()) for node in cluster.nodes.values())


async def create_garbage(cluster):
    user = await SimulatedUser.connect(cluster)
    await user.run_notebook("garbage", CELL)
    await user.catalog.prune("garbage", 0)
    return user


@simulated
async def test_deleting_one_notebook_keeps_what_another_shares():
    async with create_gc_cluster() as cluster:
        alice, bob = [await SimulatedUser.connect(cluster, name) for name in ("alice", "bob")]
        await alice.run_notebook("alice/first", CELL)
        checkpoint = await bob.run_notebook("bob/second", OVERLAPPING_CELL)
        await alice.catalog.prune("alice/first", 0)

        blob_count = count_blobs(cluster)
        predicted = await alice.collect_garbage(is_dry_run=True)
        assert count_blobs(cluster) == blob_count
        report = await alice.collect_garbage()
        assert (predicted.reclaimed_bytes, predicted.live_bytes) == (
            report.reclaimed_bytes,
            report.live_bytes,
        )
        assert (report.reclaimed_entries, report.live_entries) == (5 + 1, 15 + 1)
        assert count_blobs(cluster) == 2 * report.live_blobs
        await bob.verify_checkpoint(checkpoint)


@simulated
async def test_large_task_tree_is_traced_through_a_file(monkeypatch):
    monkeypatch.setattr(tracing, "BATCH_BYTES", 100)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await user.run_notebook("notebook", CELL)
        await user.collect_garbage()
        await user.verify_checkpoint(checkpoint)


@simulated
async def test_retention_follows_the_last_use_across_restarts():
    async with create_gc_cluster() as cluster:
        user = await create_garbage(cluster)
        unindexed = await user.put_result(99)
        cluster.clock_offset += 10 * DAY
        assert (await user.collect_garbage(14 * DAY)).reclaimed_bytes == 0
        used = await user.run_task(0)
        await user.put_result(99)
        await user.collect_garbage(14 * DAY)
        assert (await user.collect_garbage(DAY, is_dry_run=True)).live_entries == 1

        await asyncio.sleep(10)
        for node in cluster.nodes.values():
            node.crash()
        await cluster.recover()
        cluster.clock_offset += 10 * DAY
        assert (await user.collect_garbage(14 * DAY)).live_entries == 1
        await user.verify_contents(used.result, unindexed)
        cluster.clock_offset += 10 * DAY
        assert (await user.collect_garbage(14 * DAY)).live_bytes == 0


@pytest.mark.parametrize("fault", ["power loss", "lost disk", "down during the use"])
@pytest.mark.parametrize("node_id", ["store-0", "store-1", "store-2"])
@simulated
async def test_use_is_durable_on_every_replica_when_it_is_answered(fault, node_id):
    async with create_gc_cluster() as cluster:
        user = await create_garbage(cluster)
        unindexed_values = range(100, 110)
        for value in unindexed_values:
            await user.put_result(value)
        cluster.clock_offset += 10 * DAY
        if fault == "down during the use":
            cluster.nodes[node_id].crash()
            await asyncio.sleep(10)
        contents = [(await user.run_task(task)).result for task in CELL]
        contents += [await user.put_result(value) for value in unindexed_values]
        for node in cluster.nodes.values():
            if fault == "power loss" or (fault == "lost disk" and node.id == node_id):
                node.crash()
        if fault == "lost disk":
            await asyncio.sleep(10)
            await user.store.change_member(cluster.nodes.pop(node_id).id, "remove")
        await cluster.recover()
        cluster.clock_offset += 10 * DAY
        for _ in range(2):
            await user.collect_garbage(14 * DAY)
        assert None not in [await user.lookup(EntryKind.TASK, task) for task in CELL]
        await user.verify_contents(*contents)


@pytest.mark.parametrize(("has_log", "absence"), [(True, 0), (False, 0), (True, 900)])
@simulated
async def test_returning_replica_gets_the_use_times_of_blobs(has_log, absence, monkeypatch):
    if not has_log:
        monkeypatch.setattr(recent_writes, "MAX_LOG_BYTES", 0)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        used, _ = [[await user.put_result(start + value) for value in range(10)] for start in (0, 100)]
        await asyncio.sleep(5)
        cluster.clock_offset += 10 * DAY
        cluster.nodes["store-1"].crash()
        await asyncio.sleep(10)
        assert await find_missing_contents(user.store, used) == []
        await asyncio.sleep(absence)
        await cluster.recover()
        cluster.clock_offset += 10 * DAY
        for _ in range(2):
            report = await user.collect_garbage(14 * DAY)
        await user.verify_contents(*used)
        assert report.live_blobs == 2 * len(used)


@simulated
async def test_returning_primary_keeps_blobs_whose_use_times_it_has_yet_to_receive(monkeypatch):
    async def recover_only_records(self, index, kind, version, recover_partition=Backfill._recover_partition):
        if kind == StreamKind.BLOBS:
            raise ClusterUnavailableError("the backfill of blobs is delayed")
        await recover_partition(self, index, kind, version)

    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        used, _ = [[await user.put_result(start + value) for value in range(20)] for start in (0, 100)]
        await asyncio.sleep(5)
        with monkeypatch.context() as patch:
            patch.setattr(Backfill, "_recover_partition", recover_only_records)
            cluster.clock_offset += 10 * DAY
            cluster.nodes["store-1"].crash()
            await asyncio.sleep(10)
            assert await find_missing_contents(user.store, used) == []
            cluster.nodes["store-1"].start()
            await asyncio.sleep(10)
            assert cluster.placement.select_primary_indexes("store-1")
            cluster.clock_offset += 10 * DAY
            assert (await user.collect_garbage(14 * DAY)).reclaimed_blobs
        await cluster.recover()
        await user.verify_contents(*used)
        assert (await user.collect_garbage(14 * DAY)).live_blobs == 2 * len(used)


@simulated
async def test_use_on_a_full_disk_is_answered_and_retained():
    async with create_gc_cluster() as cluster:
        user = await create_garbage(cluster)
        cluster.clock_offset += 10 * DAY
        for free_bytes in (0, 0, 1 << 40):
            for node in cluster.nodes.values():
                node.disk.free_bytes = free_bytes
            if not free_bytes:
                await user.run_task(0)
        await asyncio.sleep(2)
        assert (await user.collect_garbage(DAY)).live_entries == 1


@pytest.mark.parametrize(
    ("age", "free_bytes", "has_default_limits", "is_collected"),
    [
        (15, 1 << 40, True, True),
        (2, 1 << 40, False, False),
        (2, 1 << 20, False, True),
        (13, 1 << 20, True, False),
    ],
)
@simulated
async def test_scheduled_cycle_shortens_retention_only_on_a_full_disk(
    age, free_bytes, has_default_limits, is_collected, monkeypatch
):
    monkeypatch.setattr(schedule, "CHECK_INTERVAL", 2)
    async with create_gc_cluster(has_default_limits=has_default_limits) as cluster:
        await create_garbage(cluster)
        await asyncio.sleep(5)
        cluster.clock_offset += age * DAY
        cluster.nodes["store-1"].disk.free_bytes = free_bytes
        await asyncio.sleep(5)
        assert (count_blobs(cluster) == 0) == is_collected


@simulated
async def test_degraded_cluster_is_not_collected():
    async with create_gc_cluster(store_count=4) as cluster:
        user = await create_garbage(cluster)
        blob_count = count_blobs(cluster)
        replicas = cluster.get_replicas(bytes(32))
        for node in replicas:
            node.crash()
        await asyncio.sleep(15)
        survivor = next(node for node in cluster.nodes.values() if node not in replicas)
        with pytest.raises(ClusterUnavailableError, match="partitions lack a complete replica"):
            await user.store.connections.call(
                survivor.config.address, messages.COLLECT, messages.GcRequest(0)
            )
        assert count_blobs(cluster) >= blob_count


@simulated
async def test_primary_refuses_to_delete_from_a_recovering_partition(monkeypatch):
    async with create_gc_cluster() as cluster:
        monkeypatch.setattr(Backfill, "_recover_partition", lambda *_: asyncio.sleep(3600))
        cluster.get_replicas(bytes(32))[0].crash()
        await asyncio.sleep(15)
        with pytest.raises(ClusterUnavailableError, match="while it is recovering"):
            await cluster.get_replicas(bytes(32))[0].store.delete([], [bytes(32)])


@simulated
async def test_kernel_pins_and_abandoned_sessions_expire():
    async with create_gc_cluster() as cluster:
        user, other = await SimulatedUser.connect(cluster), await SimulatedUser.connect(cluster)
        await user.run_notebook("notebook", CELL)
        await user.catalog.pin("kernel", PinKind.KERNEL, "notebook")
        await user.catalog.prune("notebook", 0)
        assert (await other.collect_garbage()).reclaimed_bytes == 0
        usage = await call_collector(other.store, messages.MEASURE_USAGE, None)
        assert (usage.notebooks, usage.users) == ([], [])  # A pin counts for no quota.
        await user.catalog.open_session()
        await user.run_cell(CELL)
        await asyncio.sleep(2 * SESSION_TIMEOUT)
        cluster.clock_offset += 15 * DAY
        assert (await other.collect_garbage()).open_sessions == 1
        cluster.network.partition_hosts([user.store.pool.process.host], cluster.nodes)
        await asyncio.sleep(2 * SESSION_TIMEOUT)
        assert (await other.collect_garbage()).live_bytes == 0


@simulated
async def test_imports_keep_namespaced_entries_and_may_be_attached():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.catalog.open_session()
        checkpoint = await user.put_checkpoint(await user.run_cell(CELL))
        key = make_key(EntryKind.TASK, compute_fingerprint(0), "partner")
        entry = Entry(b"", await user.put_result(0), effects=await user.put_result(50))
        await user.store.publish([(key, entry)])
        record = ImportRecord("partner", "imported", "/bundle", await user.put_result(51))
        await user.commit("imported", checkpoint, namespace="partner", import_record=record)
        await user.commit("imported", await user.put_checkpoint(), namespace="partner")
        await user.catalog.prune("imported", 1)
        attached = ImportRecord("remote", "attached", "/bundle", is_attached=True, bases=())
        await user.commit("attached", ABSENT_CONTENT, namespace="remote", import_record=attached)
        await user.catalog.close_session()

        assert (await user.collect_garbage()).reclaimed_bytes == 0
        assert await user.find_problems() == []
        await user.catalog.prune("imported", 0)
        assert (await user.collect_garbage()).live_bytes == 0
        assert [record.namespace for record in await user.catalog.list_imports()] == ["remote"]


@simulated
async def test_superseded_digests_are_reclaimed_and_digest_only_results_are_optional():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.publish(EntryKind.SUPERSEDED, 0, Entry(b"", await user.put_result(0)))
        await user.publish(EntryKind.TASK, 1, Entry(b"", ABSENT_CONTENT, flags=DIGEST_ONLY))
        assert await user.find_problems() == []
        assert (await user.collect_garbage()).live_entries == 0


@pytest.mark.parametrize("bases", [("base",), None])
@simulated
async def test_attached_import_keeps_its_base_and_stays_for_runs_that_require_it(bases):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.catalog.open_session()
        for name, record_bases in [("base", ()), ("update", bases)]:
            record = ImportRecord(name, name, "/bundle", is_attached=True, bases=record_bases)
            await user.commit(name, ABSENT_CONTENT, namespace=name, import_record=record)
        await user.commit("own", ABSENT_CONTENT, required_imports=["update"])
        for name, import_count in [("base", 2), ("update", 2), ("own", 0)]:
            await user.catalog.prune(name, 0)
            await user.collect_garbage()
            assert len(await user.catalog.list_imports()) == import_count
        with pytest.raises(SessionExpiredError, match="removed an import"):
            await user.commit("late", ABSENT_CONTENT, required_imports=["update"])


@simulated
async def test_unreferenced_task_that_a_session_reuses_keeps_its_nested_tasks():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        nested = await user.run_task(0)
        table = TaskTable("task", [compute_fingerprint(0)], [b""], [nested.result])
        parent = Entry(b"", await user.put_result(1), tasks=await user.put(encode_task_tree([table])))
        await user.publish(EntryKind.TASK, 1, parent)
        await user.collect_garbage(keep_unused=86400)
        await user.catalog.open_session()
        await user.lookup(EntryKind.TASK, 1)
        await user.collect_garbage()
        assert await user.lookup(EntryKind.TASK, 0) == nested


@simulated
async def test_superseded_entry_keeps_its_result_for_the_session_that_reused_it():
    async with create_gc_cluster() as cluster:
        reader, writer = [await SimulatedUser.connect(cluster, name) for name in ("alice", "bob")]
        entry = Entry(b"", await writer.put_result(0))
        await writer.publish(EntryKind.TASK, 0, entry)
        await writer.collect_garbage(keep_unused=DAY)
        blob_count = count_blobs(cluster)
        await reader.catalog.open_session()
        assert await reader.lookup(EntryKind.TASK, 0) == entry
        await flag_entries(writer.store, [(make_key(EntryKind.TASK, compute_fingerprint(0)), entry)])
        await writer.publish(EntryKind.TASK, 0, Entry(b"", INLINE_TAG))
        assert not await was_result_discarded(writer.store, compute_fingerprint(0), "")
        await writer.collect_garbage()
        assert count_blobs(cluster) == blob_count > 0
        await reader.catalog.close_session()
        await writer.collect_garbage()
        assert count_blobs(cluster) == 0


def corrupt_blob(node, key, digest):
    location = node.storage.engine.scan_locations()[digest]
    node.disk.packs[location.pack][location.offset + location.size - 1] ^= 1


def drop_blob(node, key, digest):
    node.storage.engine.delete_blobs([digest])


def drop_entry(node, key, digest):
    node.storage.engine.delete_records([key])


async def damage_replicas(user, damage, replica_indexes):
    key, digest = (
        make_key(EntryKind.TASK, compute_fingerprint(0)),
        get_digest((await user.run_task(0)).result),
    )
    for index in replica_indexes:
        damage(user.cluster.get_replicas(key if damage is drop_entry else digest)[index], key, digest)


@pytest.mark.parametrize(
    ("damage", "replica_index", "expected"),
    [
        (corrupt_blob, 0, "corrupt copy"),
        (corrupt_blob, 1, "corrupt copy"),
        (drop_blob, 1, "replicas differ"),
        (drop_entry, 0, "replicas differ"),
        (drop_entry, 1, "replicas differ"),
    ],
)
@simulated
async def test_fsck_reports_and_repairs_one_damaged_replica(damage, replica_index, expected):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("notebook", CELL)
        blob_count = count_blobs(cluster)
        await damage_replicas(user, damage, [replica_index])
        assert await user.find_problems() == [expected]
        assert await user.find_problems() == []
        assert count_blobs(cluster) == blob_count


@simulated
async def test_fsck_keeps_reporting_a_blob_lost_on_every_replica():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("notebook", CELL)
        await damage_replicas(user, corrupt_blob, [0, 1])
        assert {"corrupt copy", "missing blob"} == set(await user.find_problems())
        assert await user.find_problems() == ["missing blob"]


@simulated
async def test_gc_follows_a_parent_that_only_the_backup_holds():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await user.run_notebook("notebook", CELL)
        await damage_replicas(user, drop_blob, [0])
        await user.collect_garbage()
        await user.verify_checkpoint(checkpoint)


@simulated
async def test_scrub_repairs_a_copy_that_nobody_reads(monkeypatch):
    monkeypatch.setattr("recell.storage.scrub.SLICE_COUNT", 4)
    monkeypatch.setattr("recell.storage.scrub.SCRUB_PERIOD", 8)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await damage_replicas(user, corrupt_blob, [1])
        await asyncio.sleep(12)
        assert await user.find_problems() == []


@simulated
async def test_fsck_ignores_writes_in_flight():
    async with create_gc_cluster() as cluster:
        user, other = await SimulatedUser.connect(cluster), await SimulatedUser.connect(cluster)
        run = asyncio.create_task(user.run_notebook("notebook", tuple(range(100))))
        while not run.done():
            assert await other.find_problems() == []


@simulated
async def test_usage_counts_shared_results_once_per_user():
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster, "alice")
        await user.run_notebook("alice/first", CELL)
        await user.run_notebook("second", OVERLAPPING_CELL)
        report = await call_collector(user.store, messages.MEASURE_USAGE, None)
        first, second, total = (usage.stored_bytes for usage in report.notebooks + report.users)
        locations = [node.storage.engine.scan_locations() for node in cluster.nodes.values()]
        assert 2 * total == sum(location.size for stored in locations for location in stored.values())
        assert (first + second - total) // RESULT_SIZE == len({*CELL} & {*OVERLAPPING_CELL})
