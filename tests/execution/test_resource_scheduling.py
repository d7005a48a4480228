"""Tasks that declare resources, on the real queues and slots, over the simulated network."""

import asyncio
import contextlib
import random
from collections import Counter

import pytest

from recell.execution.messages import Call, TaskGroup
from recell.execution.protocol import TaskResult, WorkerInfo
from recell.execution.queue_client import InsufficientResourcesError, QueueClient
from recell.execution.worker.queue_links import QueueLinks, QueueListener
from recell.execution.worker.slots import Slots
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.resources import parse_resources
from recell.formats.trace import View
from recell.rpc.credential import Identity
from tests.execution.test_simulated_claims import Workload
from tests.support.simulation.loop import get_time, simulated, wait_until


class ResourceWorkload(Workload):
    """`starts` has the time and the worker of each task, by function. `peaks` are by worker and resource."""

    def __init__(self, seed=0, store_count=3):
        super().__init__(seed, store_count)
        self.starts, self.peaks, self.notices, self._durations = {}, Counter(), [], {}

    @contextlib.asynccontextmanager
    async def run_workers(self, *worker_options):
        async with self.cluster:
            for index, options in enumerate(worker_options):
                defaults = {"slot_count": 8, "environment": {}, "memory": 64 << 30}
                await self.start_worker(WorkerInfo(f"worker-{index}", **defaults | options))
            await asyncio.sleep(1)
            yield

    async def start_worker(self, info):
        client, usage = await self.connect_client(info.node_id), Counter()
        process = client.pool.process

        async def run_lease(lease, token, queue):
            duration = sum(map(self._durations.get, lease.task_ids))
            if not await slots.acquire_slot(token, lease.task_cost * len(lease.calls) or None, 0, 0.0):
                links.claims.release_claims(lease.task_ids)
                slots.remove_lease(token)
                return
            demand = Counter(cpus=0 if lease.is_extra else 1)
            if resources := lease.resources:
                demand = Counter(cpus=resources.cpus or 1, memory=resources.memory, **dict(resources.named))
            usage.update(demand)
            self.peaks |= Counter({(info.node_id, name): amount for name, amount in usage.items()})
            self.starts[lease.group_name] += [(get_time(), info.node_id)] * len(lease.calls)
            await asyncio.sleep(duration)
            usage.subtract(demand)
            slots.remove_lease(token)
            results = [TaskResult(task_id, Entry(b"", b"\0")) for task_id in lease.task_ids]
            await links.arbiter.complete_attempts(lease.group_id, 0, results, duration / len(results))

        def start_lease(lease, queue):
            slots.add_lease(token := object(), 0, lease.user, lease.is_extra, lease.resources)
            process.spawn(run_lease(lease, token, queue))

        def request_leases():
            links.request_leases(slots.free_count, 0.1)

        slots = Slots(info, request_leases)
        listener = QueueListener(
            start_lease,
            lambda task_ids: None,
            lambda: None,
            request_leases,
            lambda: slots.free_count > 0,
            create_extra_offer=slots.create_extra_offer,
            reservations=slots.reservations,
        )
        pool = type(client.pool)(self.cluster.network, process, Identity(info.node_id, "worker"))
        links = QueueLinks(client, pool, info, listener, self.cluster.random)
        process.spawn(links.run())

    async def submit_map(self, name, durations, user="alice", **options):
        client = await self.connect_client(user)
        keys = [
            make_key(EntryKind.TASK, hash_parts(f"{name}{item}".encode())) for item in range(len(durations))
        ]
        self._durations |= zip(keys, durations, strict=True)
        self.starts[name] = []
        group = TaskGroup(name, name.encode(), View("/", "/"), resources=parse_resources(**options))
        submit = QueueClient(client, generator=self.cluster.random).submit
        callbacks = lambda _: None, self.errors.append, self.notices.append
        return client.pool.process.call(submit, group, [Call(key, ()) for key in keys], *callbacks)

    async def measure_map(self, *arguments, **options):
        start_time, submission = get_time(), await self.submit_map(*arguments, **options)
        await wait_until(lambda: not submission.pending_count, timeout=600)
        return get_time() - start_time


def draw_durations(count, seed=0):
    generator = random.Random(seed)
    return [generator.uniform(0.5, 3.0) for _ in range(count)]


@pytest.mark.parametrize(
    ("options", "name", "expected_peak", "concurrency"),
    [
        ({"cpus": 3}, "cpus", 6, 2),
        ({"memory": "20G"}, "memory", 60 << 30, 3),
        ({"gpus": 1}, "GPU", 2, 2),
        ({"resources": {"license": 0.25}}, "license", 1, 4),
    ],
)
@simulated
async def test_worker_runs_as_many_tasks_as_fit(options, name, expected_peak, concurrency):
    workload = ResourceWorkload()
    async with workload.run_workers({"resources": {"GPU": 2, "license": 1}}):
        duration = await workload.measure_map("large", [2.0] * 24, **options)
    assert workload.peaks["worker-0", name] == expected_peak
    assert duration < 1.1 * 2.0 * 24 / concurrency


