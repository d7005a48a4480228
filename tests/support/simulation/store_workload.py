"""Clients that race on few keys and blobs under random faults, and the checks of what they observe.

`python -m tests.support.simulation.store_workload FIRST_SEED LAST_SEED` runs a range of seeds.
"""

import asyncio
import collections
import contextlib
import sys
from unittest import mock

from recell.cluster.replication import grace, recent_writes
from recell.cluster.store_client import StoreClient
from recell.formats.blob import Blob, create_node, decode_blob, encode_blob
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from tests.support.simulation.cluster import SimulatedCluster, SimulatedNode
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.linearizability import Operation, find_violation
from tests.support.simulation.loop import get_time, run_simulation

FAULT_DURATION = 40.0


def create_key(rng) -> bytes:
    return make_key(EntryKind.TASK, rng.randbytes(32))


def create_blob(rng, size: int = 64) -> Blob:
    return encode_blob(create_node(rng.randbytes(size)))


def check_replicas_equal(cluster: SimulatedCluster) -> None:
    placement = cluster.placement
    for index, partition in enumerate(placement.partitions):
        prefixes = placement.get_prefixes(index)
        engines = [cluster.nodes[node_id].storage.engine for node_id in partition.replicas]
        states = [
            (e.scan_records(prefixes, limit=1 << 30), e.scan_digests(prefixes, limit=1 << 30))
            for e in engines
        ]
        assert states.count(states[0]) == placement.replica_count, f"the replicas of partition {index} differ"


class EpochMonitor:
    """Checks that a node stores only the records that the primary of its current epoch has stored.

    A write of an ended epoch rarely changes an answer, so the clients' histories seldom reveal one.
    """

    def __init__(self) -> None:
        self.violations: list[str] = []
        self._proposals: set[tuple[int, bytes, bytes]] = set()

    def monitor_node(self, node: SimulatedNode) -> tuple[()]:
        """Observe the current boot of `node`. This is an `add_services` function that adds no service."""
        store, engine = node.store, node.storage.engine
        put_records = engine.put_records

        def check_and_put_records(records) -> None:
            for key, record in (records := list(records)):
                partition = store.placement.partitions[store.placement.get_indexes([key])[0]]
                if store.is_primary(key):
                    self._proposals.add((partition.epoch, key, record))
                elif (partition.epoch, key, record) not in self._proposals:
                    self.violations.append(
                        f"{node.id} stored {key.hex()} from before epoch {partition.epoch}"
                    )
            put_records(records)

        engine.put_records = check_and_put_records
        return ()


class StoreWorkload:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self.histories: dict[bytes, list[Operation]] = collections.defaultdict(list)
        self._cluster = cluster
        self._random = cluster.random
        self._keys = [create_key(self._random)]
        self._blobs = [create_blob(self._random)]
        self._last_results: dict[bytes, tuple[Entry, ...]] = {}
        self._saved_digests: set[bytes] = set()
        self._offsets_by_data: dict[bytes, dict[str, int]] = {}
        self._deleted_keys: list[bytes] = []

    async def run_client(self, client: StoreClient) -> None:
        """Start operations without waiting for earlier ones. Each is a single attempt."""
        client.retry_timeout = 0
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(self._random.expovariate(10))
                tasks.create_task(self._run_operation(client))

    async def change_membership(self, client: StoreClient) -> None:
        """Add a node, then drain one and let it resume."""
        await asyncio.sleep(self._random.uniform(0, FAULT_DURATION))
        self._cluster.add_node().start()
        node_id = self._random.choice(list(self._cluster.nodes))
        for action in ("drain", "resume"):
            await asyncio.sleep(self._random.uniform(0, 5))
            with contextlib.suppress(InvalidInputError):
                await client.change_member(node_id, action)

    async def check_final_state(self, client: StoreClient) -> None:
        for key in self._keys:
            await self._access_key(client, key, Operation(None, None, get_time()))
        assert not await client.confirm_blobs(sorted(self._saved_digests)), "a saved blob is lost"
        assert not any(await client.lookup(self._deleted_keys)), "a deleted entry has returned"
        for key, history in self.histories.items():
            violation = find_violation(history)
            assert violation is None, f"the history of key {key.hex()} is not linearizable at {violation}"
        check_replicas_equal(self._cluster)

    async def _run_operation(self, client: StoreClient) -> None:
        (operation,) = self._random.choices(
            [self._use_index, self._use_blobs, self._delete_entry], [14, 5, 1]
        )
        with contextlib.suppress(ClusterUnavailableError):
            await operation(client)

    def _choose_item(self, items: list, create_item):
        """Prefer recent items, so that clients collide on them."""
        if self._random.random() < 0.08:
            items.append(create_item(self._random))
        return self._random.choice(items[-self._random.choice([3, 12, len(items)]) :])

    async def _use_index(self, client: StoreClient) -> None:
        key = self._choose_item(self._keys, create_key)
        known = self._last_results.get(key)
        expected = self._random.choice(known) if known and self._random.random() < 0.25 else None
        variant = expected.variant if expected else self._random.choice([b"", b"other"])
        new = (
            Entry(variant, self._random.randbytes(4).hex().encode()) if self._random.random() < 0.5 else None
        )
        await self._access_key(client, key, Operation(expected, new, get_time()))

    async def _access_key(self, client: StoreClient, key: bytes, operation: Operation) -> None:
        self.histories[key].append(operation)
        if operation.expected:
            (entries,) = await client.replace([(key, operation.expected, operation.new)])
        elif operation.new:
            (entries,) = await client.publish([(key, operation.new)])
        else:
            (entries,) = await client.lookup([key])
        operation.result, operation.end_time = tuple(entries), get_time()
        self._last_results[key] = operation.result
        for entry in entries:
            self._check_durable(entry.result)

    def _check_durable(self, data: bytes) -> None:
        """Search the packs only if too few nodes have `data` at the offset where it was last found."""
        replica_count, offsets = self._cluster.config.replicas, self._offsets_by_data.setdefault(data, {})
        packs_by_node = {
            node_id: [pack for disk in node.used_disks for pack in disk.packs.values()]
            for node_id, node in self._cluster.nodes.items()
        }
        holders = {
            node_id
            for node_id, packs in packs_by_node.items()
            if node_id in offsets and any(pack.startswith(data, offsets[node_id]) for pack in packs)
        }
        for node_id, packs in packs_by_node.items():
            for pack in packs:
                if (
                    len(holders) < replica_count
                    and node_id not in holders
                    and (offset := pack.find(data)) >= 0
                ):
                    offsets[node_id] = offset
                    holders.add(node_id)
        assert len(holders) >= replica_count, f"data was revealed with {len(holders)} durable copies"

    async def _use_blobs(self, client: StoreClient) -> None:
        blob = self._choose_item(self._blobs, create_blob)
        was_saved = blob.digest in self._saved_digests
        action = self._random.choice(["put", "confirm", "get"])
        if action == "get":
            (found,) = await client.get_blobs([blob.digest])
            assert decode_blob(found) if found else not was_saved, "a saved blob reads as absent"
        elif action == "confirm" and await client.confirm_blobs([blob.digest]):
            assert not was_saved, "a saved blob is reported missing"
        else:
            if action == "put":
                await client.put_blobs([blob])
            self._saved_digests.add(blob.digest)
            self._check_durable(bytes(blob.data))

    async def _delete_entry(self, client: StoreClient) -> None:
        """Publish an entry and later delete it as GC does, without a tombstone."""
        key = create_key(self._random)
        await client.publish([(key, Entry(b"", b"garbage"))])
        await asyncio.sleep(self._random.uniform(0, 10))
        for node in self._cluster.get_replicas(key)[:1]:
            if node.process.is_alive:
                await asyncio.wait([node.process.spawn(self._delete_on_primary(node.store, key))])

    async def _delete_on_primary(self, store, key: bytes) -> None:
        with contextlib.suppress(ClusterUnavailableError):
            await store.delete([key], [])
            self._deleted_keys.append(key)


