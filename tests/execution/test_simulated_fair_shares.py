"""Users with long and short tasks on the real queues and slots, over the simulated network."""

import asyncio
import contextlib
import itertools
from collections import Counter

import pytest

from recell.execution.messages import Call, TaskGroup
from recell.execution.protocol import MIN_CACHED_SIZE, TaskResult, WorkerInfo
from recell.execution.queue_client import QueueClient
from recell.execution.worker.queue_links import QueueLinks, QueueListener
from recell.execution.worker.slots import Slots
from recell.formats.content import make_stored_content
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.trace import View
from recell.rpc.credential import Identity
from tests.execution.test_simulated_claims import Workload
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import get_time, simulated, wait_until


class SharedWorkload(Workload):
    """`slot_seconds` are those of each user's finished tasks."""

    def __init__(self, seed, store_count=3):
        super().__init__(seed, store_count)
        self.slot_seconds = Counter()
        self.max_extra_count = 0
        self.cached_contents = {}
        self._durations = {}
        self._numbers = itertools.count()

    @contextlib.asynccontextmanager
    async def run_workers(self, worker_count=8, slot_count=1):
        async with self.cluster:
            for index in range(worker_count):
                await self.start_worker(f"worker-{index}", slot_count)
            await asyncio.sleep(1)
            yield

    async def execute_tasks(self, name, task_ids):
        """Return the duration of each task, once the worker `name` has run them."""
        durations = list(map(self._durations.get, task_ids))
        await asyncio.sleep(sum(durations))
        return durations

    async def start_worker(self, name, slot_count):
        client = await self.connect_client(name)
        process = client.pool.process

        async def run_lease(lease, token, queue):
            self.execution_counts.update(lease.task_ids)
            durations = await self.execute_tasks(name, lease.task_ids)
            self.slot_seconds[lease.user] += sum(durations)
            slots.remove_lease(token)
            if lease.is_extra and not lease.is_last_extra:
                links.offer_extra_slot_again(queue)
            results = [TaskResult(task_id, Entry(b"", b"\0")) for task_id in lease.task_ids]
            await links.arbiter.complete_attempts(lease.group_id, 0, results, sum(durations) / len(durations))

        def start_lease(lease, queue):
            if not slots.has_room(lease):
                return links.claims.release_claims(lease.task_ids)
            slots.add_lease(token := object(), 0, lease.user, lease.is_extra)
            slots.resume_lease(token)
            self.max_extra_count = max(self.max_extra_count, len(slots.extra_leases))
            process.spawn(run_lease(lease, token, queue))

        def request_leases():
            links.request_leases(slots.free_count, 0.1)

        slots = Slots(WorkerInfo("worker", slot_count, {}), request_leases)
        listener = QueueListener(
            start_lease,
            lambda task_ids: links.claims.release_claims(task_ids),
            lambda: None,
            request_leases,
            lambda: slots.free_count > 0,
            lambda: self.cached_contents.get(name, []),
            create_extra_offer=slots.create_extra_offer,
        )
        pool = type(client.pool)(self.cluster.network, process, Identity(name, "worker"))
        links = QueueLinks(client, pool, WorkerInfo(name, slot_count, {}), listener, self.cluster.random)
        process.spawn(links.run())

    async def submit_map(self, user, task_count, duration, inputs=()):
        """Submit a function that the cluster has not seen."""
        client = await self.connect_client(user)
        numbers = list(itertools.islice(self._numbers, task_count))
        keys = [make_key(EntryKind.TASK, hash_parts(b"%d" % number)) for number in numbers]
        self._durations |= dict.fromkeys(keys, duration)
        group = TaskGroup(f"function_{numbers[0]}", b"%d" % numbers[0], View("/", "/"))
        submit = QueueClient(client, generator=self.cluster.random).submit
        calls = [Call(key, list(inputs[index : index + 1])) for index, key in enumerate(keys)]
        self.submissions.append(
            client.pool.process.call(submit, group, calls, lambda _: None, self.errors.append)
        )
        return self.submissions[-1]

    async def measure_edit(self, user):
        start_time, submission = get_time(), await self.submit_map(user, 4, 0.2)
        await wait_until(lambda: not submission.pending_count, timeout=600)
        return get_time() - start_time


