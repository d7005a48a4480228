"""The real store services on simulated processes, disks, network and coordinator.

async def check_failover():
    async with SimulatedCluster(seed=1) as cluster:
        client = await cluster.connect_client()
        cluster.nodes["store-0"].crash()
        await client.lookup(keys)

run_simulation(check_failover())
"""

import asyncio
import copy
import itertools
import random
from collections.abc import Callable, Iterable

import msgspec

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.placement import Partition, Placement, create_placement
from recell.cluster.replication.tracker import PLACEMENT_KEY
from recell.cluster.store_client import StoreClient
from recell.cluster.store_service import StoreService
from recell.rpc.credential import Credential, Identity
from tests.support.simulated_disk import SimulatedDisk, SimulatedStorage
from tests.support.simulation.coordinator import COORDINATOR_HOST, CoordinatorState, SimulatedCoordinator
from tests.support.simulation.loop import Process, schedule_event, wait_until
from tests.support.simulation.network import Endpoint, Network

DISK_DELAY = 0.001


class SimulatedNode:
    """`process`, `server`, `coordinator`, `storage`, `store` and `services` belong to the latest boot."""

    def __init__(self, cluster: "SimulatedCluster", node_id: str, machine: str, host: str = "") -> None:
        self.id = node_id
        self.host = host or node_id
        self.config = NodeConfig(id=node_id, roles=("store",), address=f"{self.host}:1", machine=machine)
        self.cluster = cluster
        self.disk = cluster.create_disk()
        self.used_disks: list[SimulatedDisk] = []
        self.disk_delay = DISK_DELAY
        self.cpu_time = 0.0
        self._throttle = None
        self.process = Process(self.host)
        self.process.kill()

    def start(self) -> None:
        """Start the node unless it is running."""
        if not self.process.is_alive:
            self.process = Process(self.host)
            self.process.call(self._start_services)

    def crash(self, *, is_silent: bool = False) -> None:
        """Kill the process and lose its unsynced writes. `is_silent` leaves its connections open."""
        if self.process.is_alive:
            self.process.kill()
            self.disk.crash(self.cluster.random)
            for connection in list(self.cluster.network.connections):
                if connection.host == self.host and not is_silent:
                    connection.close()

    async def stop(self) -> None:
        """Stop gracefully, as on SIGTERM."""
        if (process := self.process).is_alive:
            await asyncio.wait([process.spawn(self.store.drain())])
            if process is self.process:
                self.crash()

    def isolate(self) -> None:
        """Block all links to other store nodes and the coordinator. Clients still reach the node."""
        self.cluster.network.partition_hosts([self.host], [*self.cluster.nodes, COORDINATOR_HOST])

    def throttle_cpu(self, pause_duration: float, run_duration: float, *, is_busy: bool = False) -> None:
        """Pause the process periodically until `end_slowness`. With `is_busy`, it uses the CPU meanwhile."""
        throttle = self._throttle = object()

        def pause_process() -> None:
            if self._throttle is throttle:
                self.process.pause()
                schedule_event(pause_duration, resume_process)

        def resume_process() -> None:
            if self._throttle is throttle:
                self.cpu_time += pause_duration * is_busy
                self.process.resume()
                schedule_event(run_duration, pause_process)

        pause_process()

    def end_slowness(self) -> None:
        self.disk_delay, self._throttle = DISK_DELAY, None
        self.process.resume()

    def copy_disk(self) -> SimulatedDisk:
        disk = self.cluster.create_disk()
        disk.packs, disk.rows, disk.slots = copy.deepcopy((self.disk.packs, self.disk.rows, self.disk.slots))
        return disk

    def create_pool(self) -> Endpoint:
        return Endpoint(self.cluster.network, self.process, Identity(self.id, "store"))

    def _start_services(self) -> None:
        cluster = self.cluster
        if self.disk not in self.used_disks:
            self.used_disks.append(self.disk)
        self.server = cluster.network.servers[self.config.address] = self.create_pool()
        self.coordinator = SimulatedCoordinator(cluster.coordinator_state, cluster.network, self.host)
        self.storage = SimulatedStorage(
            self.disk.open_engine(), lambda: cluster.random.random() * self.disk_delay
        )
        self.store = StoreService(
            cluster.config,
            self.config,
            self.coordinator,
            self.storage,
            self.create_pool,
            cluster.random,
            get_cpu_time=lambda: self.cpu_time,
        )
        self.services = [self.storage, self.store, *cluster.add_services(self)]
        for service in self.services:
            if hasattr(service, "register"):
                service.register(self.server)
            if hasattr(service, "run"):
                self.process.spawn(service.run()).add_done_callback(self._report_failure)

    def _report_failure(self, task: asyncio.Task) -> None:
        if not task.cancelled() and task.exception():
            self.cluster.service_failures.append(task.exception())
            self.crash()