@contextlib.contextmanager
def simulate_large_store(max_log_bytes: int = recent_writes.MAX_LOG_BYTES, grace_period: float = 600.0):
    """Delay the filling of substitutes, as a long copy does, so that returning nodes use the logs."""
    with (
        mock.patch.object(grace, "BYTES_PER_GRACE_SECOND", 1),
        mock.patch.object(grace, "MAX_GRACE_PERIOD", grace_period),
        mock.patch.object(recent_writes, "MAX_LOG_BYTES", max_log_bytes),
    ):
        yield


async def simulate_catch_up(seed: int) -> StoreWorkload:
    """As `simulate_faults` for a large store. Some seeds overflow the logs, or have two nodes per machine."""
    with simulate_large_store(3000 if seed % 4 == 3 else recent_writes.MAX_LOG_BYTES):
        return await simulate_faults(seed, has_restarts=True, nodes_per_machine=2 if seed % 6 == 5 else 1)


async def simulate_refills(seed: int) -> StoreWorkload:
    """As `simulate_faults`, with nodes that crash while they refill a partner's empty disk."""
    return await simulate_faults(seed, has_interrupted_refills=True)


async def simulate_faults(seed: int, *, nodes_per_machine: int = 1, **fault_options: bool) -> StoreWorkload:
    """Run one seed with the `fault_options` of `FaultInjector.run`.

    Raises AssertionError on a violation, or TimeoutError if the cluster does not recover.
    """
    store_count, replica_count = [(3, 2), (4, 2), (3, 2), (5, 3), (2, 2), (6, 2)][seed % 6]
    monitor = EpochMonitor()
    async with SimulatedCluster(
        seed,
        store_count,
        replica_count,
        add_services=monitor.monitor_node,
        nodes_per_machine=nodes_per_machine,
    ) as cluster:
        workload, injector = StoreWorkload(cluster), FaultInjector(cluster)
        # Two clients share the partitions of a store node's host, and one never updates its routing table.
        admin, *clients = [await cluster.connect_client(host) for host in ("", "", "store-0", "store-1")]
        clients.append(StoreClient(cluster.config, cluster.create_client_pool(), cluster.random))
        clients[-1].routes = admin.routes
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(workload.run_client(client)) for client in clients]
                tasks.append(group.create_task(workload.change_membership(admin)))
                await injector.run(FAULT_DURATION, **fault_options)
                await cluster.recover()
                for task in tasks:
                    task.cancel()
            await asyncio.sleep(3)
            await cluster.recover()
            await workload.check_final_state(admin)
            assert not monitor.violations, monitor.violations[0]
        except Exception as error:
            error.add_note("\n".join([f"seed {seed}; faults:", *injector.log]))
            raise
    return workload


if __name__ == "__main__":
    first_seed, last_seed = map(int, sys.argv[1:3])
    operation_count = 0
    for seed in range(first_seed, last_seed + 1):
        if "--large" in sys.argv:
            simulation = simulate_catch_up(seed)
        elif "--refills" in sys.argv:
            simulation = simulate_refills(seed)
        else:
            simulation = simulate_faults(seed, has_slow_nodes="--slow" in sys.argv)
        histories = run_simulation(simulation).histories.values()
        operation_count += sum(op.result is not None for history in histories for op in history)
    print(f"seeds {first_seed} to {last_seed}: {operation_count} completed index operations, no violation")
