"""A queue reserves a task for the worker that caches its input, for as long as that saves time."""

import random

import pytest

from recell.execution import protocol
from recell.execution.queue.workers import MAX_PENDING_HOLDER_COUNT
from recell.formats.arguments import Composite
from recell.formats.content import make_stored_content
from tests.execution.test_task_queue import ENTRY, QueueDriver, create_key

LARGE_SIZE = 50_000_000


def create_content(number, size=LARGE_SIZE):
    return make_stored_content(number.to_bytes(32), size)


def create_driver(**caches):
    driver = QueueDriver()
    for worker, contents in caches.items():
        assert driver.pull_tasks(worker) == []
        driver.queue.update_cache(worker, protocol.CacheUpdate(contents, []))
    return driver


def submit_consumers(driver, arguments, user="alice", **options):
    driver.submit_calls(user, range(len(arguments)), arguments=arguments, **options)
    driver.answer_lookups()


def pull_all(driver, worker):
    return [int.from_bytes(key) for lease in iter(lambda: driver.pull_tasks(worker), []) for key in lease]


def test_each_worker_is_woken_for_its_own_inputs():
    contents = list(map(create_content, range(8)))
    driver = create_driver(even=contents[::2], odd=contents[1::2], empty=[])
    submit_consumers(driver, contents)
    assert sorted(driver.wakes) == ["even", "odd"]
    assert [pull_all(driver, worker) for worker in ("empty", "odd", "even")] == [
        [],
        [1, 3, 5, 7],
        [0, 2, 4, 6],
    ]


def test_calls_with_one_affinity_go_to_one_worker_in_every_queue():
    affinities = {number: (number % 2, LARGE_SIZE) for number in range(4)}
    for driver in (create_driver(first=[], second=[]), create_driver(second=[], first=[])):
        driver.submit_calls("alice", range(4), affinities=affinities)
        assert [pull_all(driver, worker) for worker in ("second", "first")] == [[1, 3], [0, 2]]


@pytest.mark.parametrize(("wait_time", "expected"), [(1.0, [1, 0]), (3.0, [0, 1])])
def test_own_calls_precede_those_of_another_holder_until_it_is_overdue(wait_time, expected):
    driver = create_driver(first=[], second=[])
    driver.submit_calls("alice", [1], group_id=b"earlier", affinities={1: (1, LARGE_SIZE)})
    driver.submit_calls("alice", [0], group_id=b"later", affinities={0: (0, LARGE_SIZE)})
    driver.answer_lookups()
    driver.queue.advance_time(wait_time)
    assert pull_all(driver, "second") == expected


@pytest.mark.parametrize(("wait_time", "expected"), [(9.9, []), (10.1, [0])])
def test_call_with_a_large_affinity_waits_only_seconds_for_a_busy_holder(wait_time, expected):
    driver = create_driver(busy=[], idle=[])
    driver.submit_calls("alice", [0], affinities={0: (0, 100 * LARGE_SIZE)})
    driver.answer_lookups()
    driver.read_outbox()
    driver.queue.dispatcher.decline_wake("busy")
    driver.queue.advance_time(wait_time)
    assert pull_all(driver, "idle") == expected


def test_task_goes_to_the_holder_of_most_bytes():
    contents = [create_content(number, size * 10**7) for number, size in enumerate([3, 2, 2])]
    driver = create_driver(first=contents[:1], second=contents[1:])
    submit_consumers(driver, [Composite(b"\0", contents)])
    assert [pull_all(driver, worker) for worker in ("first", "second")] == [[], [0]]


def test_reservation_ends_once_the_wait_exceeds_the_transfer():
    driver = create_driver(busy=[create_content(0)], idle=[])
    submit_consumers(driver, [create_content(0)])
    driver.queue.advance_time(0.2)
    assert pull_all(driver, "idle") == []
    driver.queue.advance_time(0.1)
    driver.read_outbox()
    assert driver.wakes == ["busy", "idle"]
    assert pull_all(driver, "idle") == [0]


