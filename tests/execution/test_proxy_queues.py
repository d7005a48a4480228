"""One queue schedules a map whose inputs many workers cache, over the simulated store and network."""

import asyncio

import pytest

from recell.execution import proxy, queue_client
from recell.execution.holders import list_main_inputs
from recell.execution.messages import Call
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    LEASE_DURATION,
    MIN_CACHED_SIZE,
    ExtraSlotOffer,
    TaskResult,
)
from recell.execution.proxy import MAX_COMMIT_DELAY, MIN_COMMIT_DELAY
from recell.execution.queue import dispatcher
from recell.execution.queue.task_queue import MIN_PROXIED_WORKER_COUNT, PROXY_CHECK_INTERVAL, TaskQueue
from recell.execution.submission import MAX_WINDOW_SIZE, Submission, Window, encode_group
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

    def record_known_cost(self):
        for node in self.cluster.nodes.values():
            node.services[-1]._queue.dispatcher.costs.record_cost(encode_group(GROUP).id, 0.001, 1)

    def sum_metric(self, name):
        return sum(get_metric(node, name) for node in self.cluster.nodes.values())


class ProxiedAppendingWorkload(CachedInputs, AppendingWorkload):
    pass


def get_metric(node, name):
    return node.services[-1].get_metrics().get(f"queue_{name}", 0)


