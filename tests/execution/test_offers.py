"""A queue offers a task to the worker that produced its input."""

import random

import pytest

from recell.execution import protocol
from recell.execution.messages import Call
from recell.execution.queue.task_queue import TaskQueue
from recell.formats.entry import KEY_SIZE

KEY = bytes(KEY_SIZE)


@pytest.fixture
def queue():
    queue = TaskQueue(random.Random(0), lambda node_id: False)
    queue.add_worker("producer", protocol.WorkerInfo("producer", 1, {}))
    queue.add_worker("other", protocol.WorkerInfo("other", 1, {"numpy": "2"}))
    return queue


def submit_calls(queue, user, keys, producers, environment=None):
    """Return the workers that are offered a task."""
    group = protocol.EncodedGroup(user.encode(), "f", environment or {}, 0, True, b"data")
    calls = [Call(key, (), id=index) for index, key in enumerate(keys)]
    queue.add_client(user)
    queue.submit_batch(user, user, group, protocol.CallBatch(1, group.id, 0, calls, producers), 1)
    queue.finish_lookup(queue.take_outbox().lookup, [[]] * len(keys))
    return [worker for worker, _ in queue.take_outbox().offers]


def pull_tasks(queue, worker):
    return [
        key
        for lease in queue.dispatcher.grant_leases(worker, protocol.PullRequest(1)).leases
        for key in lease.task_ids
    ]


@pytest.mark.parametrize("is_lost", [False, True])
def test_offered_task_runs_elsewhere_only_if_its_worker_declines_or_is_lost(queue, is_lost):
    assert submit_calls(queue, "alice", [KEY], {KEY: "producer"}) == ["producer"]
    assert pull_tasks(queue, "other") == []
    queue.remove_worker("producer") if is_lost else queue.release_claims("producer", [KEY])
    queue.finish_lookup(queue.take_outbox().lookup, [[]])
    assert pull_tasks(queue, "other") == [KEY]


@pytest.mark.parametrize(("node_id", "environment"), [("absent", {}), ("producer", {"numpy": "2"})])
def test_task_is_queued_if_its_producer_cannot_run_it(queue, node_id, environment):
    assert submit_calls(queue, "alice", [KEY], {KEY: node_id}, environment) == []
    assert pull_tasks(queue, "other") == [KEY]


def test_offer_does_not_overtake_another_users_small_edit(queue):
    keys = [number.to_bytes(KEY_SIZE) for number in range(10)]
    submit_calls(queue, "bob", keys[-1:], {})
    assert submit_calls(queue, "alice", keys[:-1], {KEY: "producer"}) == []