def test_small_transfer_leaves_the_holder_time_to_answer():
    contents = [create_content(0, protocol.MIN_CACHED_SIZE)]
    driver = create_driver(holder=contents, idle=[])
    submit_consumers(driver, contents)
    driver.queue.advance_time(0.1)
    assert [pull_all(driver, worker) for worker in ("idle", "holder")] == [[], [0]]


def test_task_of_a_busy_holder_moves_to_an_idle_holder():
    contents = [create_content(0, 10**12)]
    driver = create_driver(first=contents, second=contents, empty=[])
    submit_consumers(driver, contents)
    driver.queue.advance_time(0.2)
    driver.read_outbox()
    assert sorted(driver.wakes) == ["first", "second"]
    assert [pull_all(driver, worker) for worker in ("empty", driver.wakes[1])] == [[], [0]]


def test_holders_are_woken_as_earlier_ones_answer():
    contents = list(map(create_content, range(3 * MAX_PENDING_HOLDER_COUNT)))
    driver = create_driver(**{f"worker-{index}": [content] for index, content in enumerate(contents)})
    submit_consumers(driver, contents)
    for answered_count, worker in enumerate(driver.wakes):
        assert len(driver.wakes) <= answered_count + MAX_PENDING_HOLDER_COUNT
        assert driver.pull_tasks(worker)
    assert len(driver.wakes) == len(contents)


def test_holder_takes_an_unrouted_task_only_if_no_other_worker_answers():
    driver = create_driver(empty=[])
    driver.queue.add_worker("holder", protocol.WorkerInfo("holder", 1, {}))
    driver.queue.update_cache("holder", protocol.CacheUpdate([create_content(0)], []))
    driver.submit_calls("alice", [1])
    assert pull_all(driver, "holder") == []
    driver.queue.dispatcher.decline_wake("empty")
    driver.read_outbox()
    assert driver.wakes == ["empty", "holder"]
    assert pull_all(driver, "holder") == [1]


def test_tasks_that_cost_more_than_their_transfer_spread_at_once():
    contents = list(map(create_content, range(10)))
    driver = create_driver(holder=contents, idle=[])
    driver.queue.dispatcher.costs.record_cost(b"group", 60, 1)
    submit_consumers(driver, contents)
    assert len(pull_all(driver, "idle")) == 9


def test_hot_input_delays_its_tasks_by_one_transfer():
    driver = create_driver(holder=[create_content(0)], idle=[])
    submit_consumers(driver, [create_content(0)] * 100)
    driver.queue.advance_time(0.3)
    assert len(pull_all(driver, "idle")) == 100


@pytest.mark.parametrize("cause", ["eviction", "earlier loss", "later loss", "environment"])
def test_task_does_not_wait_for_a_holder_that_cannot_serve_it(cause):
    contents = [create_content(0, 10**12)]
    driver = create_driver(holder=contents)
    if cause == "eviction":
        driver.queue.update_cache("holder", protocol.CacheUpdate([], contents))
    elif cause == "earlier loss":
        driver.queue.remove_worker("holder")
    submit_consumers(driver, contents, environment={"numpy": "2"} if cause == "environment" else {})
    if cause == "later loss":
        driver.queue.remove_worker("holder")
        driver.queue.advance_time(0.1)
    assert driver.pull_tasks("other", environment={"numpy": "2"}) == [create_key(0)]


def test_reserved_tasks_do_not_overtake_another_users_small_edit():
    contents = list(map(create_content, range(9)))
    driver = create_driver(holder=contents)
    submit_consumers(driver, contents)
    driver.submit_calls("bob", [100])
    assert pull_all(driver, "holder") == [100, *range(9)]


