"""The number of store processes that a host list gives each machine."""

import collections

import pytest

from recell.cluster.config import LauncherConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.machine import count_usable_cpus, get_usable_memory
from recell.cluster.deployment.planning import ClusterRequest, configure_cluster
from recell.cluster.deployment.topology import parse_hosts
from recell.formats.errors import ClusterError, InvalidInputError
from recell.server.hosts import measure_hosts

RESOURCES = {"large": (64, 256 << 30), "medium": (8, 256 << 30), "small": (64, 9 << 30), "tiny": (1, 1 << 30)}


@pytest.fixture
def configure_hosts(tmp_path):
    def configure(*lines, base_port=None):
        return configure_cluster(
            ClusterDirectory(tmp_path / "cluster"),
            ClusterRequest(hosts=parse_hosts("\n".join(lines)), base_port=base_port),
            lambda _, hosts: {host: RESOURCES[host] for host in hosts},
        )

    return configure


def count_stores(config):
    return collections.Counter(node.machine for node in config.store_nodes)


def test_default_follows_cpus_and_memory(configure_hosts):
    config = configure_hosts(*RESOURCES)
    assert count_stores(config) == {"large": 8, "medium": 4, "small": 2, "tiny": 1}
    ports = sorted(int(node.address.split(":")[1]) for node in config.nodes if node.host == "medium")
    assert ports == [7401, 7403, 7405, 7406, 7407]


def test_worker_slots_and_explicit_counts_reduce_the_default(configure_hosts):
    config = configure_hosts("medium store worker=4", "large store=6 data=/a", "large data=/b", "x store=3")
    assert count_stores(config) == {"medium": 2, "large": 8, "x": 3}


def test_each_repeated_store_line_adds_processes(configure_hosts):
    lines = [f"{host} store data=/disk{index}/" for host in ("large", "small", "tiny") for index in range(4)]
    config = configure_hosts(*lines)
    assert count_stores(config) == {"large": 8, "small": 4, "tiny": 4}
    assert len({(node.host, node.data_dir.split("/")[1]) for node in config.store_nodes}) == 12
    assert configure_hosts(*lines) == config


def test_existing_nodes_stay_when_a_host_gets_more_processes(configure_hosts):
    before = configure_hosts("large store=1", "medium store=1 data=/a", "small store=1")
    assert configure_hosts("large", "medium data=/a", "small") == before
    after = configure_hosts("large store=3", "medium data=/a", "medium data=/b", "small")
    assert count_stores(after) == {"large": 3, "medium": 2, "small": 1}
    assert after.nodes[: len(before.nodes)] == before.nodes
    with pytest.raises(InvalidInputError, match="no line for its store-"):
        configure_hosts("medium data=/c")


def test_added_nodes_use_the_base_port_of_the_cluster(configure_hosts):
    configure_hosts("large store=1", "medium store=1", "small store=1", base_port=7402)
    config = configure_hosts("large store=3", "tiny worker")
    assert [node.address for node in config.nodes[-3:]] == ["large:7406", "large:7407", "tiny:7403"]


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        (["a worker=2", "a worker=4"], "already has `worker`"),
        (["a store store=2"], "given twice"),
        (["a store="], "has no value"),
        (["a store=65"], "<= 64"),
        (["a store=4", "b worker", "c worker"], "on different machines, not 1"),
    ],
)
def test_invalid_host_lists_are_refused(configure_hosts, lines, message):
    with pytest.raises(InvalidInputError, match=message):
        configure_hosts(*lines)


def test_hosts_are_measured_through_the_remote_shell(tmp_path):
    (shell := tmp_path / "shell.sh").write_text('printf banner; test "$1" = up && exec sh -c "$2"\n')
    launcher = LauncherConfig(remote_shell=f"sh {shell}")
    assert measure_hosts(launcher, ["up"]) == {"up": (count_usable_cpus(), get_usable_memory())}
    with pytest.raises(ClusterError, match=r"cannot measure down .* store=N"):
        measure_hosts(launcher, ["down"])
