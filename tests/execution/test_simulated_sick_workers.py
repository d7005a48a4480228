"""Sick workers among the real queues, attempt tables and quarantines, over the simulated network."""

import asyncio
import contextlib
from collections import Counter

import pytest

from recell.execution.protocol import WorkerInfo
from recell.execution.queue.races import BUDGET_PER_SECOND, BUDGET_PER_TASK, MAX_BUDGET
from recell.execution.worker.quarantine import FIRST_DURATION
from recell.execution.worker.queue_links import STALL_MEMORY_DURATION
from tests.execution.test_simulated_claims import TASK_DURATION, AppendingWorkload, Workload
from tests.support.simulation.faults import FaultInjector
from tests.support.simulation.loop import get_time, simulated
from tests.support.simulation.sick_workers import SICKNESSES, SickWorkers

WORKERS = [f"worker-{index}" for index in range(8)]


class SickWorkload(Workload):
    """`failures` are those that reached the client, and `attempt_counts` are by worker."""

    def __init__(self, seed=0, store_count=3, **sicknesses):
        super().__init__(seed, store_count)
        self.workers = SickWorkers(self.cluster.random)
        self.workers.sicknesses |= {name.replace("_", "-"): item for name, item in sicknesses.items()}
        self.failures = []
        self.attempt_counts = Counter()
        self.links = {}
        self.first_index = 0

    def create_call(self, index):
        return super().create_call(self.first_index + index)

    def record_outcomes(self, calls, outcomes):
        self.failures += [outcome.failure for outcome in outcomes.failed]

    async def run_task(self, task_id, links):
        name = links.node_id
        self.links[name] = links
        self.attempt_counts[name] += 1
        has_finished, failure = await self.workers.suffer_sickness(name, task_id, links, TASK_DURATION)
        return failure or (has_finished and await super().run_task(task_id, links))

    async def run_map(self, task_count):
        """Return the duration of a map of new tasks."""
        start_time, self.results = get_time(), {}
        await self.submit_tasks("alice", task_count)
        self.first_index += task_count
        await self.wait_for_outcomes()
        return get_time() - start_time

    def list_quarantined(self):
        return sorted(name for name, links in self.links.items() if links.quarantine.count)

    @contextlib.asynccontextmanager
    async def run_workers(self, names=WORKERS):
        async with self.cluster:
            for name in names:
                await self.start_worker(name)
            await asyncio.sleep(1)
            yield


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sickness", SICKNESSES)
@simulated
async def test_one_sick_worker_fails_no_task_and_is_quarantined(sickness, seed):
    workload = SickWorkload(seed, worker_7=sickness)
    async with workload.run_workers():
        assert await workload.run_map(56) < 2 * 8 * TASK_DURATION
        assert (workload.failures, workload.list_quarantined()) == ([], ["worker-7"])
        attempt_count = workload.attempt_counts["worker-7"]
        await workload.run_map(56)
        assert workload.attempt_counts["worker-7"] == attempt_count


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sickness", SICKNESSES)
@simulated
async def test_two_sick_workers_do_not_confirm_each_other(sickness, seed):
    workload = SickWorkload(seed, worker_6=sickness, worker_7=sickness)
    async with workload.run_workers():
        assert await workload.run_map(60) < 2 * 10 * TASK_DURATION
        assert workload.failures == []
        assert set(workload.list_quarantined()) <= {"worker-6", "worker-7"}


@simulated
async def test_recovered_worker_returns_after_its_quarantine():
    workload = SickWorkload(worker_7="failing")
    async with workload.run_workers():
        await workload.run_map(16)
        workload.workers.sicknesses.clear()
        await asyncio.sleep(FIRST_DURATION + 1)
        assert await workload.run_map(8) < 1.5 * TASK_DURATION
        assert workload.links["worker-7"].quarantine.describe(get_time()).startswith("on probation")


@simulated
async def test_quarantined_worker_runs_the_tasks_that_no_other_can():
    workload = SickWorkload(sick="failing")
    async with workload.run_workers(["sick"]):
        healthy = await workload.start_worker("healthy")
        await asyncio.sleep(1)
        await workload.run_map(8)
        assert workload.list_quarantined() == ["sick"]
        workload.workers.sicknesses.clear()
        healthy.kill()
        assert await workload.run_map(2) < FIRST_DURATION / 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sickness", ["failing", "crashing"])
@simulated
async def test_failure_on_every_worker_is_final_soon_and_quarantines_nobody(sickness, seed):
    workload = SickWorkload(seed, **dict.fromkeys(WORKERS, sickness))
    async with workload.run_workers():
        assert await workload.run_map(200) < 10
        assert (len(workload.failures), workload.list_quarantined()) == (200, [])
        assert workload.attempt_counts.total() <= (600 if sickness == "crashing" else 300)


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_slowness_everywhere_quarantines_nobody_and_stays_within_the_budget(seed):
    workload = SickWorkload(seed, **dict.fromkeys(WORKERS, "slow"))
    async with workload.run_workers():
        duration = await workload.run_map(32)
        assert (workload.failures, workload.list_quarantined()) == ([], [])
        budget = 3 * (MAX_BUDGET + duration * BUDGET_PER_SECOND) + 32 * BUDGET_PER_TASK
        assert workload.attempt_counts.total() <= 32 + budget


class OverloadedWorkload(SickWorkload):
    """Each worker has its own machine. One attempt in `stall_period`, on any of them, is slow."""

    stall_period = 8

    def create_worker_info(self, worker_name):
        return WorkerInfo(worker_name, 1, {}, host=worker_name)

    async def run_task(self, task_id, links):
        if self.stall_period:
            is_slow = self.attempt_counts.total() % self.stall_period == 0
            self.workers.sicknesses[links.node_id] = "slow" if is_slow else ""
        return await super().run_task(task_id, links)


@pytest.mark.parametrize("seed", range(2))
@simulated
async def test_stalls_that_are_spread_over_machines_and_queues_quarantine_nobody(seed):
    """Each queue sees too few of the stalls to tell. Once they have ended, a hung worker is quarantined."""
    workload = OverloadedWorkload(seed, store_count=6)
    async with workload.run_workers([f"worker-{index}" for index in range(24)]):
        await workload.run_map(96)
        assert (workload.failures, workload.list_quarantined()) == ([], [])
        workload.stall_period, workload.workers.sicknesses = 0, {"worker-7": "hung"}
        await asyncio.sleep(STALL_MEMORY_DURATION + 1)
        await workload.run_map(48)
        assert workload.list_quarantined() == ["worker-7"]


class SickAppendingWorkload(SickWorkload, AppendingWorkload):
    record_outcomes = AppendingWorkload.record_outcomes


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("workload_type", [SickWorkload, SickAppendingWorkload])
@simulated
async def test_each_call_has_one_result_and_one_append_under_changing_sicknesses_and_faults(
    workload_type, seed
):
    workload = workload_type(seed)
    async with workload.run_workers():
        await workload.submit_tasks("alice", 200)
        await asyncio.gather(FaultInjector(workload.cluster).run(30), workload.workers.run(WORKERS, 40))
        await workload.cluster.recover()
        await workload.wait_for_outcomes()
        if workload_type is SickAppendingWorkload:
            assert {workload.execution_counts[key] for key in workload.successful_keys} == {1}
        else:
            assert len(workload.results) + len(workload.failures) == 200
