"""One queue schedules a map whose inputs many workers cache, over the simulated store and network."""

import asyncio

import pytest

from recell.execution.protocol import MIN_CACHED_SIZE, TaskResult
from recell.execution.queue.task_queue import MIN_PROXIED_WORKER_COUNT, PROXY_CHECK_INTERVAL
from recell.execution.submission import encode_group
from recell.formats.blob import encode_blob
from recell.formats.content import Payload, get_digest, make_stored_content
from recell.formats.entry import Entry
from recell.formats.merkle import build_tree
from tests.execution.test_simulated_claims import GROUP, AppendingWorkload, Workload
from tests.execution.test_task_queue import QueueDriver
from tests.support.simulation.loop import get_time, simulated, wait_until

STORE_COUNT = 4
WORKER_COUNT = 20
TASK_COUNT = 400
INPUTS = [make_stored_content(index.to_bytes(32), 4 * MIN_CACHED_SIZE) for index in range(TASK_COUNT)]


class CachedInputs:
    def create_call(self, index):
        call = super().create_call(index)
        call.arguments = [INPUTS[index]]
        return call

    async def submit_tasks(self, user, task_count):
        await asyncio.sleep(0.2)  # The last workers register.
        await super().submit_tasks(user, task_count)

    def list_cached_contents(self, worker_name):
        return INPUTS[int(worker_name.removeprefix("worker-")) :: WORKER_COUNT]


class ProxiedWorkload(CachedInputs, Workload):
    """Each result is a random blob that travels with its report."""

    def __init__(self, seed=0, task_duration=0.001):
        super().__init__(seed, STORE_COUNT)
        self.task_duration = task_duration
        self.blobs = {}

    async def run_task(self, task_id, links):
        self.execution_counts[task_id] += 1
        await asyncio.sleep(self.task_duration)
        tree = build_tree(Payload([self.cluster.random.randbytes(600)]))
        self.blobs[tree.content] = encode_blob(tree.nodes[0])
        return TaskResult(task_id, Entry(b"", tree.content))

    async def report_attempts(self, lease, attempts, links):
        blobs = [self.blobs[attempt.entry.result] for attempt in attempts]
        await links.arbiter.complete_attempts(lease.group_id, 0, attempts, self.task_duration, blobs)

    async def start_workers(self, count=WORKER_COUNT):
        workers = [await self.start_worker(f"worker-{index}") for index in range(count)]
        await wait_until(lambda: self.sum_metric("worker_slots") == count * STORE_COUNT)
        return workers

    async def check_results(self):
        digests = [get_digest(entries[0].result) for entries in self.results.values()]
        assert len(digests) == TASK_COUNT
        assert await (await self.connect_client("checker")).confirm_blobs(digests) == []
        await wait_until(lambda: self.sum_metric("tasks") == 0)

    def sum_metric(self, name):
        return sum(get_metric(node, name) for node in self.cluster.nodes.values())


class ProxiedAppendingWorkload(CachedInputs, AppendingWorkload):
    pass


def get_metric(node, name):
    return node.services[-1].get_metrics().get(f"queue_{name}", 0)


@simulated
async def test_each_holder_gets_its_tasks_of_known_cost_in_one_lease():
    workload = ProxiedWorkload()
    async with workload.cluster as cluster:
        for node in cluster.nodes.values():
            node.services[-1]._queue.dispatcher.costs.record_cost(encode_group(GROUP).id, 0.001, 1)
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        await workload.wait_for_outcomes()
        await workload.check_results()
        assert workload.sum_metric("leases_total") == WORKER_COUNT
        assert (
            workload.sum_metric("local_claims_total")
            == workload.sum_metric("saved_tasks_total")
            == TASK_COUNT
        )


