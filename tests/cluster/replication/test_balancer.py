"""Swapping the primaries of a saturated store node with their backups."""

import pytest
from msgspec.structs import replace

from recell.cluster.placement import Member, create_placement
from recell.cluster.replication.balancer import Balancer, plan_swaps
from recell.cluster.replication.messages import LoadSample
from recell.cluster.replication.planner import plan_placement
from tests.execution.test_simulated_claims import Workload
from tests.support.simulation.loop import simulated
from tests.support.simulation.store_workload import simulate_faults

UTILIZATIONS = {f"store-{index}": 0.6 if index else 1.0 for index in range(6)}


def create_cluster_placement(host_count=6):
    members = {
        node_id: Member(f"host-{index % host_count}:{index}", node_id, "disk", "boot")
        for index, node_id in enumerate(UTILIZATIONS)
    }
    return plan_placement(create_placement(96, 2), members)


@pytest.mark.parametrize(
    ("host_count", "key_rate", "seconds", "expects_swap"),
    [(6, 50_000, 5, True), (6, 50_000, 2, False), (6, 100, 5, False), (1, 50_000, 5, False)],
)
def test_only_lasting_index_load_on_several_machines_moves_primaries(
    host_count, key_rate, seconds, expects_swap
):
    placement, balancer = create_cluster_placement(host_count), Balancer()
    for now in range(1, seconds + 1):
        samples = {
            node_id: LoadSample(now, now * utilization, now * key_rate)
            for node_id, utilization in UTILIZATIONS.items()
        }
        placement = balancer.plan_placement(placement, samples, now)
    assert (len(placement.select_primary_indexes("store-0")) < 16) == expects_swap
    assert all(set(partition.replicas) == set(partition.target) for partition in placement.partitions)


def test_failure_of_another_node_keeps_the_swapped_partitions():
    swapped = plan_swaps(create_cluster_placement(), UTILIZATIONS)
    members = swapped.members | {"store-5": replace(swapped.members["store-5"], is_up=False)}
    for before, after in zip(swapped.partitions, plan_placement(swapped, members).partitions, strict=True):
        assert before == after or "store-5" in before.replicas


@pytest.fixture
def swapped_versions(monkeypatch):
    """Make the controller swap whenever the placement is clean. Return the versions that it plans."""
    versions = []

    def plan_next_swaps(self, placement, samples, now):
        if not (placement.is_clean and all(member.is_up for member in placement.members.values())):
            return placement
        slow_node = placement.partitions[placement.version % len(placement.partitions)].primary
        if now < getattr(self, "next_swap_time", 0.5):
            return placement
        self.next_swap_time = now + 2
        versions.append(placement.version + 1)
        return plan_swaps(placement, dict.fromkeys(placement.members, 0.1) | {slow_node: 1.0})

    monkeypatch.setattr(Balancer, "plan_placement", plan_next_swaps)
    return versions


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_store_keeps_its_guarantees_under_swaps_and_random_faults(swapped_versions, seed):
    await simulate_faults(seed)
    assert swapped_versions


@simulated
async def test_swaps_repeat_no_running_task(swapped_versions):
    workload = Workload(seed=0)
    async with workload.cluster:
        for index in range(10):
            await workload.start_worker(f"worker-{index}")
        await workload.submit_tasks("alice", 100)
        await workload.wait_for_outcomes()
    assert len(swapped_versions) > 3
    assert set(workload.execution_counts.values()) == {1}
