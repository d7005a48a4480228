"""The real queue service, queue client and worker links, over the simulated store and network."""

import asyncio
import random
from collections import Counter

import pytest

from recell.cluster.store_client import StoreClient
from recell.execution.messages import Call, Failure, TaskGroup
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    HEARTBEAT,
    LEASE_DURATION,
    RECLAIM,
    UPDATE_BATCHES,
    TaskFailure,
    TaskResult,
    VolatileResult,
    WorkerInfo,
)
from recell.execution.queue_client import QueueClient
from recell.execution.queue_service import QueueService
from recell.execution.worker.queue_links import QueueLinks, QueueListener
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.trace import View
from recell.formats.volatility import VolatileReason
from recell.rpc.credential import Identity
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import get_time, simulated, wait_until

GROUP = TaskGroup("draw_bytes", b"", View("/", "/"))
TASK_DURATION = 1.0


class Workload:
    """Tasks return random bytes, so that a second result for one key is visible."""

    def __init__(self, seed, store_count=3, **queue_options):
        self.cluster = SimulatedCluster(
            seed,
            store_count,
            partition_count=2 * store_count,
            add_services=lambda node: [QueueService(node.store, random.Random(seed), **queue_options)],
        )
        self.execution_counts = Counter()
        self.results = {}
        self.errors = []
        self.submissions = []

    async def connect_client(self, name):
        client: StoreClient = await self.cluster.connect_client(name, Identity(name, "user"))
        client.retry_timeout = float("inf")
        return client

    def create_call(self, index):
        return Call(make_key(EntryKind.TASK, hash_parts(b"%d" % index)), ())

    def list_cached_contents(self, worker_name):
        return []

    def create_worker_info(self, worker_name):
        return WorkerInfo(worker_name, 1, {})

    async def report_attempts(self, lease, attempts, links):
        await links.arbiter.complete_attempts(lease.group_id, 0, attempts)

    async def run_task(self, task_id, links):
        self.execution_counts[task_id] += 1
        await asyncio.sleep(TASK_DURATION)
        return TaskResult(task_id, Entry(b"", b"\0" + self.cluster.random.randbytes(8)))

    def record_outcomes(self, calls, outcomes):
        self.errors += outcomes.failed

    async def start_worker(self, name):
        client = await self.connect_client(name)
        process = client.pool.process
        running = []

        async def run_lease(lease):
            attempts = [await self.run_task(task_id, links) for task_id in lease.task_ids]
            running.remove(lease)
            request_leases()
            await self.report_attempts(lease, list(filter(None, attempts)), links)

        def start_lease(lease, queue):
            running.append(lease)
            process.spawn(run_lease(lease))

        def request_leases():
            links.request_leases(1 - len(running), LEASE_DURATION)

        pool = type(client.pool)(self.cluster.network, process, Identity(name, "worker"))
        listener = QueueListener(
            start_lease,
            lambda task_ids: links.claims.release_claims(task_ids),
            lambda: None,
            request_leases,
            lambda: True,
            lambda: self.list_cached_contents(name),
        )
        links = QueueLinks(client, pool, self.create_worker_info(name), listener, self.cluster.random)
        process.spawn(links.run())
        return process

    async def submit_tasks(self, user, task_count):
        client = await self.connect_client(user)
        calls = list(map(self.create_call, range(task_count)))
        answered = set()

        def receive_outcomes(outcomes):
            self.record_outcomes(calls, outcomes)
            for saved in outcomes.saved:
                if (
                    saved.index in answered
                    or self.results.setdefault(saved.index, saved.entries) != saved.entries
                ):
                    self.errors.append(saved)
                answered.add(saved.index)

        submit = QueueClient(client, generator=self.cluster.random).submit
        self.submissions.append(
            client.pool.process.call(submit, GROUP, calls, receive_outcomes, self.errors.append)
        )
        return client

    async def wait_for_outcomes(self):
        await wait_until(lambda: not any(item.pending_count for item in self.submissions), timeout=600)
        assert not self.errors

    async def run_under_random_faults(self, users, worker_count=6, task_count=100):
        async with self.cluster as cluster:
            workers = [await self.start_worker(f"worker-{index}") for index in range(worker_count)]
            for user in users:
                await self.submit_tasks(user, task_count)
            faults = asyncio.create_task(FaultInjector(cluster).run(30))
            while not faults.done():
                await asyncio.sleep(cluster.random.random() * 5)
                worker = cluster.random.choice(workers[1:])
                cluster.random.choice([worker.pause, worker.resume, worker.kill])()
            await faults
            for worker in workers:
                worker.resume()
            await cluster.recover()
            await self.wait_for_outcomes()


