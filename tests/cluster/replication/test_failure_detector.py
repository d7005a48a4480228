"""Nodes that stop answering take no healthy nodes down with them."""

import asyncio

from recell.cluster.replication.peers import Peers
from tests.cluster.replication.test_slow_nodes import create_cluster, list_down_nodes
from tests.support.simulation.loop import simulated, wait_until


def list_partners(cluster, node_id):
    targets = [partition.target for partition in cluster.placement.partitions]
    return sorted({target[0] for target in targets if node_id in target[1:]})


def list_other_nodes(cluster):
    controller_id = cluster.get_controller().id
    return [node_id for node_id in cluster.nodes if node_id != controller_id]


@simulated
async def test_node_that_answers_no_probe_is_the_only_one_declared_down(monkeypatch):
    async def probe_member(self, member):
        is_dropped = self._tracker.node_id in sender_ids and member.address == address
        return None if is_dropped else await probe_original(self, member)

    probe_original = Peers._probe_member
    async with create_cluster(8) as cluster:
        node_id = list_other_nodes(cluster)[0]
        address, sender_ids = cluster.placement.members[node_id].address, set()
        monkeypatch.setattr(Peers, "_probe_member", probe_member)
        for partner_id in list_partners(cluster, node_id):
            sender_ids.add(partner_id)
            await asyncio.sleep(4)
            assert list_down_nodes(cluster) == [node_id]
        assert sender_ids


@simulated
async def test_partners_return_once_their_broken_links_have_one_common_end():
    async with create_cluster(8) as cluster:
        other_ids = list_other_nodes(cluster)
        node_id, partner_ids = next(
            (node_id, partner_ids)
            for node_id in other_ids
            if len(partner_ids := [item for item in list_partners(cluster, node_id) if item in other_ids]) > 1
            and max(partner_ids) > node_id
        )
        for partner_id in reversed(partner_ids):
            cluster.network.partition_hosts([node_id], [partner_id])
            await asyncio.sleep(5)
        assert list_down_nodes(cluster) == [node_id]


@simulated
async def test_node_that_is_down_returns_if_a_second_broken_link_shares_the_other_end():
    async with create_cluster(4) as cluster:
        first_id, second_id, third_id = list_other_nodes(cluster)
        cluster.network.partition_hosts([first_id], [third_id])
        await asyncio.sleep(5)
        [down_id] = list_down_nodes(cluster)
        [common_id] = {first_id, third_id} - {down_id}
        cluster.network.partition_hosts([common_id], [second_id])
        await asyncio.sleep(5)
        assert list_down_nodes(cluster) == [common_id]


@simulated
async def test_nodes_of_two_machines_that_keep_stopping_are_evicted():
    async with create_cluster(8) as cluster:
        node_ids = list_other_nodes(cluster)[::4]
        for node_id in node_ids:
            cluster.nodes[node_id].throttle_cpu(3, 3)
        async with asyncio.timeout(25):
            await wait_until(lambda: cluster.placement.probations.keys() == set(node_ids))
