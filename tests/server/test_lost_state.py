"""Real clusters whose coordinator or disks are empty, outdated or another cluster's."""

import contextlib
import json
import shutil

import pytest

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import LIST_NOTEBOOKS, PinKind
from recell.cluster.config import load_config
from recell.cluster.deployment.topology import assign_etcd_members, parse_hosts
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.server.administration import call_all_stores
from recell.server.etcd_member import is_member_healthy
from recell.server.status import LIST_STATUSES
from tests.server.test_cluster_operations import requires_etcd
from tests.support.cluster import LocalCluster, run_recell, wait_until
from tests.support.notebooks import build_notebook

BACKUP_NAME = "coordinator-backup.json"


def commit_notebook(cluster, directory, name):
    path = directory / f"{name}.ipynb"
    path.write_text(json.dumps(build_notebook([f"import os\n{name} = os.urandom(100_000)"])))
    cluster.run_recell("run", path, "--name", name)


def list_names(cluster):
    return sorted(
        item["name"] for item in json.loads(cluster.run_recell("list", "--json").stdout)["notebooks"]
    )


def move_files(source, pattern, destination):
    destination.mkdir(exist_ok=True)
    for path in list(source.glob(pattern)):
        path.rename(destination / path.name)


def get_start_error(cluster):
    result = run_recell("cluster", "up", "--dir", cluster.path, check=False)
    cluster.stop()
    assert result.returncode
    return result.stderr


def read_log(cluster, node_id):
    return cluster.directory.get_log_file(node_id).read_text()


@requires_etcd
def test_empty_etcd_member_forms_no_quorum_with_a_lagging_one(create_cluster, tmp_path):
    cluster = create_cluster("--etcd", stores=2, workers=0)
    cluster.kill_nodes("etcd-2")
    commit_notebook(cluster, tmp_path, "first")
    cluster.kill_nodes()
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    cluster.start_nodes("etcd-0")
    cluster.start_nodes("etcd-2")

    def has_quorum():
        return is_member_healthy(cluster.config, cluster.config.get_node("etcd-0"))

    wait_until(lambda: "waiting to join" in read_log(cluster, "etcd-0") or has_quorum())
    assert not has_quorum()
    cluster.start()
    assert list_names(cluster) == ["first"]