class SimulatedCluster:
    """Entering starts the nodes. Leaving raises the first unexpected exception of any service or handler.

    `add_services(node)` returns further services for each boot of a node.
    """

    def __init__(
        self,
        seed: int = 0,
        store_count: int = 3,
        replica_count: int = 2,
        partition_count: int = 6,
        add_services: Callable[[SimulatedNode], Iterable[object]] = lambda node: (),
        nodes_per_machine: int = 1,
    ) -> None:
        self._nodes_per_machine = nodes_per_machine
        self.random = random.Random(seed)
        self.network = Network(self.random)
        self.coordinator_state = CoordinatorState()
        self.add_services = add_services
        self.service_failures: list[BaseException] = []
        self.nodes: dict[str, SimulatedNode] = {}
        self._disk_numbers = itertools.count()
        self._client_processes: list[Process] = []
        for _ in range(store_count):
            self.add_node()
        self.config = ClusterConfig(
            cluster_id="simulation",
            replicas=replica_count,
            partition_count=partition_count,
            nodes=tuple(node.config for node in self.nodes.values()),
            credential=Credential("admin", "admin", "", "", ""),
        )

    async def __aenter__(self) -> "SimulatedCluster":
        await self.recover()
        return self

    async def __aexit__(self, *exception_info) -> None:
        for process in [*self._client_processes, *(node.process for node in self.nodes.values())]:
            process.kill()
        for failure in [*self.service_failures, *self.network.handler_failures]:
            raise failure

    @property
    def placement(self) -> Placement:
        """The coordinator's placement map."""
        record = self.coordinator_state.records.get(PLACEMENT_KEY)
        return msgspec.msgpack.decode(record.value, type=Placement) if record else create_placement(1, 1)

    def add_node(self) -> SimulatedNode:
        """Return a new node, which is not started."""
        node_id = f"store-{len(self.nodes)}"
        machine = f"store-{len(self.nodes) // self._nodes_per_machine}"
        self.nodes[node_id] = SimulatedNode(self, node_id, machine)
        return self.nodes[node_id]

    def list_siblings(self, node: SimulatedNode) -> list[SimulatedNode]:
        """Return the nodes on the machine of `node`, including itself."""
        return [other for other in self.nodes.values() if other.config.machine == node.config.machine]

    def create_disk(self) -> SimulatedDisk:
        return SimulatedDisk(f"disk-{next(self._disk_numbers)}")

    def create_client_pool(self, host: str = "", identity: Identity | None = None) -> Endpoint:
        """Return a connection pool in a new process, which is its attribute `process`."""
        self._client_processes.append(Process(host or f"client-{len(self._client_processes)}"))
        return Endpoint(self.network, self._client_processes[-1], identity or Identity("admin", "admin"))

    async def connect_client(self, host: str = "", identity: Identity | None = None) -> StoreClient:
        pool = self.create_client_pool(host, identity)
        client = StoreClient(self.config, pool, self.random)
        await pool.process.spawn(client.discover_routes())
        return client

    def get_partition(self, name: bytes) -> Partition:
        placement = self.placement
        return placement.partitions[placement.get_indexes([name])[0]]

    def get_replicas(self, name: bytes) -> list[SimulatedNode]:
        """Return the primary of a key or digest, then its backups."""
        return [self.nodes[node_id] for node_id in self.get_partition(name).replicas]

    def get_controller(self) -> SimulatedNode | None:
        running = [node for node in self.nodes.values() if node.process.is_alive]
        return next((node for node in running if node.store.get_metrics()["store_is_controller"]), None)

    async def recover(self) -> None:
        """End every fault, start every node and wait until the cluster is stable."""
        self.network.heal_links()
        for node in self.nodes.values():
            node.end_slowness()
            node.start()
        await self.wait_until_stable()

    async def wait_until_stable(self) -> None:
        """Wait until exactly the running nodes are up, and all know that every partition is clean."""

        def is_stable() -> bool:
            placement = self.placement
            running = [n for n in self.nodes.values() if n.process.is_alive and not n.process.is_paused]
            return (
                placement.is_clean
                and sum(member.is_up for member in placement.members.values()) == len(running)
                and all(n.store.placement == placement and n.store.get_metrics()["ready"] for n in running)
            )

        # A node that was slow repeatedly stays out for its whole probation, which the map states.
        probation_duration = max((item.duration for item in self.placement.probations.values()), default=0)
        await wait_until(is_stable, timeout=120 + probation_duration)