class AppendingWorkload(Workload):
    """`execution_counts` counts appends, and `successful_keys` are those of the calls that did not fail."""

    def __init__(self, seed, store_count=3):
        super().__init__(seed, store_count)
        self.successful_keys = []

    async def run_task(self, task_id, links):
        await asyncio.sleep(TASK_DURATION / 2)
        if not await links.arbiter.authorize_update(task_id):
            return None
        self.execution_counts[task_id] += 1
        await asyncio.sleep(TASK_DURATION / 2)
        return VolatileResult(
            task_id, Entry(b"", b"\0"), [VolatileReason("appends")], has_modified_in_place=True
        )

    def record_outcomes(self, calls, outcomes):
        self.successful_keys += [calls[outcome.index].key for outcome in outcomes.volatile]


@pytest.mark.parametrize("seed", range(20))
@simulated
async def test_every_call_gets_the_one_result_under_random_faults(seed):
    workload = Workload(seed)
    await workload.run_under_random_faults(["alice", "bob"])
    assert len(workload.results) == 100


@pytest.mark.parametrize("seed", range(10))
@simulated
async def test_successful_call_appended_once_under_random_faults(seed):
    workload = AppendingWorkload(seed)
    await workload.run_under_random_faults(["alice"])
    assert {workload.execution_counts[key] for key in workload.successful_keys} == {1}


@pytest.mark.parametrize("workload_type", [Workload, AppendingWorkload])
@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("node_id", ["store-0", "store-1", "store-2"])
@simulated
async def test_store_failover_repeats_no_running_task(node_id, is_silent, workload_type):
    workload = workload_type(seed=0)
    async with workload.cluster as cluster:
        for index in range(10):
            await workload.start_worker(f"worker-{index}")
        start_time = get_time()
        await workload.submit_tasks("alice", 100)
        await asyncio.sleep(3.5)
        cluster.nodes[node_id].crash(is_silent=is_silent)
        await workload.wait_for_outcomes()
        assert set(workload.execution_counts.values()) == {1}
        assert get_time() - start_time < 10 * TASK_DURATION + 5


@simulated
async def test_lost_outcome_of_an_appending_task_is_reported_by_the_next_attempt():
    workload = AppendingWorkload(seed=0)
    key = workload.create_call(0).key
    async with workload.cluster as cluster:
        cluster.network.is_held = lambda sender, method, body: method == UPDATE_BATCHES.encoded_name
        await workload.start_worker("worker")
        await workload.submit_tasks("alice", 1)
        await asyncio.sleep(3 * TASK_DURATION)
        next(node for node in cluster.nodes.values() if node.store.is_primary(key)).crash(is_silent=True)
        await asyncio.sleep(20)
        cluster.network.is_held = lambda sender, method, body: False
        await workload.wait_for_outcomes()
        assert (workload.successful_keys, workload.execution_counts) == ([key], {key: 1})


@simulated
async def test_joining_store_fails_no_task_that_appends_to_several_files():
    class RepeatedlyAppendingWorkload(AppendingWorkload):
        async def run_task(self, task_id, links):
            for _ in range(10):
                if not await links.arbiter.authorize_update(task_id):
                    return None
                self.execution_counts[task_id] += 1
                await asyncio.sleep(TASK_DURATION / 10)
            return VolatileResult(
                task_id, Entry(b"", b"\0"), [VolatileReason("appends")], has_modified_in_place=True
            )

    workload = RepeatedlyAppendingWorkload(seed=0)
    async with workload.cluster as cluster:
        cluster.nodes["store-0"].crash()
        await asyncio.sleep(125)
        for index in range(10):
            await workload.start_worker(f"worker-{index}")
        await workload.submit_tasks("alice", 100)
        await asyncio.sleep(3.5)
        await cluster.recover()
        await workload.wait_for_outcomes()
        assert (len(workload.successful_keys), set(workload.execution_counts.values())) == (100, {10})


@pytest.mark.parametrize("delay", ["reclaim", "client"])
@pytest.mark.parametrize("update_interval", [1, 30])
@simulated
async def test_failover_neither_repeats_nor_fails_the_attempt_of_a_living_worker(update_interval, delay):
    class SlowlyAppendingWorkload(AppendingWorkload):
        async def run_task(self, task_id, links):
            for _ in range(3):
                if not await links.arbiter.authorize_update(task_id):
                    return None
                self.execution_counts[task_id] += 1
                await asyncio.sleep(update_interval)
            return VolatileResult(
                task_id, Entry(b"", b"\0"), [VolatileReason("appends")], has_modified_in_place=True
            )

    workload = SlowlyAppendingWorkload(seed=0)
    key = workload.create_call(0).key
    async with workload.cluster as cluster:
        await workload.start_worker("first")
        client = await workload.submit_tasks("alice", 1)
        await wait_until(lambda: workload.execution_counts)
        await workload.start_worker("second")
        if delay == "client":
            client.pool.process.pause()
        else:
            cluster.network.is_held = lambda sender, method, body: method == RECLAIM.encoded_name
        next(node for node in cluster.nodes.values() if node.store.is_primary(key)).crash()
        await asyncio.sleep(20 if delay == "client" else 6)
        cluster.network.is_held = lambda sender, method, body: False
        client.pool.process.resume()
        await workload.wait_for_outcomes()
        assert (workload.successful_keys, workload.execution_counts) == ([key], {key: 3})