@pytest.mark.parametrize("user", ["alice", "bob"])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_large_task_does_not_starve_behind_small_ones(seed, user):
    workload = ResourceWorkload(seed)
    async with workload.run_workers({}, {}):
        small = await workload.submit_map("small", draw_durations(1500, seed))
        await asyncio.sleep(10)
        assert await workload.measure_map("large", [1.0], user, cpus=8) < 8
        count = len(workload.starts["small"])
        await asyncio.sleep(10)
        assert small.pending_count and len(workload.starts["small"]) - count > 80
    assert max(workload.peaks[f"worker-{index}", "cpus"] for index in range(2)) == 8


@simulated
async def test_reservation_moves_on_from_a_worker_with_a_long_task():
    workload = ResourceWorkload()
    async with workload.run_workers({"resources": {"first": 1}}, {}):
        await workload.submit_map("long", [500.0], resources={"first": 1})
        await asyncio.sleep(1)
        await workload.submit_map("small", draw_durations(1500))
        for index in range(4):
            await asyncio.sleep(5)
            assert await workload.measure_map(f"large_{index}", [1.0], cpus=8) < 12


@pytest.mark.parametrize("options", [{"memory": "30G"}, {"gpus": 1}, {"cpus": 5}])
@simulated
async def test_small_tasks_use_what_a_backlog_of_large_ones_leaves(options):
    workload = ResourceWorkload()
    async with workload.run_workers({"resources": {"GPU": 1}}):
        await workload.submit_map("large", [100.0] * 20, **options)
        await asyncio.sleep(2)
        assert await workload.measure_map("small", [1.0] * 30) < 13


@simulated
async def test_edit_of_another_user_does_not_wait_for_a_reservation():
    workload = ResourceWorkload()
    async with workload.run_workers({}):
        await workload.submit_map("long", [500.0])
        await asyncio.sleep(1)
        await workload.submit_map("large", [1.0], cpus=8)
        await asyncio.sleep(5)
        assert await workload.measure_map("edit", [0.2] * 4, "bob") < 1.5


@simulated
async def test_job_with_too_little_time_left_gets_no_task():
    workload = ResourceWorkload()
    async with workload.run_workers({"remaining_time": 100.0}, {"remaining_time": 1000.0}):
        await workload.measure_map("early", [3.0] * 32, walltime="1m")
        await asyncio.sleep(45)
        await workload.measure_map("late", [3.0] * 32, walltime="1m")
    assert {worker for _, worker in workload.starts["early"]} == {"worker-0", "worker-1"}
    assert {worker for _, worker in workload.starts["late"]} == {"worker-1"}


@simulated
async def test_task_that_no_worker_can_run_says_so_at_once_and_then_fails():
    workload = ResourceWorkload()
    async with workload.run_workers({}):
        await workload.submit_map("large", [1.0], cpus=2, memory="100G")
        await asyncio.sleep(1.5)
        expected = (
            "No worker can run large, which needs cpus=2, memory=100G. "
            "The largest workers have cpus=8, memory=64G"
        )
        assert (workload.notices, workload.errors) == ([expected], [])
        await wait_until(lambda: workload.errors, timeout=40)
    assert isinstance(workload.errors[0], InsufficientResourcesError)


@pytest.mark.parametrize(
    ("worker_options", "task_options"), [({"resources": {"GPU": 1}}, {}), ({}, {"memory": "64G"})]
)
@simulated
async def test_extra_slots_respect_gpus_and_reserved_memory(worker_options, task_options):
    workload = ResourceWorkload()
    async with workload.run_workers({"slot_count": 1, **worker_options}):
        await workload.submit_map("long", [20.0], **task_options)
        await asyncio.sleep(2)
        assert await workload.measure_map("edit", [0.2], "bob") > 15


@simulated
async def test_blocked_parent_lends_its_resources_to_nested_tasks_only():
    slots = Slots(WorkerInfo("worker", 4, {}, memory=8 << 30, resources={"GPU": 1}), lambda: None, ["5"])
    for lease, depth, expected in (("parent", 0, True), ("outer", 0, False), ("nested", 1, True)):
        slots.add_lease(lease, depth, resources=parse_resources(gpus=1))
        assert await slots.acquire_slot(lease, None, 0, 0.0) == expected
        if expected:
            assert slots.assign_devices(lease) == "5"
            slots.block_lease(lease, depth)
        else:
            slots.remove_lease(lease)
