"""The queue's charges for slot-seconds, and the lanes to which it gives extra slots."""

import pytest

from recell.execution import protocol
from recell.execution.queue.short_work import MAX_SHORT_DURATION
from recell.execution.queue.usage import CLAIM_OVERHEAD, HALF_LIFE
from tests.execution.test_task_queue import ENTRY, QueueDriver, create_key

WORKERS = [f"worker-{index}" for index in range(8)]


class ShareDriver(QueueDriver):
    def __init__(self):
        super().__init__()
        self.extra_slot_requests = []
        for worker in WORKERS:
            self.queue.add_worker(worker, protocol.WorkerInfo(worker, 1, {}))

    def submit_map(self, user, numbers, task_cost=None, **options):
        group_id = options.pop("group_id", user.encode())
        self.queue.dispatcher.costs.record_cost(group_id, task_cost or 0.0, 1)
        self.submit_calls(user, numbers, group_id=group_id, **options)
        self.answer_lookups()

    def read_outbox(self):
        self.extra_slot_requests += self.queue._outbox.extra_slot_requests
        super().read_outbox()

    def advance_time(self, duration):
        for _ in range(round(duration * 10)):
            for worker in WORKERS:
                self.queue.record_heartbeat(worker)
            self.queue.advance_time(0.1)
        self.read_outbox()

    def offer_extra_slot(self, worker="worker-0", **options):
        leases = self.queue.dispatcher.grant_extra_lease(worker, protocol.ExtraSlotOffer(**options))
        assert all(lease.is_extra for lease in leases)
        return [task_id for lease in leases for task_id in lease.task_ids]

    def finish_tasks(self, worker, task_ids):
        self.complete_attempts(worker, *(protocol.TaskResult(task_id, ENTRY) for task_id in task_ids))

    def get_usage(self, user):
        return self.queue.lanes.usage.get_slot_seconds(user)


@pytest.fixture
def driver():
    return ShareDriver()


@pytest.fixture
def busy_driver(driver):
    driver.submit_map("alice", range(1000, 2000))
    for worker in WORKERS:
        driver.pull_tasks(worker)
    driver.advance_time(1)
    assert driver.extra_slot_requests == []
    return driver


def test_running_task_is_charged_before_it_ends_and_its_charge_decays(driver):
    driver.submit_map("alice", [0])
    task_ids = driver.pull_tasks("worker-0")
    driver.advance_time(2)
    assert (usage := driver.get_usage("alice")) == pytest.approx(2 - CLAIM_OVERHEAD, rel=0.1)
    driver.finish_tasks("worker-0", task_ids)
    driver.advance_time(HALF_LIFE)
    assert driver.get_usage("alice") == pytest.approx(usage / 2)


def test_lease_that_ends_early_is_refunded(driver):
    driver.submit_map("alice", [0], task_cost=4)
    task_ids = driver.pull_tasks("worker-0")
    assert driver.get_usage("alice") == 4
    driver.finish_tasks("worker-0", task_ids)
    driver.advance_time(0.1)
    assert driver.get_usage("alice") < 0.3


def test_claim_that_moved_here_is_charged(driver):
    batch_id = driver.submit_calls("alice", [0])
    driver.queue.reclaim_tasks("worker-0", {create_key(0): batch_id << 32})
    driver.advance_time(2)
    assert driver.get_usage("alice") > 1


def test_newcomer_takes_only_an_equal_share_of_the_slots_for_tasks_of_unknown_cost(driver):
    driver.submit_map("bob", range(1000), task_cost=0.1)
    for _ in range(200):
        driver.finish_tasks("worker-0", driver.pull_tasks("worker-0", max_duration=0.1))
    driver.submit_map("alice", range(1000, 2000))
    numbers = [int.from_bytes(driver.pull_tasks(worker)[0]) for worker in WORKERS]
    assert sum(number >= 1000 for number in numbers) == 4


def test_edit_behind_long_tasks_requests_and_gets_extra_slots(busy_driver):
    busy_driver.submit_map("bob", [0, 1])
    assert len(set(busy_driver.extra_slot_requests)) == 4
    assert busy_driver.offer_extra_slot(excluded_users=frozenset(["bob"])) == []
    assert [busy_driver.offer_extra_slot() for _ in range(3)] == [[create_key(0)], [create_key(1)], []]


def test_refused_requests_are_repeated_at_other_workers(busy_driver):
    busy_driver.submit_map("bob", [0])
    busy_driver.advance_time(3)
    assert set(busy_driver.extra_slot_requests) == set(WORKERS)


