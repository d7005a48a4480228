"""Cluster files as people edit them."""

import re

import pytest

from recell.cluster.config import load_config
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.planning import ClusterRequest, configure_cluster
from recell.cluster.deployment.topology import HostSpec, parse_hosts
from recell.formats.errors import InvalidInputError, RecellError


@pytest.fixture
def directory(tmp_path):
    directory = ClusterDirectory(tmp_path / "données du groupe")
    configure_cluster(
        directory, ClusterRequest(hosts=parse_hosts("127.0.0.2\n127.0.0.3\n127.0.0.4 worker=4"))
    )
    return directory


EQUIVALENT_EDITS = {
    "byte_order_mark": lambda text: "\ufeff" + text,
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "trailing_spaces": lambda text: text.replace("\n", "  \n"),
    "indented": lambda text: text.replace("\n", "\n    "),
    "blank_lines": lambda text: text.replace("\n", "\n\n"),
    "quoted_number": lambda text: text.replace("replicas = 2", 'replicas = "2"  # two copies'),
    "padded_address": lambda text: text.replace(':7401"', ':7401 "'),
}


@pytest.mark.parametrize("edit", EQUIVALENT_EDITS.values(), ids=EQUIVALENT_EDITS)
def test_formatting_does_not_change_the_configuration(directory, edit):
    path = directory.cluster_file
    expected = load_config(path)
    path.write_bytes(edit(path.read_text()).encode())
    assert load_config(path) == expected


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        ("replicas = 2", "replica = 2", "unknown field `replica`"),
        ("replicas = 2", "replicas = 1", "replicas must be at least 2"),
        ("replicas = 2", "replicas = two", "not valid TOML.*line 4"),
        ("version = 1", "version = 2", "has version 2; this release reads 1"),
        ('"store-1"', '"store-0"', "two nodes have the id 'store-0'"),
        ('"store-1"', '"../store"', r"nodes\[1\].id"),
        ("127.0.0.3:7401", "127.0.0.2:7401", "two nodes have the address"),
        ("127.0.0.3:7401", "127.0.0.3", "not of the form host:port"),
        ('"store",', '"worker",', "no node has the role 'store'"),
        (r"(?s)endpoints = \[.*?\]", 'path = "coordinator.sqlite"', "several machines need etcd"),
        (r"(?s)\[credential\].*", "", "has no credential"),
    ],
)
def test_errors_name_the_file_and_the_cause(directory, pattern, replacement, message):
    path = directory.cluster_file
    path.write_text(re.sub(pattern, replacement, path.read_text()))
    with pytest.raises(RecellError, match=f"cluster.toml.*{message}"):
        load_config(path)


def test_keys_are_private_and_workers_cannot_reach_the_coordinator(directory):
    assert not [path for path in directory.path.rglob("*") if path.stat().st_mode & 0o077]
    assert load_config(directory.get_node_file("worker-0")).coordinator.credential is None


def test_directory_can_move(directory, tmp_path):
    moved = ClusterDirectory(directory.path.rename(tmp_path / "moved"))
    assert (
        load_config(moved.get_node_file("store-0")).get_node("store-0").data_dir
        == f"{moved.path}/data/store-0"
    )


def test_host_list_syntax():
    assert parse_hosts("# storage\r\n a  data=/ssd \r\n\r\nb\tSTORE, worker=8 # both\r\nc worker") == [
        HostSpec("a", store=None, data="/ssd"),
        HostSpec("b", store=None, worker=8),
        HostSpec("c", worker=1),
    ]
    for line in ("a wroker", "a worker=many", "a worker=-1", "-v store", "a:22 store", "a data"):
        with pytest.raises(InvalidInputError, match="host list line 2"):
            parse_hosts(f"\n{line}")
