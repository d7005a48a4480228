"""The work of one event, and the calls that a queue holds, stay bounded as a job grows."""

import asyncio
import sys

import pytest
from msgspec.structs import replace

from recell.execution import protocol, submission
from recell.execution.messages import Call
from recell.execution.queue.fair_share import MAX_ACTIVE_LANE_COUNT
from recell.execution.queue_client import QueueClient
from recell.execution.submission import MAX_UNCLAIMED_INPUT_COUNT, Submission, Window
from recell.execution.worker.lease_run import INPUTS_PER_STEP, iterate_stored_contents
from recell.formats.arguments import Composite
from recell.formats.content import STORED_TAG
from tests.execution.test_simulated_claims import GROUP, Workload
from tests.execution.test_task_queue import ENTRY, QueueDriver, create_key
from tests.support.simulation.loop import simulated, wait_until


def submit_maps(driver, numbers, **options):
    for number in numbers:
        driver.submit_calls("alice", [2 * number, 2 * number + 1], group_id=b"%d" % number, **options)
    driver.answer_lookups()


def count_function_calls(function):
    events = []
    sys.setprofile(lambda *_: events.append(None))
    try:
        function()
    finally:
        sys.setprofile(None)
    return len(events)


@pytest.mark.parametrize(
    "options",
    [{}, {"depth": 1}, {"timeout": 60}, {"environment": {"numpy": "0"}}],
    ids=["plain", "nested", "timeout", "blocked"],
)
def test_cost_of_events_does_not_grow_with_the_number_of_maps(options):
    def count_work(map_count):
        driver = QueueDriver()
        submit_maps(driver, range(map_count), **options)
        driver.check_invariants = lambda: None

        def apply_events():
            submit_maps(driver, [map_count], **options)
            driver.pull_tasks("worker")
            driver.queue.advance_time(0.1)
            driver.queue.report_blockages()

        return count_function_calls(apply_events)

    assert count_work(20 * MAX_ACTIVE_LANE_COUNT) < 1.2 * count_work(2 * MAX_ACTIVE_LANE_COUNT)


@pytest.mark.parametrize("depth", [0, 1])
def test_map_between_many_blocked_ones_is_leased(depth):
    driver, count = QueueDriver(), 2 * MAX_ACTIVE_LANE_COUNT
    submit_maps(driver, range(count), environment={"numpy": "0"}, depth=depth)
    submit_maps(driver, [count], depth=depth)
    submit_maps(driver, range(count + 1, 2 * count), environment={"numpy": "0"}, depth=depth)
    driver.check_invariants = lambda: None
    assert driver.pull_tasks("worker") == []
    for _ in range(12):
        driver.queue.advance_time(0.1)
        driver.read_outbox()
        if driver.wakes:
            break
    assert driver.wakes == ["worker"]
    first_ids = driver.pull_tasks("worker")
    driver.queue.advance_time(0.1)
    assert first_ids + driver.pull_tasks("worker") == [create_key(2 * count), create_key(2 * count + 1)]


def test_every_task_of_many_maps_is_leased_without_a_tick():
    driver, map_count = QueueDriver(), 3 * MAX_ACTIVE_LANE_COUNT
    submit_maps(driver, range(map_count))
    driver.check_invariants = lambda: None
    while task_ids := driver.pull_tasks("worker"):
        driver.complete_attempts("worker", *(protocol.TaskResult(task_id, ENTRY) for task_id in task_ids))
    assert len(driver.outcomes["alice"]) == 2 * map_count
    assert not driver.queue.lanes.all_lanes


@pytest.mark.parametrize(
    ("input_count", "expected_count"), [(MAX_UNCLAIMED_INPUT_COUNT // 10, 10), (10**6, 1)]
)
def test_window_limits_the_inputs_of_unclaimed_calls(input_count, expected_count):
    window, calls = Window(node_count=3), [Call(b"", [Composite(b"", [b""] * input_count)])] * 100
    window.backlog.append(Submission(None, calls, print, print, None, print, len(calls)))
    for _ in range(3):
        assert sum(len(indexes) for _, indexes in window.admit_calls()) == expected_count
        window.record_progress(started_count=expected_count, finished_count=0)


def test_worker_lists_the_inputs_of_a_large_reduction_in_separate_loop_steps():
    contents = [STORED_TAG + index.to_bytes(40) for index in range(3 * INPUTS_PER_STEP)]
    events = []

    async def list_contents():
        async for batch in iterate_stored_contents([Call(b"", [Composite(b"", contents)])]):
            events.append(batch)
            asyncio.get_running_loop().call_soon(events.append, None)

    asyncio.run(list_contents())
    assert events[1::2] == [None] * 4
    assert [content for batch in events[::2] for content in batch] == contents


@simulated
async def test_maps_with_large_keywords_stay_in_the_client_while_the_workers_are_busy(monkeypatch):
    def count_queued_maps():
        queues = [node.services[-1]._queue for node in cluster.nodes.values()]
        return len({lane.group.id for queue in queues for lane in queue.lanes if lane.queued_count})

    def submit_map(index):
        group = replace(GROUP, shared_keywords={"fields": bytes([index]) * submission.MIN_LARGE_GROUP_SIZE})
        return queue_client.submit(
            group, [workload.create_call(index)], record_outcomes, workload.errors.append
        )

    def record_outcomes(outcomes):
        saved.extend(outcomes.saved)

    monkeypatch.setattr(submission, "MAX_UNCLAIMED_GROUP_SIZE", 3 * submission.MIN_LARGE_GROUP_SIZE)
    workload, saved = Workload(seed=0), []
    async with workload.cluster as cluster:
        await workload.start_worker("worker")
        client = await workload.connect_client("alice")
        queue_client = QueueClient(client, generator=cluster.random)
        submissions = [client.pool.process.call(submit_map, index) for index in range(20)]
        for cancelled in (submissions[2], submissions[10]):
            client.pool.process.call(cancelled.cancel)
        await asyncio.sleep(5.5)
        assert count_queued_maps() == 3
        await wait_until(lambda: len(saved) == 18)