@pytest.fixture(params=[1, STORE_COUNT])
def proxy_count(request, monkeypatch):
    monkeypatch.setattr(queue_client, "CALLS_PER_PROXY", TASK_COUNT // request.param)
    return request.param


@simulated
async def test_each_holder_gets_its_tasks_of_known_cost_in_one_lease(proxy_count):
    workload = ProxiedWorkload()
    async with workload.cluster as cluster:
        workload.record_known_cost()
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        await workload.wait_for_outcomes()
        await workload.check_results()
        assert workload.sum_metric("leases_total") == WORKER_COUNT
        assert sum(bool(get_metric(node, "calls_total")) for node in cluster.nodes.values()) == proxy_count
        assert (
            workload.sum_metric("local_claims_total")
            == workload.sum_metric("saved_tasks_total")
            == TASK_COUNT
        )


def test_main_input_is_the_largest_that_differs_between_calls():
    shared = make_stored_content(bytes(32), 100 * MIN_CACHED_SIZE)
    small = make_stored_content(bytes(32), 1000)
    calls = [Call(b"", arguments) for arguments in ([shared, INPUTS[1]], [], [small, INPUTS[2], shared])]
    assert list_main_inputs(calls) == [INPUTS[1], b"", INPUTS[2]]


@pytest.mark.parametrize("proxy_count", [STORE_COUNT], indirect=True)
@simulated
async def test_map_that_is_cancelled_before_its_holders_are_known_is_never_submitted(proxy_count):
    workload = ProxiedWorkload()
    async with workload.cluster:
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        workload.submissions[0].cancel()
        await asyncio.sleep(5)
        assert workload.sum_metric("calls_total") == 0


def test_window_admits_a_large_proxied_map_at_once():
    window, calls = Window(node_count=16), [Call(b"", ())] * (2 * MAX_WINDOW_SIZE)
    window.backlog.append(Submission(encode_group(GROUP), calls, print, print, None, print, len(calls)))
    for _, indexes in window.admit_calls():
        window.proxied_weight += len(indexes)
    assert window.call_count == len(calls)


class StaggeredWorkload(ProxiedWorkload):
    """Each further lease is reported `report_interval` seconds later."""

    def __init__(self, report_interval):
        super().__init__()
        self.report_interval, self.report_count = report_interval, 0

    async def report_attempts(self, lease, attempts, links):
        self.report_count += 1
        await asyncio.sleep(self.report_count * self.report_interval)
        await super().report_attempts(lease, attempts, links)


@pytest.mark.parametrize(
    ("report_duration", "expected_commit_count"), [(4 * MIN_COMMIT_DELAY, 1), (1.5 * MAX_COMMIT_DELAY, 2)]
)
@simulated
async def test_small_reports_share_a_commit_that_starts_with_the_last(report_duration, expected_commit_count):
    workload = StaggeredWorkload(report_duration / WORKER_COUNT)
    async with workload.cluster:
        workload.record_known_cost()
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        start_time, result_counts = get_time(), set()
        while len(workload.results) < TASK_COUNT:
            await asyncio.sleep(0.05)
            result_counts.add(len(workload.results))
        assert len(result_counts - {0}) == expected_commit_count
        assert get_time() - start_time < report_duration + MIN_COMMIT_DELAY


@simulated
async def test_straggler_delays_the_other_results_only_by_the_minimum():
    workload = ProxiedWorkload()
    report_attempts = workload.report_attempts

    async def delay_one_report(lease, attempts, links):
        await asyncio.sleep(2 * MAX_COMMIT_DELAY * (links.node_id == "worker-0"))
        await report_attempts(lease, attempts, links)

    workload.report_attempts = delay_one_report
    async with workload.cluster:
        workload.record_known_cost()
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        await asyncio.sleep(2 * MIN_COMMIT_DELAY)
        assert len(workload.results) == TASK_COUNT - TASK_COUNT // WORKER_COUNT


@simulated
async def test_commit_ends_reservations_without_a_message(monkeypatch):
    ended_ids = []
    monkeypatch.setattr(TaskQueue, "end_reservations", lambda queue, peer, ids: ended_ids.extend(ids))
    workload = ProxiedWorkload()
    async with workload.cluster:
        workload.record_known_cost()
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        await wait_until(lambda: workload.sum_metric("saved_tasks_total") == TASK_COUNT)
        await asyncio.sleep(2 * proxy.RESERVATION_CHECK_INTERVAL)
        assert workload.sum_metric("proxy_reservation_rounds_total") > 0
        assert (ended_ids, workload.sum_metric("tasks")) == ([], 0)


@simulated
async def test_claims_that_wait_for_a_commit_need_no_heartbeats(monkeypatch):
    monkeypatch.setattr(proxy, "MIN_COMMIT_DELAY", 4 * CLAIM_TIMEOUT)
    monkeypatch.setattr(proxy, "MAX_COMMIT_DELAY", 4 * CLAIM_TIMEOUT)
    heartbeat_peers = []
    record_heartbeat = TaskQueue.record_heartbeat
    monkeypatch.setattr(
        TaskQueue,
        "record_heartbeat",
        lambda queue, peer: (heartbeat_peers.append(peer), record_heartbeat(queue, peer))[1],
    )
    workload = ProxiedWorkload()
    report_attempts = workload.report_attempts

    async def delay_one_report(lease, attempts, links):
        await asyncio.sleep(2 * CLAIM_TIMEOUT * (links.node_id == "worker-0"))
        await report_attempts(lease, attempts, links)

    workload.report_attempts = delay_one_report
    async with workload.cluster:
        workload.record_known_cost()
        await workload.start_workers()
        await workload.submit_tasks("alice", TASK_COUNT)
        await asyncio.sleep(1)
        heartbeat_peers.clear()
        await workload.wait_for_outcomes()
        assert len(set(heartbeat_peers)) == 1
        # Only the late worker's lease is charged for that time.
        queues = [node.services[-1] for node in workload.cluster.nodes.values()]
        assert sum(queue.get_core_seconds().get("alice", 0) for queue in queues) < 3 * CLAIM_TIMEOUT
        assert workload.sum_metric("lost_claims_total") == 0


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


def test_short_lane_stays_at_a_proxy_that_gets_extra_slots_for_other_lanes():
    driver = QueueDriver()
    driver.submit_calls("carol", range(200, 200 + WORKER_COUNT), group_id=b"long")
    for index in range(WORKER_COUNT):
        driver.pull_tasks(f"worker-{index}")
    driver.submit_calls("alice", range(100), is_proxied=True)
    driver.submit_calls("bob", [100], group_id=b"other", is_proxied=True)
    lookup = driver.queue.take_outbox().proxied_lookup
    driver.queue.finish_lookup(lookup, [[]] * len(lookup.task_ids))
    driver.queue.advance_time(0.1)
    assert driver.queue.dispatcher.grant_extra_lease("worker-0", ExtraSlotOffer())[0].user == "bob"
    driver.queue.advance_time(PROXY_CHECK_INTERVAL)
    assert driver.queue.counters["redirected_calls_total"] == 0


@pytest.mark.parametrize(("short_task_count", "is_redirected"), [(0, True), (50, False)])
def test_one_slow_report_does_not_make_short_tasks_leave_their_proxy(short_task_count, is_redirected):
    driver = QueueDriver()
    for index in range(WORKER_COUNT):
        driver.pull_tasks(f"worker-{index}")
    driver.submit_calls("alice", range(100), group_id=b"map", is_proxied=True)
    lookup = driver.queue.take_outbox().proxied_lookup
    driver.queue.finish_lookup(lookup, [[]] * len(lookup.task_ids))
    costs = driver.queue.dispatcher.costs
    costs.record_cost(b"map", 0.001, short_task_count)
    costs.discard_cost(b"map")  # The slow worker has released the rest of its lease.
    costs.record_cost(b"map", 5 * LEASE_DURATION, 1)
    driver.queue.advance_time(PROXY_CHECK_INTERVAL + 0.1)
    assert driver.queue.counters["redirected_calls_total"] == 100 * is_redirected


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
async def test_every_call_gets_the_one_result_under_random_faults(seed, proxy_count):
    workload = ProxiedWorkload(seed, task_duration=0.3)
    await workload.run_under_random_faults(["alice", "bob"], WORKER_COUNT, TASK_COUNT)
    assert len(workload.results) == TASK_COUNT


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_successful_call_appended_once_under_random_faults(seed):
    workload = ProxiedAppendingWorkload(seed, STORE_COUNT)
    await workload.run_under_random_faults(["alice"], WORKER_COUNT, TASK_COUNT)
    assert {workload.execution_counts[key] for key in workload.successful_keys} == {1}


@pytest.mark.parametrize(("commit_duration", "is_moved"), [(0.0, True), (10.0, False)])
@simulated
async def test_tasks_of_a_late_holder_move_later_while_commits_are_slow(
    commit_duration, is_moved, monkeypatch
):
    publish_results = proxy.publish_results

    async def publish_slowly(*arguments):
        await asyncio.sleep(commit_duration)
        return await publish_results(*arguments)

    monkeypatch.setattr(proxy, "publish_results", publish_slowly)
    monkeypatch.setattr(dispatcher, "MIN_PROXIED_RESERVATION_DURATION", 1.5)
    workload = ProxiedWorkload()
    async with workload.cluster:
        late_worker, *_ = await workload.start_workers()
        workload.record_known_cost()
        late_worker.pause()
        await workload.submit_tasks("alice", TASK_COUNT)
        await asyncio.sleep(2.0)
        late_worker.resume()
        await workload.wait_for_outcomes()
        assert (workload.sum_metric("local_claims_total") < TASK_COUNT) == is_moved
