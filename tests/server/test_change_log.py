"""Store nodes keep the commits that a coordinator loses, and add them again after a restore."""

import asyncio
import contextlib
import itertools
import json
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.msgpack import encode

from recell.cluster import catalog_messages as messages
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import NotebookRef, PinKind, Run
from recell.cluster.catalog_tables import NOTEBOOKS, RUNS
from recell.cluster.coordinator_sqlite import SqliteCoordinator
from recell.cluster.limits import (
    CORE_TIME_PREFIX,
    LIMITS_KEY,
    Limits,
    LimitsRecord,
    decode_limits,
    sum_core_seconds,
)
from recell.cluster.store_messages import GET_PLACEMENT
from recell.formats.content import NO_CONTENT
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.rpc.pool import ConnectionPool
from recell.server import coordinator_backup
from recell.server.administration import call_all_stores
from recell.server.catalog_merge import merge_records
from tests.server.test_lost_state import commit_notebook, get_start_error, list_names, move_files
from tests.support.cluster import wait_until


def copy_coordinator(cluster, destination):
    cluster.stop()
    shutil.copytree(cluster.path / "data", destination, ignore=shutil.ignore_patterns("store-*"))
    cluster.start()


def read_history(cluster, name):
    return json.loads(cluster.run_recell("log", name, "--json").stdout)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_restore_of_an_old_backup_keeps_later_commits(create_cluster, tmp_path, is_rolled_back):
    cluster = create_cluster(workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.run_recell("cluster", "backup", tmp_path / "old.json")
    copy_coordinator(cluster, tmp_path / "old")
    commit_notebook(cluster, tmp_path, "edited")
    cluster.run_recell("run", tmp_path / "edited.ipynb", "--name", "first")
    expected = read_history(cluster, "first")
    commit_notebook(cluster, tmp_path, "last")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    if is_rolled_back:
        move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
        assert "has lost changes" in get_start_error(cluster)
    cluster.run_recell("cluster", "restore", tmp_path / "old.json")
    cluster.start()
    cluster.run_recell("gc", "--keep-unused", "0s")
    cluster.run_recell("fsck")
    assert list_names(cluster) == ["edited", "first", "last"]
    assert read_history(cluster, "first") == expected


@pytest.mark.parametrize("is_backup_newer", [False, True])
def test_restore_does_not_hide_a_rollback(create_cluster, tmp_path, is_backup_newer):
    cluster = create_cluster(stores=1, workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
    copy_coordinator(cluster, tmp_path / "old")
    commit_notebook(cluster, tmp_path, "edited")
    cluster.run_recell("run", tmp_path / "edited.ipynb", "--name", "first")
    expected = read_history(cluster, "first")
    if is_backup_newer:
        cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
    cluster.run_recell("cluster", "restore", tmp_path / "backup.json")
    if not is_backup_newer:
        assert "has lost changes" in get_start_error(cluster)
        cluster.run_recell("cluster", "restore", tmp_path / "backup.json")
    cluster.start()
    assert read_history(cluster, "first") == expected


def replace_coordinator(cluster, backup_path):
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", backup_path.parent / "lost")
    cluster.run_recell("cluster", "restore", backup_path)


def test_restore_keeps_a_pin_that_was_replaced_after_the_backup(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    commit_notebook(cluster, tmp_path, "first")
    commit_notebook(cluster, tmp_path, "loaded")
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        catalog = CatalogClient(store.client)
        checkpoint = store.run(catalog.get_head("loaded")).checkpoint
        store.run(catalog.pin("kernel", PinKind.KERNEL, "first"))
        cluster.run_recell("delete", "loaded")
        cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
        store.run(catalog.pin("kernel", PinKind.KERNEL, "first", other_checkpoints=[checkpoint]))
        store.run(catalog.pin("export", PinKind.EXPORT, "first"))
    cluster.kill_nodes()
    replace_coordinator(cluster, tmp_path / "backup.json")
    cluster.start()
    cluster.run_recell("gc", "--keep-unused", "0s")
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        assert store.find_missing([checkpoint]) == []
        assert [pin.pin_id for pin in store.run(CatalogClient(store.client).list_pins())] == ["kernel"]


def test_backup_of_an_unfinished_recovery_does_not_hide_later_runs(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "older.json")
    commit_notebook(cluster, tmp_path, "first")
    replace_coordinator(cluster, tmp_path / "older.json")
    cluster.run_recell("cluster", "backup", tmp_path / "newer.json")
    replace_coordinator(cluster, tmp_path / "newer.json")
    cluster.start()
    assert list_names(cluster) == ["first"]


def test_backup_without_a_version_vector_does_not_hide_later_runs(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "older.json")
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    node_path = cluster.get_data_directory("store-0") / coordinator_backup.BACKUP_FILE_NAME
    for path in (tmp_path / "older.json", node_path):  # Release 0.2.0 wrote no version vector.
        backup = msgspec.json.decode(path.read_bytes(), type=coordinator_backup.Backup)
        del backup.records["backup/version_vector"]
        backup.checksum = coordinator_backup._compute_checksum(backup.records)
        path.write_bytes(msgspec.json.encode(backup))
    replace_coordinator(cluster, tmp_path / "older.json")
    cluster.start()
    assert list_names(cluster) == ["first"]


def test_outdated_backup_of_a_node_does_not_undo_a_deletion(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    cluster.start()
    cluster.kill_nodes("store-2")
    cluster.run_recell("delete", "first")
    cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    cluster.run_recell("cluster", "restore", tmp_path / "backup.json")
    cluster.start()
    assert list_names(cluster) == []


@pytest.mark.parametrize("undeletion", [None, "running", "stopped"])
def test_restore_of_an_old_backup_keeps_later_deletions(create_cluster, tmp_path, undeletion):
    cluster = create_cluster(workers=0)
    for name in ("deleted", "pruned"):
        commit_notebook(cluster, tmp_path, name)
    cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
    cluster.run_recell("run", tmp_path / "deleted.ipynb", "--name", "pruned")
    cluster.run_recell("prune", "pruned", "--keep", "1")
    cluster.run_recell("delete", "deleted")
    if undeletion == "stopped":
        cluster.stop()
    if undeletion:
        cluster.run_recell("cluster", "restore", tmp_path / "backup.json")
        cluster.start()
    expected = read_history(cluster, "pruned")
    cluster.kill_nodes()
    replace_coordinator(cluster, tmp_path / "backup.json")
    cluster.start()
    assert list_names(cluster) == ["deleted"] * bool(undeletion) + ["pruned"]
    assert read_history(cluster, "pruned") == expected
    cluster.run_recell("gc", "--keep-unused", "0s")
    cluster.run_recell("fsck")


def test_drain_leaves_a_backup_of_each_commit_on_the_remaining_nodes(create_cluster):
    cluster = create_cluster(stores=5, workers=0)
    replicas = wait_for_collector_replicas(cluster)
    (address,) = [node.address for node in cluster.config.store_nodes if node.id == replicas[0]]
    asyncio.run(commit_empty_run(cluster, address))
    cluster.run_recell("cluster", "drain", *replicas)
    paths = [Path(node.data_dir, coordinator_backup.BACKUP_FILE_NAME) for node in cluster.config.store_nodes]
    backups = [coordinator_backup.load_backup(path, cluster.config.cluster_id) for path in paths]
    assert sum(NOTEBOOKS.make_key("first") in records for records in backups) >= 2


def wait_for_collector_replicas(cluster):
    def get_replicas():
        partition = call_all_stores(cluster.config, GET_PLACEMENT, None)[0].partitions[0]
        return partition.replicas == partition.target and partition.replicas

    return wait_until(get_replicas)


async def commit_empty_run(cluster, address):
    with contextlib.closing(ConnectionPool(cluster.config.credential)) as pool:
        session = await pool.call(address, messages.OPEN_SESSION, messages.OpenSessionRequest("id", False))
        run = Run("first", "run", NO_CONTENT, commit_number=1)
        await pool.call(address, messages.COMMIT, messages.CommitRequest(session, run))


def test_collector_detects_the_loss_of_a_commit_that_another_node_served(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    copy_coordinator(cluster, tmp_path / "old")
    replicas = wait_for_collector_replicas(cluster)
    (address,) = [node.address for node in cluster.config.store_nodes if node.id not in replicas]
    asyncio.run(commit_empty_run(cluster, address))
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
    with pytest.raises(ClusterError, match="has lost changes"):
        cluster.start_nodes(replicas[0])


def test_commit_is_not_confirmed_without_a_change_copy(create_cluster):
    cluster = create_cluster(stores=1, workers=0)
    (address,) = [node.address for node in cluster.config.store_nodes]
    directory = cluster.get_data_directory("store-0") / coordinator_backup.CHANGE_DIRECTORY_NAME
    directory.touch()  # No file can be created in it.

    async def commit_run():
        with contextlib.closing(ConnectionPool(cluster.config.credential)) as pool:
            session = await pool.call(
                address, messages.OPEN_SESSION, messages.OpenSessionRequest("id", False)
            )
            request = messages.CommitRequest(session, Run("first", "run", NO_CONTENT, commit_number=1))
            for _ in range(2):  # The coordinator has the commit at the second request.
                with pytest.raises(ClusterUnavailableError, match="no store node could save a copy"):
                    await pool.call(address, messages.COMMIT, request)
            directory.unlink()
            await pool.call(address, messages.COMMIT, request)

    asyncio.run(commit_run())
    directory.rename(directory.with_suffix(".moved"))  # The node's next backup unlinks the files in it.
    directory.touch()
    cluster.run_recell("delete", "first")  # A deletion needs no copy.


def test_unreadable_change_copy_is_not_taken_for_an_absent_one(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
    commit_notebook(cluster, tmp_path, "first")
    replace_coordinator(cluster, tmp_path / "backup.json")
    path = cluster.get_data_directory("store-0") / coordinator_backup.CHANGE_DIRECTORY_NAME / "0.json"
    path.mkdir()  # Unlike a lack of permission, this also fails a read by root.
    assert f"cannot read {path}" in get_start_error(cluster)
    path.rmdir()
    cluster.start()
    assert list_names(cluster) == ["first"]


def test_merge_keeps_the_latest_limits_and_core_times_in_any_order(tmp_path):
    core_time_key = f"{CORE_TIME_PREFIX}store-0/"
    backups = [
        {LIMITS_KEY: encode(Limits(9.0)), core_time_key: encode({"alice": 1.0})},
        {LIMITS_KEY: encode(LimitsRecord(5.0, version=1)), core_time_key: encode({"alice": 2.0})},
        {LIMITS_KEY: encode(LimitsRecord(3.0, version=2)), core_time_key: encode({"alice": 2.0, "bob": 1.0})},
    ]

    async def merge_backups(path, ordered_backups):
        with contextlib.closing(SqliteCoordinator(path)) as coordinator:
            for records in ordered_backups:
                await merge_records(coordinator, records, True)
            return await coordinator.read("catalog/")

    for index, ordered_backups in enumerate(itertools.permutations(backups)):
        snapshot = asyncio.run(merge_backups(tmp_path / str(index), ordered_backups))
        assert decode_limits(snapshot).min_retention == 3.0
        assert sum_core_seconds(snapshot) == {"alice": 2.0, "bob": 1.0}


def build_records(*runs):
    records = {RUNS.make_key(run.name, run.run_id): encode(run) for run in runs}
    return records | {NOTEBOOKS.make_key("name"): encode(NotebookRef("owner", runs[-1]))}


def merge_concurrently(path, backups):
    """Return the run id and commit time of each run in the merged history, and then of the head."""

    async def merge_backups():
        with contextlib.closing(SqliteCoordinator(path)) as coordinator:
            await asyncio.gather(*(merge_records(coordinator, records, True) for records in backups))
            return await coordinator.read("catalog/")

    snapshot = asyncio.run(merge_backups())
    (ref,) = NOTEBOOKS.get_records(snapshot).values()
    return [(run.run_id, run.committed_at) for run in [*RUNS.get_records(snapshot).values(), ref.head]]


@pytest.mark.parametrize(
    "commits", list(itertools.permutations([("b", 1.0), ("c", 2.0), ("b", 3.0), ("a", 4.0)]))
)
def test_concurrent_merges_restore_the_order_of_commits(tmp_path, commits):
    backups = [build_records(Run("name", run_id, NO_CONTENT, committed_at=time)) for run_id, time in commits]
    assert merge_concurrently(tmp_path / "db", backups) == [("c", 2.0), ("b", 3.0), ("a", 4.0), ("a", 4.0)]


def test_merge_keeps_the_order_of_a_history_after_a_backward_clock_step(tmp_path):
    runs = [Run("name", "b", NO_CONTENT, committed_at=9.0), Run("name", "a", NO_CONTENT, committed_at=1.0)]
    assert merge_concurrently(tmp_path / "db", [build_records(*runs)]) == [("b", 9.0), ("a", 1.0), ("a", 1.0)]
