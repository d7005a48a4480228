"""The cluster that starts on demand, and how it sizes and locates itself."""

import json
import os
import socket
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from recell.cluster import embedded
from recell.cluster.deployment import machine
from recell.formats.errors import InvalidInputError
from recell.rpc.address import split_address
from recell.storage.lock_files import LOCAL_SCRATCH_DIRECTORY
from tests.support.cluster import LocalCluster, run_recell, wait_until
from tests.support.notebooks import build_notebook


@pytest.fixture
def embedded_cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("RECELL_HOME", str(tmp_path))
    monkeypatch.delenv("RECELL_CLUSTER", raising=False)
    cluster = LocalCluster(tmp_path / "cluster")
    yield cluster
    cluster.destroy()


def get_store_status():
    return json.loads(run_recell("cluster", "status", "--json").stdout)["nodes"][0]


def connect_client():
    run_recell("list")
    return get_store_status()


def test_status_does_not_start_a_stopped_cluster(embedded_cluster):
    connect_client()
    run_recell("cluster", "down")
    assert get_store_status()["state"] == "down"
    assert embedded_cluster.get_pid("store-0") is None


def test_concurrent_clients_start_one_cluster(embedded_cluster):
    with ThreadPoolExecutor(4) as executor:
        pids = set(executor.map(lambda _: connect_client()["pid"], range(4)))
    assert pids == {embedded_cluster.get_pid("store-0")} != {None}


def test_client_restarts_a_killed_worker(embedded_cluster, tmp_path):
    (tmp_path / "script.py").write_text(
        "import recell\n"
        "for offset in range(2):\n"
        "    print(recell.task(lambda value: value + offset).map(range(3)).result(), flush=True)\n"
        "    input()\n"
    )
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": tmp_path}
    with subprocess.Popen([sys.executable, "script.py"], **options) as script:
        try:
            assert script.stdout.readline() == "[0, 1, 2]\n"
            embedded_cluster.kill_nodes(embedded_cluster.config.nodes[-1].id)
            assert script.communicate("\n\n", timeout=60)[0] == "[1, 2, 3]\n"
        finally:
            script.kill()


def test_idle_cluster_exits_and_restarts_on_a_free_port(embedded_cluster, monkeypatch):
    run_recell("list", env={"RECELL_IDLE_TIMEOUT": 1})
    config = embedded_cluster.config
    wait_until(lambda: not any(embedded_cluster.get_pid(node.id) for node in config.nodes))
    with socket.create_server(split_address(config.store_addresses[0])):
        status = connect_client()
    assert status["pid"] and status["address"] != config.store_addresses[0]
    assert embedded_cluster.config.cluster_id == config.cluster_id


def test_idle_exit_writes_the_coordinator_backup(embedded_cluster, tmp_path):
    (path := tmp_path / "analysis.ipynb").write_text(json.dumps(build_notebook(["total = 1"])))
    run_recell("run", path, "--name", "analysis", env={"RECELL_IDLE_TIMEOUT": 5})
    wait_until(lambda: not embedded_cluster.get_pid("store-0"))
    backup = json.loads((embedded_cluster.path / "data" / "store-0" / "coordinator-backup.json").read_text())
    assert any("analysis" in key for key in backup["records"])


def test_network_home_gets_a_private_local_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(machine, "find_network_file_system", lambda path: "nfs4")
    monkeypatch.setattr("recell.storage.lock_files.LOCAL_SCRATCH_DIRECTORY", tmp_path)
    path = embedded.get_embedded_directory().path
    assert path.is_relative_to(tmp_path)
    path.parent.chmod(0o777)
    with pytest.raises(InvalidInputError, match="not private"):
        embedded.get_embedded_directory()


def test_files_in_the_scratch_directory_do_not_age_while_the_cluster_is_used(monkeypatch):
    with tempfile.TemporaryDirectory(dir=LOCAL_SCRATCH_DIRECTORY) as home:
        monkeypatch.setenv("RECELL_HOME", home)
        monkeypatch.delenv("RECELL_CLUSTER", raising=False)
        cluster = LocalCluster(Path(home, "cluster"))
        try:
            connect_client()
            cluster.stop()
            paths = [cluster.directory.authority_file, min(cluster.path.glob("data/store-0/packs/*.pack"))]
            for path in paths:
                os.utime(path, (0, 0))
            connect_client()
            wait_until(lambda: all(path.stat().st_mtime for path in paths))
        finally:
            cluster.destroy()


def test_innermost_mount_decides_the_file_system(tmp_path):
    mounts = tmp_path / "mounts"
    mounts.write_text("a / ext4 rw 0 0\nb:/x /group\\040home nfs4 rw 0 0\nc /group\\040home/ssd xfs rw 0 0\n")
    paths = ["/group home/alice", "/group home/ssd/alice", "/group homes"]
    assert [machine.find_network_file_system(Path(path), mounts) for path in paths] == ["nfs4", None, None]


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        (
            "0::/user/login\n",
            {"user/cpu.max": "50000 100000", "user/login/cpu.max": "max 100000", "user/memory.max": "4096"},
        ),
        (
            "2:cpu,cpuacct:/user\n1:memory:/user\n",
            {
                "cpu,cpuacct/user/cpu.cfs_quota_us": "100000",
                "cpu,cpuacct/user/cpu.cfs_period_us": "100000",
                "memory/user/memory.limit_in_bytes": "4096",
            },
        ),
    ],
    ids=["v2", "v1"],
)
def test_cgroup_limits_are_respected(tmp_path, membership, files):
    for name, text in {"../../../proc/self/cgroup": membership, **files}.items():
        path = (tmp_path / "sys/fs/cgroup" / name).resolve()
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    assert (machine.count_usable_cpus(tmp_path), machine.get_usable_memory(tmp_path)) == (1, 4096)