@simulated
async def test_proxy_of_few_workers_redirects_every_call():
    workload = ProxiedWorkload()
    async with workload.cluster:
        await workload.start_workers(MIN_PROXIED_WORKER_COUNT - 1)
        await workload.submit_tasks("alice", TASK_COUNT)
        await workload.wait_for_outcomes()
        await workload.check_results()
        assert workload.sum_metric("redirected_calls_total") == TASK_COUNT


@pytest.mark.parametrize(
    ("long_task_count", "other_lease_count", "is_redirected"),
    [(WORKER_COUNT, 0, True), (WORKER_COUNT, WORKER_COUNT, False), (0, 0, False)],
)
def test_lane_leaves_its_proxy_only_if_long_tasks_hold_the_slots(
    long_task_count, other_lease_count, is_redirected
):
    driver = QueueDriver()
    driver.submit_calls("carol", range(200, 200 + long_task_count), group_id=b"long")
    for index in range(WORKER_COUNT):
        assert len(driver.pull_tasks(f"worker-{index}")) == (index < long_task_count)
    driver.submit_calls("alice", range(100), is_proxied=True)
    driver.submit_calls("bob", range(100, 200), group_id=b"other", environment={"x": "1"}, is_proxied=True)
    lookup = driver.queue.take_outbox().proxied_lookup
    driver.queue.finish_lookup(lookup, [[]] * len(lookup.task_ids))
    driver.queue.advance_time(0.1)
    for index in range(other_lease_count):
        assert driver.pull_tasks(f"worker-{index}")
    driver.queue.advance_time(PROXY_CHECK_INTERVAL)
    assert driver.queue.counters["redirected_calls_total"] == 200 * is_redirected


@pytest.mark.parametrize("task_duration", [0.001, 2 * PROXY_CHECK_INTERVAL])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_equal_calls_at_proxies_and_primaries_share_one_execution(seed, task_duration):
    workload = ProxiedWorkload(seed, task_duration)
    async with workload.cluster:
        await workload.start_workers()
        task_counts = [TASK_COUNT, TASK_COUNT, TASK_COUNT, 15]
        await asyncio.gather(
            *(workload.submit_tasks(f"user-{index}", count) for index, count in enumerate(task_counts))
        )
        await workload.wait_for_outcomes()
        await workload.check_results()
        assert set(workload.execution_counts.values()) == {1}


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("is_proxy", [False, True])
@simulated
async def test_lost_store_node_repeats_no_running_task(is_proxy, is_silent):
    workload = ProxiedWorkload(task_duration=0.05)
    async with workload.cluster as cluster:
        await workload.start_workers()
        start_time = get_time()
        await workload.submit_tasks("alice", TASK_COUNT)
        await asyncio.sleep(0.5)
        node = next(
            node for node in cluster.nodes.values() if bool(get_metric(node, "calls_total")) == is_proxy
        )
        node.crash(is_silent=is_silent)
        await workload.wait_for_outcomes()
        assert set(workload.execution_counts.values()) == {1}
        assert get_time() - start_time < 6


@simulated
async def test_tasks_of_silent_holders_run_elsewhere():
    workload = ProxiedWorkload()
    async with workload.cluster:
        for worker in (await workload.start_workers())[:2]:
            worker.pause()
        start_time = get_time()
        await workload.submit_tasks("alice", TASK_COUNT)
        await workload.wait_for_outcomes()
        assert get_time() - start_time < 1


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_every_call_gets_the_one_result_under_random_faults(seed):
    workload = ProxiedWorkload(seed, task_duration=0.3)
    await workload.run_under_random_faults(["alice", "bob"], WORKER_COUNT, TASK_COUNT)
    assert len(workload.results) == TASK_COUNT


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_successful_call_appended_once_under_random_faults(seed):
    workload = ProxiedAppendingWorkload(seed, STORE_COUNT)
    await workload.run_under_random_faults(["alice"], WORKER_COUNT, TASK_COUNT)
    assert {workload.execution_counts[key] for key in workload.successful_keys} == {1}
