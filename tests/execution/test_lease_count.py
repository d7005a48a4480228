"""The number of leases and messages that a map over a slice of an earlier map's results needs."""

import asyncio
import random
from collections import Counter

import pytest

from recell.execution import protocol
from recell.execution.messages import Call, Failure
from recell.execution.protocol import MIN_CACHED_SIZE, TaskResult
from recell.execution.queue.dispatcher import MIN_REORDERING_WORKER_COUNT
from recell.execution.queue.locality import CALLS_PER_STRAY_CALL, MAX_STRAY_INPUT_SIZE
from recell.execution.submission import estimate_call_weight, needs_proxy
from recell.formats.content import make_stored_content
from recell.formats.entry import Entry
from tests.execution.test_simulated_fair_shares import SharedWorkload
from tests.execution.test_task_queue import QueueDriver, create_key
from tests.support.simulation.loop import simulated, wait_until

CALLS_PER_WORKER = 64
NODE_IDS = [f"worker-{index}" for index in range(2 * MIN_REORDERING_WORKER_COUNT)]
CALL_COUNT = CALLS_PER_WORKER * len(NODE_IDS)


def create_queues(queue_count, batch_count):
    """Divide a map among the queues at random. Each queue's workers register in a different order."""
    generator, drivers = random.Random(0), [QueueDriver() for _ in range(queue_count)]
    group = protocol.EncodedGroup(b"group", "f", {}, 0, True, b"data")
    for driver in drivers:
        driver.queue.add_client("alice")
        for node_id in generator.sample(NODE_IDS, len(NODE_IDS)):
            driver.queue.add_worker(node_id, protocol.WorkerInfo(node_id, 1, {}))
    for batch_id in range(batch_count):
        first_id, length = generator.getrandbits(62), CALL_COUNT // batch_count
        calls = {driver: [] for driver in drivers}
        for index in range(length):
            call = Call(create_key(batch_id * length + index), [], id=first_id + index)
            calls[generator.choice(drivers)].append(call)
        for driver in drivers:
            batch = protocol.CallBatch(batch_id, group.id, first_id, calls[driver])
            driver.queue.submit_batch("alice", "alice", group, batch, 1)
            driver.answer_lookups()
    return drivers


def run_map(drivers, result_size, release_probability=0.0):
    """Let the workers pull one task at a time from each queue in turn. Return (index, node id) pairs."""
    entry, executions = Entry(b"", make_stored_content(bytes(32), result_size)), []
    generator = random.Random(0)
    while any(driver.queue.table.queued_count for driver in drivers):
        for queue in [driver.queue for driver in drivers]:
            for node_id in NODE_IDS:
                request = protocol.PullRequest(1, len(drivers))
                for lease in queue.dispatcher.grant_leases(node_id, request).leases:
                    [task_id] = lease.task_ids
                    if generator.random() < release_probability:
                        queue.release_claims(node_id, [task_id])
                        queue.finish_lookup(queue.take_outbox().lookup, [[]])
                        continue
                    executions.append((int.from_bytes(task_id), node_id))
                    completion = protocol.create_completion(b"group", 1, [TaskResult(task_id, entry)])
                    queue.complete_tasks(node_id, completion, [[entry]])
    return executions


@pytest.mark.parametrize("release_probability", [0.0, 0.3])
def test_slice_of_a_map_with_large_results_has_few_holders(release_probability):
    drivers = create_queues(queue_count=4, batch_count=4)
    executions = sorted(run_map(drivers, MIN_CACHED_SIZE, release_probability))
    assert [index for index, _ in executions] == list(range(CALL_COUNT))
    holder_counts = [
        len({node_id for _, node_id in executions[start : start + CALLS_PER_WORKER]})
        for start in range(0, CALL_COUNT, CALLS_PER_WORKER)
    ]
    assert sum(holder_counts) / len(holder_counts) < len(NODE_IDS) / 4


def test_map_with_small_results_is_leased_in_order_after_its_first_result():
    indexes = [index for index, _ in run_map(create_queues(queue_count=1, batch_count=4), 1000)]
    assert len(indexes) == CALL_COUNT
    assert indexes[1:] == sorted(indexes[1:])


def test_map_is_leased_in_order_after_its_first_failure():
    [driver], indexes = create_queues(queue_count=1, batch_count=4), []
    for node_id in NODE_IDS * 2:
        [lease] = driver.queue.dispatcher.grant_leases(node_id, protocol.PullRequest(1, 1)).leases
        indexes += map(int.from_bytes, lease.task_ids)
        failures = [protocol.TaskFailure(task_id, Failure("malformed")) for task_id in lease.task_ids]
        driver.complete_attempts(node_id, *failures)
    assert indexes[1:] == [index for index in range(CALL_COUNT) if index != indexes[0]][: len(indexes) - 1]