@simulated
async def test_lost_exception_of_an_appending_task_is_reported_by_the_next_attempt():
    failure = Failure("ValueError", has_modified_in_place=True)
    failures = []

    class FailingWorkload(AppendingWorkload):
        async def run_task(self, task_id, links):
            return await super().run_task(task_id, links) and TaskFailure(task_id, failure, can_retry=False)

        def record_outcomes(self, calls, outcomes):
            failures.extend(outcome.failure for outcome in outcomes.failed)

    workload = FailingWorkload(seed=0)
    key = workload.create_call(0).key
    async with workload.cluster as cluster:
        cluster.network.is_held = lambda sender, method, body: method == UPDATE_BATCHES.encoded_name
        await workload.start_worker("worker")
        await workload.submit_tasks("alice", 1)
        await asyncio.sleep(3 * TASK_DURATION)
        next(node for node in cluster.nodes.values() if node.store.is_primary(key)).crash(is_silent=True)
        await asyncio.sleep(20)
        cluster.network.is_held = lambda sender, method, body: False
        await workload.wait_for_outcomes()
        assert (failures, workload.execution_counts) == ([failure], {key: 1})


@simulated
async def test_claim_that_moves_during_its_completion_is_released():
    workload = Workload(seed=0)
    async with workload.cluster as cluster:
        admin = await cluster.connect_client()
        await workload.start_worker("worker")
        await workload.submit_tasks("alice", 1)
        await wait_until(lambda: workload.execution_counts)

        def list_claiming_nodes():
            return [
                node
                for node in cluster.nodes.values()
                if node.services[-1].get_metrics()["queue_claimed_tasks"]
            ]

        [primary] = list_claiming_nodes()
        [worker] = primary.services[-1]._queue.workers
        cluster.network.is_held = lambda sender, method, body: sender is worker.peer
        await workload.wait_for_outcomes()
        await admin.change_member(primary.id, "drain")
        await wait_until(list_claiming_nodes)
        cluster.network.is_held = lambda sender, method, body: False
        await asyncio.sleep(CLAIM_TIMEOUT / 4)
        assert not list_claiming_nodes()


@simulated
async def test_workers_spread_over_the_queues():
    workload = Workload(seed=0, store_count=6)
    async with workload.cluster as cluster:
        for index in range(60):
            await workload.start_worker(f"worker-{index}")
        await asyncio.sleep(1)
        await workload.submit_tasks("alice", 2000)
        await asyncio.sleep(2.5)
        claim_counts = [
            node.services[-1].get_metrics()["queue_claimed_tasks"] for node in cluster.nodes.values()
        ]
        assert min(claim_counts) >= 3, claim_counts


@simulated
async def test_calls_refused_by_a_full_queue_are_submitted_again():
    workload = Workload(seed=0, max_call_count=2)
    async with workload.cluster:
        await workload.start_worker("worker")
        for task_count in (10, 20, 30):
            await workload.submit_tasks("alice", task_count)
        await workload.wait_for_outcomes()
        assert list(workload.execution_counts.values()) == [1] * 30


@simulated
async def test_failover_makes_idle_workers_send_no_heartbeats():
    workload = Workload(seed=0, store_count=6)
    async with workload.cluster as cluster:
        await workload.start_worker("worker")
        await asyncio.sleep(1)
        methods = []
        cluster.network.is_held = lambda sender, method, body: methods.append(method)
        cluster.nodes["store-0"].crash(is_silent=True)
        await asyncio.sleep(10)
        assert methods and HEARTBEAT.encoded_name not in methods


@simulated
async def test_queued_tasks_survive_a_store_that_returns_after_the_retry_timeout(monkeypatch):
    workload = Workload(0)
    async with workload.cluster as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(workload, "connect_client", cluster.connect_client)  # It keeps the default timeout.
            await workload.submit_tasks("alice", 40)
        for node in cluster.nodes.values():
            await asyncio.sleep(15)
            node.crash()
            await asyncio.sleep(125)
            await cluster.recover()
        await workload.start_worker("worker")
        await workload.wait_for_outcomes()


@pytest.mark.parametrize("is_same_call", [True, False])
@simulated
async def test_late_result_of_an_invalidated_task_goes_only_to_its_own_call(is_same_call):
    workload = Workload(seed=0)
    async with workload.cluster as cluster:
        admin, key, entry = await cluster.connect_client(), workload.create_call(0).key, Entry(b"", b"\0old")
        await admin.publish([(key, entry)])
        await admin.discard([(key, entry)])
        await workload.start_worker("worker")
        client = await workload.submit_tasks("alice", 1)
        await wait_until(lambda: workload.execution_counts)
        client.pool.process.pause()
        next(node for node in cluster.nodes.values() if node.store.is_primary(key)).crash()
        await asyncio.sleep(20)
        if is_same_call:
            client.pool.process.resume()
        else:
            workload.submissions.clear()
            await workload.submit_tasks("bob", 1)
        await workload.wait_for_outcomes()
        assert workload.execution_counts == {key: 1 if is_same_call else 2}
        client.pool.process.resume()
