import collections

import pytest

from recell.cluster.placement import Member, create_placement
from recell.cluster.replication.planner import plan_placement


def create_members(node_count, nodes_per_machine=1):
    return {
        f"store-{index}": Member(f"host:{index}", f"machine-{index // nodes_per_machine}", "disk", "boot")
        for index in range(node_count)
    }


@pytest.mark.parametrize("partition_count", [1, 6, 64, 1000, 4096])
def test_prefix_ranges_agree_with_partition_indexes(partition_count):
    placement = create_placement(partition_count, 2)
    digests = [prefix.to_bytes(2) + bytes(30) for prefix in range(1 << 16)]
    expected = [index for index in range(partition_count) for _ in placement.get_prefixes(index)]
    assert placement.get_indexes(digests) == expected
    assert placement.get_indexes(b"\1" + digest for digest in digests) == expected


@pytest.mark.parametrize(("node_count", "nodes_per_machine"), [(3, 1), (12, 4), (32, 1), (100, 2)])
@pytest.mark.parametrize("replica_count", [2, 3])
def test_replicas_are_balanced_over_distinct_machines(node_count, nodes_per_machine, replica_count):
    members = create_members(node_count, nodes_per_machine)
    partitions = plan_placement(create_placement(2048, replica_count), members).partitions
    assert all(len({members[node].machine for node in p.replicas}) == replica_count for p in partitions)
    primary_counts = collections.Counter(partition.primary for partition in partitions).values()
    assert max(primary_counts) - min(primary_counts) <= 1
    replica_counts = collections.Counter(node for partition in partitions for node in partition.replicas)
    assert max(replica_counts.values()) <= 1.1 * 2048 * replica_count / node_count
    assert len({frozenset(partition.replicas) for partition in partitions}) <= 2 * node_count


def test_adding_a_node_moves_few_replicas():
    before = plan_placement(create_placement(2048, 2), create_members(50))
    after = plan_placement(before, create_members(51))
    moved_count = sum(
        len(set(new.replicas) - set(old.replicas))
        for old, new in zip(before.partitions, after.partitions, strict=True)
    )
    assert moved_count <= 2 * (2 * 2048 / 51)


def test_unchanged_members_need_no_new_version():
    placement = plan_placement(create_placement(64, 2), create_members(3))
    assert plan_placement(placement, create_members(3)) is placement


def test_two_nodes_on_one_machine_form_no_replica_set():
    placement = plan_placement(create_placement(4, 2), create_members(2, nodes_per_machine=2))
    assert not any(partition.replicas for partition in placement.partitions)
