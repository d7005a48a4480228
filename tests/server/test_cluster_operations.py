"""Starting, restarting, resizing and restoring real clusters."""

import json
import shutil
import sys

import pytest

from recell.cluster.store_messages import GET_PLACEMENT
from recell.server.administration import call_all_stores
from tests.support.cluster import LocalCluster, reserve_port, run_recell, wait_until
from tests.support.notebooks import Project
from tests.support.ssh import configure_ssh
from tests.support.task_load import run_task_load

requires_etcd = pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")


def get_states(cluster):
    return {node_id: status["state"] for node_id, status in cluster.get_statuses().items()}


def test_up_restarts_only_the_nodes_that_are_down(create_cluster):
    cluster = create_cluster()
    before = cluster.get_statuses()
    cluster.kill_nodes("store-1", "worker-0")
    wait_until(
        lambda: get_states(cluster) == dict.fromkeys(before, "up") | {"store-1": "down", "worker-0": "down"}
    )
    cluster.start()
    after = cluster.get_statuses()
    assert {node for node in before if before[node]["pid"] != after[node]["pid"]} == {"store-1", "worker-0"}
    cluster.pause_node("store-2")
    assert get_states(cluster)["store-2"] == "unresponsive"
    cluster.stop()
    assert set(get_states(cluster).values()) == {"down"}
    log_lines = cluster.directory.get_log_file("store-0").read_text().splitlines()
    assert {json.loads(line)["node"] for line in log_lines} == {"store-0"}


@requires_etcd
def test_renewal_and_rolling_restart_fail_no_task(create_cluster, tmp_path):
    cluster = create_cluster("--etcd")
    before = cluster.get_statuses()
    with run_task_load(cluster, tmp_path):
        cluster.run_recell("credential", "renew")
        cluster.run_recell("cluster", "restart")
    for node_id, status in cluster.get_statuses().items():
        assert status["pid"] != before[node_id]["pid"]
        if status["roles"] != ["etcd"]:
            metric = "certificate_expiry_seconds"
            assert status["metrics"][metric] > before[node_id]["metrics"][metric]


def test_every_original_store_is_replaced_under_load(create_cluster, tmp_path):
    cluster = create_cluster(stores=2)
    assert "add a store node first" in cluster.run_recell("cluster", "drain", "store-0", check=False).stderr
    with run_task_load(cluster, tmp_path):
        cluster.start("--stores", 4)
        cluster.run_recell("cluster", "drain", "store-0")
        cluster.kill_nodes("store-1")
        cluster.run_recell("cluster", "drain", "store-1", "--force")
        cluster.run_recell("cluster", "drain", "worker-0")
    wait_until(lambda: get_states(cluster) == dict.fromkeys(["store-2", "store-3", "worker-1"], "up"))


def test_several_nodes_drain_together_or_not_at_all(create_cluster):
    cluster = create_cluster(stores=4, workers=0)
    refusal = cluster.run_recell("cluster", "drain", "store-1", "store-2", "store-3", check=False)
    assert "add a store node first" in refusal.stderr
    assert not any(
        item.is_draining for item in call_all_stores(cluster.config, GET_PLACEMENT, None)[0].members.values()
    )
    cluster.run_recell("cluster", "drain", "store-2", "store-3")
    wait_until(lambda: get_states(cluster) == {"store-0": "up", "store-1": "up"})


@pytest.mark.parametrize(
    "options", [pytest.param([], id="sqlite"), pytest.param(["--etcd"], id="etcd", marks=requires_etcd)]
)
def test_lost_coordinator_is_detected_and_restored(create_cluster, tmp_path, options):
    cluster = create_cluster(*options, workers=0)
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    for index in range(3):
        expected = project.run(["import os\nvalue = os.urandom(100_000)", f"value[{index}:16]"]).texts
    history = project.run_command("log", project.name, "--json").stdout
    revoked_file = cluster.issue_credential("former")
    cluster.run_recell("credential", "revoke", "former")
    backup = tmp_path / "backup.json"
    cluster.run_recell("cluster", "backup", backup)
    cluster.kill_nodes()
    for path in [*cluster.path.glob("data/etcd-*"), *cluster.path.glob("data/coordinator.sqlite*")]:
        path.rename(tmp_path / path.name)

    assert "has lost its records" in run_recell("cluster", "up", "--dir", cluster.path, check=False).stderr
    damaged = tmp_path / "damaged.json"
    damaged.write_text(backup.read_text().replace("tester", "toster"))
    assert "corrupt" in cluster.run_recell("cluster", "restore", damaged, check=False).stderr
    assert "restored: 1" in cluster.run_recell("cluster", "restore", backup).stdout
    cluster.start()

    assert "revoked" in run_recell("list", "--cluster", revoked_file, check=False).stderr
    assert project.run_command("log", project.name, "--json").stdout == history
    result = project.run()
    assert (result.executed, result.texts) == ([], expected)
    assert "restored: 0" in cluster.run_recell("cluster", "restore", backup).stdout


@requires_etcd
@pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")
@pytest.mark.skipif(shutil.which("sshd") is None, reason="sshd is not installed")
def test_host_list_starts_nodes_through_ssh(tmp_path):
    remote_shell, hosts = configure_ssh(tmp_path), tmp_path / "hosts.txt"
    hosts.write_text("127.0.0.2 store=1\n127.0.0.3 store=1\n127.0.0.4 store=1 worker=2\n")
    cluster = LocalCluster(tmp_path / "cluster directory")
    base_port = reserve_port()
    try:
        cluster.start("--hosts", hosts, "--base-port", base_port, "--remote-shell", remote_shell)
        assert len(cluster.config.etcd_nodes) == 3 and not cluster.config.is_single_machine
        with run_task_load(cluster, tmp_path):
            hosts.write_text(f"{hosts.read_text()}127.0.0.5 store=2 data={tmp_path}/disk\n")
            cluster.start("--hosts", hosts)
        assert cluster.get_statuses()["store-3"]["data_dir"] == f"{tmp_path}/disk/store-3"
        cluster.stop()
        assert not any(cluster.get_pid(node.id) for node in cluster.config.nodes)
    finally:
        cluster.destroy()
    contacted_hosts = {line.split()[0] for line in (tmp_path / "known_hosts").read_text().splitlines()}
    assert contacted_hosts == {f"127.0.0.{index}" for index in range(2, 6)}


def test_invalid_requests_create_no_cluster(tmp_path):
    (tmp_path / "hosts.txt").write_text("127.0.0.2\n127.0.0.3\n")
    cases = {
        "etcd needs 3": ["init", "--dir", "a", "--hosts", "hosts.txt"],
        "3 replicas need 3 store nodes": ["init", "--dir", "a", "--stores", 2, "--replicas", 3],
        "has no cluster.toml": ["down", "--dir", "a"],
        "cannot create": ["up", "--dir", "hosts.txt/a"],
    }
    for message, arguments in cases.items():
        result = run_recell("cluster", *arguments, cwd=tmp_path, check=False)
        assert result.returncode == 2 and message in result.stderr
    assert not list(tmp_path.rglob("*.toml"))