def test_empty_store_node_does_not_initialize_a_lost_coordinator(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    assert "has lost its records" in get_start_error(cluster)
    cluster.run_recell("cluster", "restore", cluster.get_data_directory("store-1") / BACKUP_NAME)
    cluster.start()
    cluster.run_recell("fsck")
    assert list_names(cluster) == ["first"]


def test_forced_drain_ends_the_wait_for_a_node_after_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    cluster.run_recell("cluster", "restore", cluster.get_data_directory("store-1") / BACKUP_NAME)
    cluster.start_nodes("store-1", "store-2")
    wait_until(lambda: "needs all of store-0" in read_log(cluster, "store-1"))
    cluster.run_recell("cluster", "drain", "store-0", "--force")
    cluster.start()
    cluster.run_recell("fsck")


def test_forced_drain_ends_the_wait_for_a_dead_node_after_a_power_loss(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.kill_nodes()
    cluster.start_nodes("store-1", "store-2")
    wait_until(lambda: "shares its partitions is not running" in read_log(cluster, "store-1"))
    cluster.run_recell("cluster", "drain", "store-0", "--force")
    cluster.start()
    cluster.run_recell("fsck")
    assert list_names(cluster) == ["first"]


def test_no_new_cluster_forms_while_every_disk_is_unmounted(create_cluster, tmp_path):
    cluster = create_cluster(stores=2, workers=0)
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    move_files(cluster.path / "data", "*", tmp_path / "unmounted")
    assert "mount its disk" in get_start_error(cluster)
    shutil.rmtree(cluster.path / "data")
    (tmp_path / "unmounted").rename(cluster.path / "data")
    cluster.start()
    assert list_names(cluster) == ["first"]


def test_coordinator_rollback_stops_every_store_node_until_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(workers=0)
    cluster.stop()
    shutil.copytree(cluster.path / "data", tmp_path / "old", ignore=shutil.ignore_patterns("store-*"))
    cluster.start()
    commit_notebook(cluster, tmp_path, "first")
    cluster.stop()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
    assert "has lost changes" in get_start_error(cluster)
    for node in cluster.config.store_nodes:
        with pytest.raises(ClusterError, match="has lost changes"):
            cluster.start_nodes(node.id)
    cluster.run_recell("cluster", "restore", cluster.get_data_directory("store-0") / BACKUP_NAME)
    cluster.start()
    cluster.run_recell("fsck")
    assert list_names(cluster) == ["first"]


def test_restore_of_an_old_backup_keeps_later_revocations_and_backups(create_cluster, tmp_path):
    cluster = create_cluster(stores=2, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "old.json")
    commit_notebook(cluster, tmp_path, "first")
    revoked_file = cluster.issue_credential("former")
    cluster.run_recell("credential", "revoke", "former")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    cluster.run_recell("cluster", "restore", tmp_path / "old.json")
    cluster.start()
    assert "revoked" in run_recell("list", "--cluster", revoked_file, check=False).stderr
    newer_backup = cluster.get_data_directory("store-0") / "coordinator-backup.before-restore.json"
    cluster.run_recell("cluster", "restore", newer_backup)
    assert list_names(cluster) == ["first"]


def test_empty_node_that_starts_first_after_a_restore_refuses_a_revoked_credential(create_cluster, tmp_path):
    cluster = create_cluster(stores=2, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "old.json")
    revoked_file = cluster.issue_credential("former")
    cluster.run_recell("credential", "revoke", "former")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    cluster.run_recell("cluster", "restore", tmp_path / "old.json")
    cluster.start_nodes("store-0")
    with pytest.raises(ClusterUnavailableError, match="once all its store nodes have started"):
        call_all_stores(load_config(revoked_file), LIST_NOTEBOOKS, None)
    cluster.start()
    assert "revoked" in run_recell("list", "--cluster", revoked_file, check=False).stderr


def test_data_directory_of_another_cluster_keeps_its_backup(create_cluster, tmp_path):
    cluster, other = create_cluster(stores=1, workers=0), LocalCluster(tmp_path / "other")
    cluster.stop()
    data_directory = cluster.get_data_directory("store-0")
    expected = (data_directory / BACKUP_NAME).read_bytes()
    run_recell("cluster", "init", "--dir", other.path, "--stores", 1, "--workers", 0)
    (other.path / "data").mkdir()
    result = run_recell(
        "node", other.directory.get_node_file("store-0"), "--data-dir", data_directory, check=False
    )
    assert "belongs to" in result.stderr
    assert (data_directory / BACKUP_NAME).read_bytes() == expected


def test_etcd_members_use_no_directory_of_a_worker():
    lines = ["a store data=/disk", "a worker data=/scratch", "b worker data=/scratch", "b store data=/disk"]
    specs = assign_etcd_members(parse_hosts("\n".join([*lines, "c worker data=/scratch"])))
    assert {spec.host: spec.data for spec in specs if spec.etcd} == {"a": "/disk", "b": "/disk", "c": ""}


def test_commit_that_a_rollback_loses_is_in_a_backup_after_a_crash(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    cluster.stop()
    shutil.copytree(cluster.path / "data", tmp_path / "old", ignore=shutil.ignore_patterns("store-*"))
    cluster.start()
    commit_notebook(cluster, tmp_path, "first")
    backup_path = cluster.get_data_directory("store-0") / BACKUP_NAME
    wait_until(lambda: "catalog/notebooks/first/" in backup_path.read_text())
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    move_files(tmp_path / "old", "coordinator.sqlite*", cluster.path / "data")
    assert f"restore {backup_path}" in get_start_error(cluster)
    cluster.run_recell("cluster", "restore", backup_path)
    cluster.start()
    cluster.run_recell("fsck")
    assert list_names(cluster) == ["first"]


@pytest.mark.parametrize("is_collected", [False, True])
def test_restore_keeps_the_pin_of_an_idle_kernel(create_cluster, tmp_path, is_collected):
    cluster = create_cluster(stores=1, workers=0)
    commit_notebook(cluster, tmp_path, "first")
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        catalog = CatalogClient(store.client)
        checkpoint = store.run(catalog.pin("kernel", PinKind.KERNEL, "first")).run.checkpoint
        cluster.run_recell("delete", "first")
        cluster.run_recell("cluster", "backup", tmp_path / "backup.json")
        if is_collected:
            store.run(catalog.unpin("kernel"))
            cluster.run_recell("gc", "--keep-unused", "0s")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    cluster.run_recell("cluster", "restore", tmp_path / "backup.json")
    cluster.start()
    cluster.run_recell("gc", "--keep-unused", "0s")
    cluster.run_recell("fsck")
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        assert bool(store.find_missing([checkpoint])) == is_collected


def test_empty_node_that_starts_first_after_a_restore_refuses_a_revoked_admin(create_cluster, tmp_path):
    cluster = create_cluster(stores=2, workers=0)
    cluster.run_recell("cluster", "backup", tmp_path / "old.json")
    revoked_file = cluster.issue_credential("former", "--role", "admin")
    cluster.run_recell("credential", "revoke", "former")
    cluster.kill_nodes()
    move_files(cluster.path / "data", "coordinator.sqlite*", tmp_path / "lost")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    cluster.run_recell("cluster", "restore", tmp_path / "old.json")
    cluster.start_nodes("store-0")
    with pytest.raises(ClusterError, match="only the credential that last ran"):
        call_all_stores(load_config(revoked_file), LIST_STATUSES, None)
    assert call_all_stores(cluster.config, LIST_STATUSES, None)


def test_only_store_waits_for_its_disk_until_that_is_given_up(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    commit_notebook(cluster, tmp_path, "first")
    data_directory = cluster.get_data_directory("store-0")
    drain_arguments = ["cluster", "drain", "store-0", "--force"]

    def restart_without_disk():
        cluster.kill_nodes()
        data_directory.rename(tmp_path / "disk")
        cluster.directory.get_log_file("store-0").unlink()
        cluster.start_nodes("store-0")
        wait_until(lambda: "the disk is empty or replaced" in read_log(cluster, "store-0"))
        assert cluster.get_statuses()["store-0"]["state"] == "starting"

    restart_without_disk()
    cluster.kill_nodes()
    shutil.rmtree(data_directory)
    (tmp_path / "disk").rename(data_directory)
    cluster.start()
    assert "has its disk" in cluster.run_recell(*drain_arguments, check=False).stderr
    cluster.run_recell("fsck")

    restart_without_disk()
    cluster.run_recell(*drain_arguments)
    commit_notebook(cluster, tmp_path, "second")
    cluster.kill_nodes()
    cluster.start()
    assert list_names(cluster) == ["first", "second"]


def test_embedded_cluster_serves_after_its_store_directory_was_deleted(tmp_path):
    environment = {"RECELL_HOME": tmp_path / "home", "RECELL_CLUSTER": None, "RECELL_WORKERS": 1}
    cluster = LocalCluster(tmp_path / "home" / "cluster")
    path = tmp_path / "analysis.ipynb"
    path.write_text(json.dumps(build_notebook(["print(6 * 7)"])))
    try:
        run_recell("run", path, env=environment)
        cluster.stop()
        shutil.rmtree(cluster.get_data_directory("store-0"))
        assert "42" in run_recell("run", path, env=environment).stdout
    finally:
        cluster.destroy()