@pytest.mark.parametrize("seed", range(20))
def test_every_call_is_answered_while_caches_and_workers_change(seed):
    generator = random.Random(seed)
    contents = [create_content(number, generator.choice([10, 10**6, LARGE_SIZE])) for number in range(40)]
    driver, workers = QueueDriver(), ["first", "second", "third"]
    for step in range(600):
        worker = generator.choice(workers)
        task_ids = driver.pull_tasks(worker, size=generator.randint(1, 9))
        update = protocol.CacheUpdate(generator.sample(contents, 9), generator.sample(contents, 9))
        driver.queue.update_cache(worker, update)
        if step in (5, 9):
            submit_consumers(driver, contents, user=f"user-{step}")
        if (draw := generator.random()) < 0.05:
            driver.queue.remove_worker(worker)
        elif draw < 0.3:
            driver.queue.release_claims(worker, task_ids)
        else:
            driver.complete_attempts(worker, *(protocol.TaskResult(task_id, ENTRY) for task_id in task_ids))
        driver.queue.advance_time(0.01)
    assert list(map(len, driver.outcomes.values())) == [40, 40]
    assert not driver.queue.table.sets


def create_overdue_backlog(task_cost=0.001):
    """The worker "late" holds the inputs of 8 calls, whose reservation has ended."""
    contents = list(map(create_content, range(9)))
    driver = create_driver(late=contents[:8], other=contents[8:])
    driver.queue.dispatcher.costs.record_cost(b"group", task_cost, 1)
    submit_consumers(driver, contents[:8])
    for _ in range(3):
        driver.queue.record_heartbeat("late")
        driver.queue.record_heartbeat("other")
        driver.queue.advance_time(1.0)
    return driver


def test_worker_with_local_work_takes_foreign_calls_only_within_a_budget():
    driver = create_overdue_backlog()
    assert driver.pull_tasks("other", has_local_work=True) == [create_key(0)]
    grant = driver.queue.dispatcher.grant_leases("other", protocol.PullRequest(1, has_local_work=True))
    assert (grant.leases, grant.has_more) == ([], True)
    assert driver.pull_tasks("other") == [create_key(1)]
    driver.queue.record_heartbeat("late")
    driver.queue.advance_time(1.5)
    assert driver.pull_tasks("other", has_local_work=True) == [create_key(2)]


def test_worker_with_local_work_leaves_the_calls_of_a_late_holder_that_still_pulls():
    driver = create_overdue_backlog()
    driver.submit_calls("bob", [100])
    assert driver.pull_tasks("late") == [create_key(100)]
    driver.queue.advance_time(1.5)
    assert driver.pull_tasks("other", has_local_work=True) == []
    driver.queue.advance_time(1.0)
    assert driver.pull_tasks("other", has_local_work=True) == [create_key(0)]


@pytest.mark.parametrize("has_other_requests", [False, True])
def test_extra_slot_that_other_queues_request_leaves_the_calls_of_a_holder_that_pulls(has_other_requests):
    driver = create_overdue_backlog()
    driver.submit_calls("bob", [100])
    assert driver.pull_tasks("late") == [create_key(100)]
    driver.queue.advance_time(0.1)
    offer = protocol.ExtraSlotOffer(has_other_requests=has_other_requests)
    assert len(driver.queue.dispatcher.grant_extra_lease("other", offer)) == (not has_other_requests)


def test_long_tasks_move_beyond_the_transfer_budget():
    driver = create_overdue_backlog(task_cost=60.0)
    assert all(driver.pull_tasks("other", has_local_work=True) for _ in range(8))


def test_calls_of_a_lost_holder_move_beyond_the_transfer_budget():
    driver = create_overdue_backlog()
    driver.queue.remove_worker("late")
    driver.queue.advance_time(0.01)
    assert all(driver.pull_tasks("other", has_local_work=True) for _ in range(8))


@pytest.mark.parametrize(("own_task_cost", "expected_count"), [(30.0, 8), (0.001, 1)])
def test_transfer_budget_limits_extra_slots_only_beside_short_local_work(own_task_cost, expected_count):
    driver = create_overdue_backlog()
    dispatcher, offer = driver.queue.dispatcher, protocol.ExtraSlotOffer(excluded_users=frozenset(["bob"]))
    dispatcher.costs.record_cost(b"own", own_task_cost, 1)
    driver.submit_calls("bob", [8], group_id=b"own", arguments=list(map(create_content, range(9))))
    driver.answer_lookups()
    assert sum(len(dispatcher.grant_extra_lease("other", offer)) for _ in range(8)) == expected_count
