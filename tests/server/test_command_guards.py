"""Administrative commands harm nothing else, and do not block the recovery that they wait for."""

import json
import os
import re
import subprocess

import pytest
from msgspec.structs import replace

from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.planning import ClusterRequest, configure_cluster
from recell.cluster.deployment.provision import save_cluster
from recell.cluster.deployment.topology import parse_hosts
from recell.cluster.store_messages import GET_PLACEMENT
from recell.server.administration import call_all_stores
from tests.support.cluster import RECELL_COMMAND, read_live_files, run_recell, wait_until


def test_waiting_drain_lets_up_start_the_node_that_it_needs(create_cluster):
    cluster = create_cluster(workers=0)
    cluster.kill_nodes("store-1")
    with subprocess.Popen([*RECELL_COMMAND, "cluster", "drain", "store-2", "--dir", cluster.path]) as drain:
        try:
            wait_until(
                lambda: (
                    call_all_stores(cluster.config, GET_PLACEMENT, None)[0].members["store-2"].is_draining
                ),
                background=drain,
            )
            run_recell("cluster", "up", "--dir", cluster.path, "--workers", 1, timeout=120)
            assert drain.wait(120) == 0
        finally:
            drain.kill()
    assert [node.id for node in cluster.config.nodes] == ["store-0", "store-1", "worker-0"]


def test_down_signals_no_pid_of_another_namespace(create_cluster):
    prefix = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if os.system(f"{' '.join(prefix)} true 2>/dev/null"):
        pytest.skip("cannot create a PID namespace")
    cluster = create_cluster(stores=1, workers=0)
    command = [*prefix, *RECELL_COMMAND, "cluster", "down", "--dir", cluster.path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "another container" in result.stderr


def test_cluster_files_stay_private_and_intact(create_cluster):
    cluster = create_cluster(stores=1, workers=0)
    assert set(
        read_live_files(cluster.path, lambda path: path.stat().st_mode & 0o777, "coordinator.sqlite*")
    ) == {0o600}
    directory = cluster.directory
    backup_path = cluster.get_data_directory("store-0") / "coordinator-backup.json"
    for path in (
        directory.cluster_file,
        directory.authority_file,
        directory.get_node_file("store-0"),
        backup_path,
    ):
        expected = path.read_bytes()
        for arguments in (["credential", "issue", "alice", "-o"], ["cluster", "backup"]):
            assert "choose another path" in cluster.run_recell(*arguments, path, check=False).stderr
        assert path.read_bytes() == expected


def test_edit_of_a_fixed_setting_is_refused(create_cluster):
    cluster = create_cluster(workers=0)
    original = cluster.cluster_file.read_text()
    for name in ("replicas", "partition_count"):
        cluster.stop()
        cluster.cluster_file.write_text(re.sub(rf"{name} = \d+", f"{name} = 3", original))
        assert "cannot change" in run_recell("cluster", "up", "--dir", cluster.path, check=False).stderr


def test_edit_of_replicas_affects_neither_status_nor_running_nodes(create_cluster):
    cluster = create_cluster(workers=0)
    pids = [cluster.get_pid(node.id) for node in cluster.config.nodes]
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("replicas = 2", "replicas = 3"))
    assert json.loads(cluster.run_recell("cluster", "status", "--json").stdout)["replicas"] == 2
    assert "cannot change" in cluster.run_recell("cluster", "restart", check=False).stderr
    assert [cluster.get_pid(node.id) for node in cluster.config.nodes] == pids


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_the_ledger_to_the_service_account(tmp_path):
    directory = ClusterDirectory(tmp_path / "cluster")
    run_recell("cluster", "init", "--dir", directory.path)
    for path in (directory.path, directory.ledger_file):
        os.chown(path, 54321, 54321)
    run_recell("credential", "issue", "alice", "--dir", directory.path, "-o", tmp_path / "alice.toml")
    assert "alice" in directory.ledger_file.read_text() and directory.ledger_file.stat().st_uid == 54321


def test_doctor_exits_without_an_ignored_exception(create_cluster):
    assert "Exception ignored" not in create_cluster(workers=1).run_recell("doctor", check=False).stderr


def test_refused_forced_drain_leaves_the_node_running(create_cluster):
    cluster = create_cluster(stores=2, workers=0)
    result = cluster.run_recell("cluster", "drain", "store-1", "--force", check=False)
    assert "add a store node first" in result.stderr
    assert cluster.get_pid("store-1")


def test_new_host_gets_no_id_of_a_removed_one(tmp_path):
    directory = ClusterDirectory(tmp_path / "cluster")
    config = configure_cluster(directory, ClusterRequest(hosts=parse_hosts("a\nb\nc\nd")))
    save_cluster(directory, replace(config, nodes=tuple(node for node in config.nodes if node.host != "d")))
    config = configure_cluster(directory, ClusterRequest(hosts=parse_hosts("e")))
    assert [node.id for node in config.nodes if node.host == "e"] == ["store-4"]


def test_user_sees_a_dead_worker_but_not_a_drained_one(create_cluster):
    cluster = create_cluster(stores=1, workers=2)
    cluster_file = cluster.issue_credential("alice")

    def get_states():
        output = run_recell("cluster", "status", "--json", "--cluster", cluster_file).stdout
        return {node["id"]: node["state"] for node in json.loads(output)["nodes"]}

    cluster.run_recell("cluster", "drain", "worker-1")
    cluster.kill_nodes("worker-0")
    wait_until(lambda: get_states().get("worker-0") != "up")
    assert get_states() == {"store-0": "up", "worker-0": "down"}
    cluster.start_nodes("worker-0")
    wait_until(lambda: get_states()["worker-0"] == "up")
