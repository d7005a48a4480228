"""Store nodes keep the commits that a coordinator loses, and add them again after a restore."""

import asyncio
import contextlib
import itertools
import json
import shutil

import pytest
from msgspec.msgpack import encode

from recell.cluster import catalog_messages as messages
from recell.cluster.catalog_messages import NotebookRef, Run
from recell.cluster.catalog_tables import NOTEBOOKS, RUNS
from recell.cluster.coordinator_sqlite import SqliteCoordinator
from recell.cluster.store_messages import GET_PLACEMENT
from recell.formats.content import NO_CONTENT
from recell.formats.errors import ClusterError
from recell.rpc.pool import ConnectionPool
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


def test_collector_detects_the_loss_of_a_commit_that_another_node_served(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    copy_coordinator(cluster, tmp_path / "old")

    def get_replicas():
        partition = call_all_stores(cluster.config, GET_PLACEMENT, None)[0].partitions[0]
        return partition.replicas == partition.target and partition.replicas

    replicas = wait_until(get_replicas)
    (address,) = [node.address for node in cluster.config.store_nodes if node.id not in replicas]

    async def commit_run():
        with contextlib.closing(ConnectionPool(cluster.config.credential)) as pool:
            session = await pool.call(
                address, messages.OPEN_SESSION, messages.OpenSessionRequest("id", False)
            )
            run = Run("first", "run", NO_CONTENT, commit_number=1)
            await pool.call(address, messages.COMMIT, messages.CommitRequest(session, run))

    asyncio.run(commit_run())
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
    with pytest.raises(ClusterError, match="has lost changes"):
        cluster.start_nodes(replicas[0])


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