@pytest.mark.parametrize("is_busy", [False, True])
@simulated
async def test_holder_sends_one_request_and_one_report_for_a_proxied_map(is_busy):
    workload, worker_count = SharedWorkload(0, store_count=4), 20
    inputs = [make_stored_content(index.to_bytes(32), 4 * MIN_CACHED_SIZE) for index in range(worker_count)]
    workload.cached_contents = {f"worker-{index}": [content] for index, content in enumerate(inputs)}

    def count_requests():
        return sum((node.server.request_counts for node in workload.cluster.nodes.values()), Counter())

    async with workload.run_workers(worker_count):
        if is_busy:
            await workload.submit_map("alice", worker_count, 60.0)
        await asyncio.sleep(3)
        initial_counts = count_requests()
        submission = await workload.submit_map("bob", worker_count, 0.005, inputs)
        await wait_until(lambda: not submission.pending_count)
        counts = count_requests() - initial_counts
    request_count = counts[protocol.PULL.name] + counts[protocol.OFFER_EXTRA_SLOT.name]
    assert request_count == worker_count
    assert counts[protocol.COMPLETE.name] == worker_count


def count_calls_by_holder(cached_indexes, input_size=MIN_CACHED_SIZE):
    """Submit a proxied map over the inputs that `cached_indexes` lists for each of NODE_IDS."""
    driver, call_count = QueueDriver(), max(map(max, cached_indexes)) + 1
    inputs = [make_stored_content(index.to_bytes(32), input_size) for index in range(call_count)]
    for node_id in NODE_IDS:
        driver.queue.add_worker(node_id, protocol.WorkerInfo(node_id, 1, {}))
    for node_id, indexes in zip(NODE_IDS, cached_indexes, strict=False):
        driver.queue.update_cache(node_id, protocol.CacheUpdate([inputs[index] for index in indexes], []))
    driver.submit_calls("alice", range(call_count), arguments=inputs, is_proxied=True)
    driver.queue.finish_lookup(driver.queue.take_outbox().proxied_lookup, [[]] * call_count)
    [lane] = driver.queue.lanes
    counts = {NODE_IDS.index(holder.peer): backlog.count for holder, backlog in lane.backlogs.items()}
    assert sorted(Counter(driver.queue.caches.find_holders(inputs)).values()) == sorted(counts.values())
    return counts


def test_proxy_prefers_the_holder_of_most_inputs():
    assert count_calls_by_holder([range(5), range(40), range(20, 30)]) == {1: 40}


def test_stray_calls_join_the_holder_of_their_neighbours():
    assert count_calls_by_holder([[0], range(1, 21), [21, 43], range(22, 43)]) == {1: 22, 3: 22}


def test_stray_calls_with_large_inputs_stay_with_their_holder():
    assert count_calls_by_holder([range(20), [20]], 2 * MAX_STRAY_INPUT_SIZE) == {0: 20, 1: 1}


def test_holder_receives_a_bounded_number_of_stray_calls():
    counts = count_calls_by_holder([range(20), *([index] for index in range(20, 40))])
    assert counts[0] == 20 + 20 // CALLS_PER_STRAY_CALL


def test_no_call_moves_between_holders_of_scattered_inputs():
    assert count_calls_by_holder([range(index, 60, 30) for index in range(30)]) == dict.fromkeys(range(30), 2)


def test_proxy_does_not_spread_short_tasks_over_all_workers():
    driver = QueueDriver()
    for node_id in NODE_IDS:
        driver.queue.add_worker(node_id, protocol.WorkerInfo(node_id, 1, {}))
    driver.submit_calls("alice", range(len(NODE_IDS)), is_proxied=True)
    driver.queue.finish_lookup(driver.queue.take_outbox().proxied_lookup, [[]] * len(NODE_IDS))
    assert len(driver.pull_tasks(NODE_IDS[0], size=16)) == 16


def test_many_calls_over_tiles_of_blocks_go_to_several_proxies():
    blocks = [make_stored_content(index.to_bytes(32), 2**19) for index in range(64 * 64)]
    calls = [Call(b"", blocks[start : start + 64]) for start in range(0, len(blocks), 64)]
    assert needs_proxy(calls, node_count=16)
    assert not needs_proxy(calls[:32], node_count=16)
    assert estimate_call_weight(calls) == 8