@pytest.mark.parametrize(("task_count", "task_cost"), [(1, 3.0), (200, 0.1), (500, None)])
def test_long_task_or_backlog_gets_no_extra_slot(busy_driver, task_count, task_cost):
    busy_driver.submit_map("bob", range(task_count), task_cost)
    busy_driver.advance_time(1)
    assert (busy_driver.extra_slot_requests, busy_driver.offer_extra_slot()) == ([], [])


def test_first_seen_function_gets_no_further_extra_slot_once_it_turns_out_long(busy_driver):
    busy_driver.submit_map("bob", range(5))
    assert busy_driver.offer_extra_slot()
    busy_driver.advance_time(MAX_SHORT_DURATION + 0.2)
    assert busy_driver.offer_extra_slot("worker-1") == []


def test_lease_that_waits_for_its_commit_neither_costs_nor_makes_its_lane_long(busy_driver):
    busy_driver.submit_map("bob", [0, 1])
    busy_driver.queue.record_report("worker-0", busy_driver.offer_extra_slot())
    busy_driver.advance_time(MAX_SHORT_DURATION + 1)
    assert busy_driver.get_usage("bob") < 0.1
    assert busy_driver.offer_extra_slot() == [create_key(1)]


def test_heavy_user_gets_no_extra_slot_for_a_small_map(busy_driver):
    busy_driver.advance_time(15)
    busy_driver.submit_map("alice", [0], task_cost=0.1, group_id=b"small")
    assert busy_driver.offer_extra_slot() == []


def test_evicted_group_waits_for_a_regular_slot(busy_driver):
    busy_driver.submit_map("bob", [0, 1])
    task_ids = busy_driver.offer_extra_slot()
    busy_driver.queue.dispatcher.short_work.require_regular_slots(b"bob")
    busy_driver.queue.release_claims("worker-0", task_ids)
    busy_driver.answer_lookups()
    assert busy_driver.offer_extra_slot("worker-1") == []
    assert busy_driver.pull_tasks("worker-1") == [create_key(1)]


def test_nested_tasks_get_extra_slots_as_the_user_of_their_parent(busy_driver):
    busy_driver.submit_map("workers", [0], depth=1, charged_user="bob")
    assert busy_driver.offer_extra_slot(excluded_users=frozenset(["bob"])) == []
    assert busy_driver.offer_extra_slot(min_depths={"bob": 1}) == [create_key(0)]


def test_parent_does_not_become_long_by_waiting_for_nested_tasks(busy_driver):
    busy_driver.submit_map("bob", [0, 1])
    [task_id] = busy_driver.offer_extra_slot()
    busy_driver.queue.record_blocked("worker-0", protocol.BlockedTask(task_id, True))
    busy_driver.queue.dispatcher.costs.record_cost(b"bob", 2 * MAX_SHORT_DURATION, 1)
    assert busy_driver.offer_extra_slot("worker-1") == [create_key(1)]


def test_nested_tasks_count_against_the_user_of_their_parent(driver):
    driver.submit_map("workers", range(1000, 2000), task_cost=5, depth=1, charged_user="alice")
    driver.submit_map("bob", range(1000), task_cost=5)
    numbers = [int.from_bytes(driver.pull_tasks(worker)[0]) for worker in WORKERS]
    assert sum(number >= 1000 for number in numbers) == 4
    assert driver.get_usage("alice") == 20


def test_depth_bound_applies_only_to_the_users_of_blocked_parents(driver):
    driver.submit_map("alice", [1000])
    driver.submit_map("bob", [0])
    options = {"min_depth": 1, "bounded_users": frozenset(["alice"])}
    assert [driver.pull_tasks("worker-0", **options) for _ in range(2)] == [[create_key(0)], []]


def test_parent_is_not_charged_while_it_waits_for_nested_tasks(driver):
    driver.submit_map("alice", [0], task_cost=4)
    [task_id] = driver.pull_tasks("worker-0")
    driver.queue.record_blocked("worker-0", protocol.BlockedTask(task_id, True))
    driver.advance_time(5)
    assert driver.get_usage("alice") == 0
    driver.queue.record_blocked("worker-0", protocol.BlockedTask(task_id, False))
    driver.advance_time(2)
    assert 1 < driver.get_usage("alice") < 2


def test_worker_that_pulls_only_nested_tasks_still_gives_an_edit_an_extra_slot(busy_driver):
    for worker in WORKERS:
        assert busy_driver.pull_tasks(worker, min_depth=1) == []
    busy_driver.submit_map("bob", [0])
    assert busy_driver.offer_extra_slot(busy_driver.extra_slot_requests[0]) == [create_key(0)]
