"""Random, overlapping faults that stay within the failure model: at most one lost disk at a time."""

import asyncio

import msgspec

from recell.cluster.replication.controller import LEASE_KEY, Lease
from tests.support.simulation.cluster import SimulatedCluster, SimulatedNode
from tests.support.simulation.coordinator import COORDINATOR_HOST
from tests.support.simulation.loop import get_time


class FaultInjector:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self.log: list[str] = []
        self._cluster = cluster
        self._network = cluster.network
        self._random = cluster.random
        self._disk_copies = {}
        self._pending_faults: list[asyncio.Task] = []
        self._node_with_lost_disk: SimulatedNode | None = None

    async def run(
        self,
        duration: float,
        *,
        has_slow_nodes: bool = False,
        has_restarts: bool = False,
        has_interrupted_refills: bool = False,
    ) -> None:
        """Inject faults for `duration` seconds. Call `cluster.recover()` afterwards."""
        weights = {
            self.crash_node: 4,
            self.restart_node: 3,
            self.crash_all_nodes: 1,
            self.start_node: 6,
            self.pause_node: 2,
            self.isolate_node: 2,
            self.partition_network: 3,
            self.heal_network: 5,
            self.reset_connections: 2,
            self.slow_disk: 2,
            self.replace_disk: 2,
            self.copy_disk: 2,
            self.restore_disk: 2,
            self.end_all_faults: 5,
        }
        if has_slow_nodes:  # They must last for several seconds, so the other faults are rarer.
            weights |= {self.slow_disk: 12, self.slow_cpu: 12, self.slow_links: 12, self.end_slowness: 12}
        if has_restarts:
            weights |= {self.restart_gracefully: 4, self.restart_machine: 2, self.end_all_faults: 10}
        if has_interrupted_refills:
            weights |= {self.replace_disk: 0, self.interrupt_refill: 12, self.end_all_faults: 15}
        deadline = get_time() + duration
        while get_time() < deadline:
            await asyncio.sleep(self._random.random() * self._random.choice([0.05, 1.0, 4.0]))
            (inject_fault,) = self._random.choices(list(weights), list(weights.values()))
            node = self._random.choice(list(self._cluster.nodes.values()))
            self.log.append(f"{get_time():.3f} {inject_fault.__name__} {node.id}")
            inject_fault(node)
        for fault in self._pending_faults:
            fault.cancel()

    def crash_node(self, node: SimulatedNode) -> None:
        node.crash(is_silent=self._random.random() < 0.5)

    def restart_node(self, node: SimulatedNode) -> None:
        self.crash_node(node)
        node.start()

    def restart_gracefully(self, node: SimulatedNode) -> None:
        async def stop_and_start() -> None:
            await node.stop()
            node.start()

        self._pending_faults.append(asyncio.create_task(stop_and_start()))

    def restart_machine(self, node: SimulatedNode) -> None:
        for sibling in self._cluster.list_siblings(node):
            self.restart_node(sibling)

    def crash_all_nodes(self, absent_node: SimulatedNode) -> None:
        for node in self._cluster.nodes.values():
            node.crash(is_silent=True)
            if node is not absent_node:
                node.start()

    def start_node(self, node: SimulatedNode) -> None:
        node.process.resume()
        node.start()

    def pause_node(self, node: SimulatedNode) -> None:
        node.process.pause()

    def isolate_node(self, node: SimulatedNode) -> None:
        node.isolate()

    def partition_network(self, node: SimulatedNode) -> None:
        hosts = [*self._cluster.nodes, COORDINATOR_HOST]
        sides = [[node.id], self._random.sample(hosts, self._random.randint(1, len(hosts)))]
        self._random.shuffle(sides)
        self._network.partition_hosts(*sides, one_way=self._random.random() < 0.5)
        self.log[-1] += f" {sides}"

    def heal_network(self, node: SimulatedNode) -> None:
        self._network.heal_links()

    def reset_connections(self, node: SimulatedNode) -> None:
        self._network.reset_connections(node.id)

    def slow_disk(self, node: SimulatedNode) -> None:
        node.disk_delay = self._random.choice([0.001, 0.05, 0.5])

    def slow_cpu(self, node: SimulatedNode) -> None:
        node.throttle_cpu(*self._random.choice([(0.4, 0.02), (0.9, 0.1), (3.0, 1.0)]))

    def slow_links(self, node: SimulatedNode) -> None:
        hosts = self._random.sample(
            list(self._cluster.nodes), self._random.randint(1, len(self._cluster.nodes))
        )
        self._network.delay_links([node.id], hosts, self._random.choice([0.1, 0.5]))

    def end_slowness(self, node: SimulatedNode) -> None:
        node.end_slowness()

    def replace_disk(self, node: SimulatedNode) -> None:
        self._lose_disk(node, self._cluster.create_disk())

    def interrupt_refill(self, node: SimulatedNode) -> None:
        """Replace the disk of `node`, and crash one of its partners as soon as it has joined."""
        previous_disk = node.disk
        self.replace_disk(node)
        disk_id = node.storage.engine.disk_id

        async def crash_partner() -> None:
            while not any(
                member.is_up and member.disk_id == disk_id
                for member in self._cluster.placement.members.values()
            ):
                await asyncio.sleep(0.005)
            replica_sets = [partition.replicas for partition in self._cluster.placement.partitions]
            partner_ids = {other for nodes in replica_sets if node.id in nodes for other in nodes} - {node.id}
            if partner_ids:
                partner = self._cluster.nodes[self._random.choice(sorted(partner_ids))]
                self.log.append(f"{get_time():.3f} crash_partner {partner.id}")
                partner.crash()

        if node.disk is not previous_disk:
            self._pending_faults.append(asyncio.create_task(crash_partner()))

    def copy_disk(self, node: SimulatedNode) -> None:
        generation = int(node.storage.engine.get_metadata("generation") or 0)
        self._disk_copies[node.id] = (node.copy_disk(), generation)

    def restore_disk(self, node: SimulatedNode) -> None:
        """Restore a copy, if the controller has recorded a later generation of the disk."""
        lease = msgspec.msgpack.decode(self._cluster.coordinator_state.records[LEASE_KEY].value, type=Lease)
        disk, generation = self._disk_copies.pop(node.id, (None, float("inf")))
        if generation < lease.generations.get(node.id, 0):
            self._lose_disk(node, disk)

    def end_all_faults(self, node: SimulatedNode) -> None:
        self._network.heal_links()
        for other_node in self._cluster.nodes.values():
            self.start_node(other_node)

    def _lose_disk(self, node: SimulatedNode, replacement) -> None:
        placement = self._cluster.placement
        if self._node_with_lost_disk is not None:
            store = self._node_with_lost_disk.store
            if not (store.get_metrics()["ready"] and placement.is_clean):
                return
        self._node_with_lost_disk = node
        self.crash_node(node)
        node.disk = replacement
        node.start()
        self.log[-1] += " (applied)"
