"""Ports that other processes take."""

import contextlib
import shutil
import socket

import pytest
from msgspec.structs import replace

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.deployment.ports import choose_loopback_address
from recell.cluster.deployment.provision import save_cluster
from recell.rpc.address import split_address
from tests.support.cluster import LocalCluster, run_cluster, run_recell
from tests.support.task_load import run_task_load


def test_launchers_that_have_not_started_their_nodes_get_distinct_ports():
    addresses = [choose_loopback_address() for _ in range(400)]

    assert len(set(addresses)) == len(addresses)
    socket.create_server(split_address(addresses[0])).close()


@pytest.mark.parametrize(
    "options",
    [[], pytest.param(["--etcd"], marks=pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd"))],
    ids=["sqlite", "etcd"],
)
def test_ports_taken_after_init_are_replaced(tmp_path, options):
    run_recell("cluster", "init", "--dir", tmp_path / "cluster", "--stores", 2, "--workers", 1, *options)
    config = LocalCluster(tmp_path / "cluster").config
    with contextlib.ExitStack() as stack:
        for node in [config.store_nodes[0], *config.etcd_nodes[:1]]:
            host, port = split_address(node.address)
            stack.enter_context(socket.create_server((host, port + ("etcd" in node.roles))))
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster"))
        with run_task_load(cluster, tmp_path):
            moved_ids = {node.id for node in cluster.config.nodes if node not in config.nodes}
            assert moved_ids == ({"store-0", "etcd-0"} if options else {"store-0"})


def test_another_cluster_at_the_address_of_a_failed_node_is_no_error(create_cluster, tmp_path):
    cluster, other = create_cluster(workers=1), LocalCluster(tmp_path / "other")
    address = cluster.config.get_node("store-0").address
    run_recell("cluster", "init", "--dir", other.path, "--stores", 1, "--workers", 0)
    save_cluster(
        other.directory, replace(other.config, nodes=(replace(other.config.nodes[0], address=address),))
    )
    with run_task_load(cluster, tmp_path):
        cluster.kill_nodes("store-0")
        with run_cluster(other.path):
            assert cluster.get_statuses()["store-0"]["state"] != "up"
            for _ in range(8):  # Clients try the seed addresses in random order.
                BlockingStore(cluster.config).close()
            result = run_recell("cluster", "up", "--dir", cluster.path, check=False)
            assert result.returncode == 1 and f"cannot listen on {address}" in result.stderr
        cluster.start()