@pytest.mark.parametrize(("store_count", "worker_count", "slot_count"), [(3, 8, 1), (3, 1, 8), (8, 4, 1)])
@simulated
async def test_user_with_short_tasks_gets_an_equal_share(store_count, worker_count, slot_count):
    workload = SharedWorkload(0, store_count)
    async with workload.run_workers(worker_count, slot_count):
        await workload.submit_map("alice", 400, 5.0)
        await workload.submit_map("bob", 3000, 0.2)
        await asyncio.sleep(61)
    assert 0.4 < workload.slot_seconds["bob"] / workload.slot_seconds.total() < 0.6


@pytest.mark.parametrize(("worker_count", "slot_count"), [(8, 1), (1, 8)])
@simulated
async def test_edit_overtakes_long_tasks_and_a_function_that_turns_out_long(worker_count, slot_count):
    workload = SharedWorkload(0)
    async with workload.run_workers(worker_count, slot_count):
        await workload.submit_map("alice", 24, 30.0)
        await asyncio.sleep(2)
        assert workload.max_extra_count == 0
        assert await workload.measure_edit("bob") < 1
        await workload.submit_map("carol", 16, 30.0)
        await asyncio.sleep(2)
        assert await workload.measure_edit("bob") < 1
        await workload.wait_for_outcomes()
    assert set(workload.execution_counts.values()) == {1}


@simulated
async def test_continuous_edits_do_not_starve_long_tasks():
    workload = SharedWorkload(0)
    async with workload.run_workers(2):
        start_time, backlog = get_time(), await workload.submit_map("alice", 8, 5.0)
        while backlog.pending_count:
            await workload.measure_edit("bob")
            assert get_time() - start_time < 2 * 4 * 5.0


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_every_edit_finishes_under_random_faults(seed):
    workload = SharedWorkload(seed)
    async with workload.run_workers(4):
        await workload.submit_map("alice", 8, 20.0)
        faults = asyncio.create_task(FaultInjector(workload.cluster).run(20))
        while not faults.done():
            await workload.submit_map(f"editor-{len(workload.submissions) % 5}", 4, 0.2)
            await asyncio.sleep(2)
        await faults
        await workload.cluster.recover()
        await workload.wait_for_outcomes()
    assert 0 < workload.max_extra_count <= 3


@pytest.mark.parametrize("task_count", [60, 1800])
@simulated
async def test_holders_behind_long_tasks_run_a_proxied_map_in_their_extra_slots(task_count):
    workload, worker_count = SharedWorkload(0, store_count=8), 60
    inputs = [make_stored_content(index.to_bytes(32), 4 * MIN_CACHED_SIZE) for index in range(task_count)]
    for index in range(worker_count):
        workload.cached_contents[f"worker-{index}"] = inputs[index::worker_count]
    async with workload.run_workers(worker_count):
        await workload.submit_map("alice", 200, 60.0)
        await asyncio.sleep(3)
        start_time, submission = get_time(), await workload.submit_map("bob", task_count, 0.005, inputs)
        await wait_until(lambda: not submission.pending_count, timeout=600)
        counters = sum(
            (node.services[-1]._queue.counters for node in workload.cluster.nodes.values()), Counter()
        )
        assert get_time() - start_time < 1
    assert counters["redirected_calls_total"] == 0
    assert counters["local_claims_total"] >= 0.95 * task_count


@simulated
async def test_other_workers_run_a_map_whose_holders_refuse_it_their_extra_slots():
    """The first workers run long tasks of the map's user, and hold all its inputs."""
    workload, holder_count = SharedWorkload(0, store_count=4), 12
    inputs = [make_stored_content(index.to_bytes(32), 4 * MIN_CACHED_SIZE) for index in range(240)]
    for index in range(holder_count):
        workload.cached_contents[f"worker-{index}"] = inputs[index::holder_count]
    async with workload.run_workers(holder_count):
        await workload.submit_map("bob", holder_count, 60.0)
        await asyncio.sleep(1)
        for index in range(holder_count, 2 * holder_count):
            await workload.start_worker(f"worker-{index}", 1)
        await workload.submit_map("alice", 100, 60.0)
        await asyncio.sleep(3)
        start_time, submission = get_time(), await workload.submit_map("bob", len(inputs), 0.005, inputs)
        await wait_until(lambda: not submission.pending_count, timeout=600)
        assert get_time() - start_time < 1
