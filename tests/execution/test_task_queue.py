"""Scripted and random event orders for the queue's state machine."""

import random
from collections import defaultdict

import pytest

from recell.execution import protocol
from recell.execution.messages import Ancestor, Call, Failed, Failure, Saved, Volatile
from recell.execution.queue.records import TaskState
from recell.execution.queue.task_queue import MAX_LOST_WORKER_COUNT, TaskQueue
from recell.execution.queue.workers import MAX_PENDING_WAKE_COUNT
from recell.formats.entry import DIGEST_ONLY, KEY_SIZE, Entry
from recell.formats.volatility import VolatileReason

ENTRY = Entry(b"", b"\0result")


def create_key(number):
    return number.to_bytes(KEY_SIZE)


class QueueDriver:
    """Acts as the index, and collects the outcomes of each client."""

    def __init__(self, is_home=lambda node_id: False, **options):
        self.queue = TaskQueue(random.Random(0), is_home, **options)
        self.index = {}
        self.lookups = []
        self.outcomes = defaultdict(list)
        self.revocations = {}
        self.wakes = []
        self.preemptions = []
        self.batch_count = 0

    def submit_calls(
        self,
        user,
        numbers,
        *,
        group_id=b"group",
        environment=None,
        rejected=(),
        gc_epoch=1,
        depth=0,
        arguments=(),
        affinities=None,
        timeout=None,
        parent_attempt_id=b"",
        charged_user="",
        is_proxied=False,
        **call_fields,
    ):
        group = protocol.EncodedGroup(group_id, "f", environment or {}, 0, True, b"data", timeout=timeout)
        self.batch_count += 1
        first_id = self.batch_count << 32
        calls = [
            Call(
                create_key(number),
                arguments[number : number + 1],
                rejected,
                call_id,
                (affinities or {}).get(number),
                [Ancestor(0, parent_attempt_id, charged_user)] if parent_attempt_id or charged_user else (),
                **call_fields,
            )
            for call_id, number in enumerate(numbers, first_id)
        ]
        self.queue.add_client(user)
        batch = protocol.CallBatch(self.batch_count, group_id, first_id, calls, is_proxied)
        self.queue.submit_batch(user, user, group, batch, gc_epoch, depth)
        return batch.id

    def pull_tasks(self, worker, size=None, environment=None, **options):
        self.answer_lookups()
        self.queue.add_worker(worker, protocol.WorkerInfo(worker, 1, environment or {}))
        if size:
            self.queue.dispatcher.costs.discard_cost(b"group")
            self.queue.dispatcher.costs.record_cost(b"group", protocol.LEASE_DURATION / size, 1)
        grant = self.queue.dispatcher.grant_leases(worker, protocol.PullRequest(1, **options))
        return [task_id for lease in grant.leases for task_id in lease.task_ids]

    def complete_attempts(self, worker, *attempts):
        completion = protocol.create_completion(b"group", 1, list(attempts))
        keys = [protocol.get_task_key(result.task_id) for result in completion.results]
        self.queue.complete_tasks(worker, completion, [self.index.setdefault(key, [ENTRY]) for key in keys])
        self.read_outbox()

    def read_outbox(self):
        outbox = self.queue.take_outbox()
        self.lookups.append(outbox.lookup)
        self.revocations |= outbox.revocations
        self.wakes += outbox.wakes
        self.preemptions += outbox.preemptions
        for batch, update in outbox.updates.items():
            for name in update.outcomes.__struct_fields__:
                self.outcomes[batch.client] += getattr(update.outcomes, name)
        self.check_invariants()

    def answer_lookups(self):
        self.read_outbox()
        lookups, self.lookups = self.lookups, []
        for lookup in lookups:
            self.queue.finish_lookup(
                lookup, [self.index.get(task_id[:KEY_SIZE], []) for task_id in lookup.task_ids]
            )
        self.read_outbox()

    def check_invariants(self):
        table = self.queue.table
        task_sets = set(table.sets.values())
        assert table.sets == {task_id: tasks for tasks in task_sets for task_id in tasks.ids}
        assert len(table.sets) == sum(len(tasks.ids) for tasks in task_sets)
        assert table.call_count == sum(len(tasks.ids) * len(tasks.waiters) for tasks in task_sets)
        assert {tasks: worker for worker in self.queue.workers for tasks in worker.claims} == {
            tasks: tasks.claimant for tasks in task_sets if tasks.state is TaskState.CLAIMED
        }
        for tasks in task_sets:
            assert tasks.waiters or tasks.state is TaskState.CLAIMED
            assert (tasks.state is TaskState.CHECKING) == (tasks.lookup in self.lookups)
            assert tasks.owner is None or tasks.owner in tasks.waiters
            assert all(
                waiter.tasks is tasks and waiter.calls.keys() == tasks.ids.keys() for waiter in tasks.waiters
            )
        for lane in self.queue.lanes:
            waiters = [waiter for batch in lane.batches for waiter in batch.waiters]
            assert all(waiter.tasks in task_sets for waiter in waiters)
            backlogs = lane.backlogs | lane.repeats
            queued = {waiter: key for key, item in backlogs.items() for waiter in item.waiters}
            assert queued == {
                waiter: waiter.tasks.exclusion or waiter.tasks.holder
                for waiter in waiters
                if waiter.tasks.state is TaskState.QUEUED
            }
            assert lane.queued_count == sum(len(waiter.calls) for waiter in queued)
            assert lane.held_size == sum(len(waiter.calls) * waiter.tasks.held_size for waiter in queued)
            for backlog in backlogs.values():
                assert backlog.count == sum(len(waiter.calls) for waiter in backlog.waiters) > 0
                assert backlog.holder or (backlog in lane.open_backlogs) != (backlog in lane.repeats.values())
            assert set(lane.open_backlogs) <= set(lane.backlogs.values())
            assert lane.open_count == sum(backlog.count for backlog in lane.open_backlogs)
            claimed_count = sum(len(waiter.calls) for waiter in waiters if waiter.tasks.claimant)
            assert sum(batch.running_count for batch in lane.batches) == claimed_count


@pytest.fixture
def driver():
    return QueueDriver()


def test_identical_calls_share_one_execution(driver):
    driver.submit_calls("alice", [1])
    [task_id] = driver.pull_tasks("first")
    driver.submit_calls("bob", [1])
    assert driver.pull_tasks("second") == []
    driver.complete_attempts("first", protocol.TaskResult(task_id, ENTRY))
    driver.submit_calls("carol", [1])
    assert driver.pull_tasks("second") == []
    reused = [Saved(0, [ENTRY])]
    assert driver.outcomes == {"alice": [Saved(0, [ENTRY], True)], "bob": reused, "carol": reused}


def test_rejected_and_digest_only_entries_do_not_answer_a_call(driver):
    driver.index = {create_key(1): [Entry(b"old", b"")], create_key(2): [Entry(b"", b"", flags=DIGEST_ONLY)]}
    driver.submit_calls("alice", [1, 2], rejected=[b"old"])
    assert len(driver.pull_tasks("worker", size=2)) == 2


def test_entry_is_looked_up_again_for_a_waiter_with_a_later_gc_epoch(driver):
    driver.index[create_key(1)] = [ENTRY]
    driver.submit_calls("bob", [1], gc_epoch=1)
    driver.read_outbox()
    driver.submit_calls("alice", [1], gc_epoch=2)
    driver.answer_lookups()
    assert not driver.outcomes
    assert [lookup.gc_epoch for lookup in driver.lookups] == [2]
    driver.answer_lookups()
    assert driver.outcomes == {"alice": [Saved(0, [ENTRY])], "bob": [Saved(0, [ENTRY])]}


def test_lookup_from_before_a_commit_does_not_queue_a_later_call(driver):
    driver.submit_calls("alice", [1])
    outdated_lookup = driver.queue.take_outbox().lookup
    driver.complete_attempts("worker", protocol.TaskResult(create_key(1), ENTRY))
    driver.submit_calls("bob", [1])
    driver.queue.finish_lookup(outdated_lookup, [[]])
    assert driver.pull_tasks("worker") == []
    assert driver.outcomes["bob"] == [Saved(0, [ENTRY])]


def test_task_whose_entry_is_discarded_before_delivery_runs_again(driver):
    driver.submit_calls("alice", [1, 2])
    task_ids = driver.pull_tasks("worker", size=2)
    results = [protocol.TaskResult(task_id, ENTRY) for task_id in task_ids]
    driver.queue.complete_tasks("worker", protocol.create_completion(b"group", 1, results), [[], [ENTRY]])
    assert driver.pull_tasks("worker") == task_ids[:1]
    assert driver.outcomes["alice"] == [Saved(1, [ENTRY], True)]


def test_failure_does_not_reach_a_call_with_another_view(driver):
    driver.submit_calls("alice", [1])
    [task_id] = driver.pull_tasks("worker")
    driver.submit_calls("bob", [1], group_id=b"other view")
    driver.complete_attempts("worker", protocol.TaskFailure(task_id, Failure("no such file")))
    assert driver.outcomes == {"alice": [Failed(0, Failure("no such file"))]}
    assert driver.pull_tasks("worker") == [task_id]


def test_failure_reaches_only_the_calls_that_preceded_its_attempt(driver):
    driver.submit_calls("alice", [1]), driver.submit_calls("bob", [1])
    [task_id] = driver.pull_tasks("worker")
    driver.submit_calls("carol", [1])
    driver.complete_attempts("worker", protocol.TaskFailure(task_id, Failure("malformed")))
    assert driver.outcomes == {user: [Failed(0, Failure("malformed"))] for user in ("alice", "bob")}
    assert driver.pull_tasks("worker") == [task_id]


def test_result_of_a_lost_worker_counts_as_merged(driver):
    driver.submit_calls("alice", [1])
    [task_id] = driver.pull_tasks("paused")
    driver.queue.remove_worker("paused")
    driver.pull_tasks("worker")
    driver.complete_attempts("paused", protocol.TaskResult(task_id, ENTRY))
    assert driver.outcomes["alice"] == [Saved(0, [ENTRY], executed=True, is_merged=True)]


@pytest.mark.parametrize("is_orphaned", [False, True])
@pytest.mark.parametrize(("first_timeout", "expected_count"), [(None, 1), (2, 1), (1, 0)])
def test_timeout_limits_the_wait_for_another_calls_attempt(
    driver, is_orphaned, first_timeout, expected_count
):
    driver.submit_calls("alice", [1], timeout=first_timeout)
    task_ids = driver.pull_tasks("first")
    if is_orphaned:
        driver.queue.remove_client("alice")
    driver.submit_calls("bob", [1], group_id=b"other", timeout=1)
    driver.queue.advance_time(0.9)
    assert driver.pull_tasks("second") == []
    driver.queue.advance_time(0.2)
    assert len(driver.pull_tasks("second")) == expected_count
    assert driver.revocations == ({"first": task_ids} if is_orphaned and expected_count else {})


@pytest.mark.parametrize("has_disconnected", [False, True])
def test_killed_parent_cancels_only_its_own_unshared_tasks(driver, has_disconnected):
    driver.submit_calls("parent", [1, 2], depth=1, parent_attempt_id=b"killed")
    driver.submit_calls("other", [2], depth=1, parent_attempt_id=b"running")
    driver.submit_calls("lost", [3], depth=1, parent_attempt_id=b"lost")
    while driver.pull_tasks("worker"):
        pass
    for client in ["lost", "parent"] if has_disconnected else ["lost"]:
        driver.queue.remove_client(client)
    driver.queue.cancel_nested_calls(b"killed")
    driver.read_outbox()
    assert driver.revocations == {"worker": [create_key(1)]}


def test_cancellation_after_a_failover_revokes_only_its_own_unshared_tasks(driver):
    driver.pull_tasks("worker")
    driver.queue.reclaim_tasks("worker", {create_key(1): 7, create_key(2): 8, create_key(3): 7})
    driver.submit_calls("bob", [3])
    driver.queue.cancel_calls(create_key(number) + (7).to_bytes(8) for number in (1, 2, 3))
    driver.read_outbox()
    assert driver.revocations == {"worker": [create_key(1)]}


def test_cancellation_revokes_a_claim_that_moves_after_it(driver):
    driver.pull_tasks("worker")
    driver.queue.cancel_calls(create_key(number) + (7).to_bytes(8) for number in (1, 2, 3))
    driver.submit_calls("bob", [3])
    driver.queue.reclaim_tasks("worker", {create_key(1): 7, create_key(2): 8, create_key(3): 7})
    driver.read_outbox()
    assert driver.revocations == {"worker": [create_key(1)]}


@pytest.mark.parametrize(("delay", "is_revoked"), [(None, True), (10, True), (100, False)])
def test_cancellation_of_a_parent_revokes_a_moved_claim(driver, delay, is_revoked):
    if delay:
        driver.queue.cancel_nested_calls(b"parent")
        driver.queue.advance_time(delay)
    driver.pull_tasks("worker")
    driver.submit_calls("bob", [3])
    attempt_ids = {create_key(1): b"parent", create_key(2): b"other", create_key(3): b"parent"}
    driver.queue.reclaim_tasks("worker", dict.fromkeys(attempt_ids, 7))
    driver.queue.restore_parent_attempts("worker", attempt_ids)
    if not delay:
        driver.queue.cancel_nested_calls(b"parent")
    driver.read_outbox()
    assert driver.revocations == ({"worker": [create_key(1)]} if is_revoked else {})


def test_reconnecting_worker_does_not_count_as_lost(driver):
    batch_id = driver.submit_calls("alice", [1])
    [task_id] = driver.pull_tasks("worker")
    for _ in range(MAX_LOST_WORKER_COUNT + 1):
        driver.queue.remove_worker("worker")
        driver.queue.add_worker("worker", protocol.WorkerInfo("worker", 1, {}))
        driver.queue.reclaim_tasks("worker", {task_id: batch_id << 32})
    driver.complete_attempts("worker", protocol.TaskResult(task_id, ENTRY))
    assert driver.outcomes["alice"] == [Saved(0, [ENTRY], executed=True)]


def test_each_call_of_a_volatile_task_executes(driver):
    driver.submit_calls("alice", [1, 1, 1])
    [task_id] = driver.pull_tasks("worker", size=9)
    driver.complete_attempts("worker", protocol.VolatileResult(task_id, ENTRY, [VolatileReason("appends")]))
    assert driver.outcomes["alice"] == [Volatile(0, ENTRY, [VolatileReason("appends")])]
    assert len(driver.pull_tasks("worker", size=9)) == 2


def test_cancellation_spares_a_task_that_another_user_awaits(driver):
    alice_batch, bob_batch = driver.submit_calls("alice", [1]), driver.submit_calls("bob", [1])
    task_ids = driver.pull_tasks("worker")
    driver.queue.cancel_batches("alice", [alice_batch], interrupt=True)
    driver.read_outbox()
    assert not driver.revocations
    driver.queue.cancel_batches("bob", [bob_batch], interrupt=True)
    driver.read_outbox()
    assert driver.revocations == {"worker": task_ids}


def test_outcome_of_one_call_does_not_answer_an_equal_call(driver):
    call_id = driver.submit_calls("alice", [1]) << 32
    [task_id] = driver.pull_tasks("worker")
    assert driver.queue.has_call(task_id + call_id.to_bytes(8))
    assert not driver.queue.has_call(task_id + (call_id - 1).to_bytes(8))
    for outcome_call_id, expected_count in [(call_id - 1, 0), (call_id, 1)]:
        outcome = protocol.VolatileResult(
            task_id, ENTRY, [VolatileReason("appends")], call_id=outcome_call_id
        )
        driver.complete_attempts("worker", outcome)
        assert len(driver.outcomes["alice"]) == expected_count


def test_task_of_a_disconnected_client_is_no_longer_awaited(driver):
    driver.submit_calls("alice", [1])
    task_ids = driver.pull_tasks("worker")
    assert driver.queue.select_awaited("worker", task_ids) == task_ids
    driver.queue.remove_client("alice")
    assert driver.queue.select_awaited("worker", task_ids) == []


@pytest.mark.parametrize(("user", "number"), [("alice", 5000), ("bob", 5000), ("bob", 999)])
def test_small_edit_overtakes_a_backlog(driver, user, number):
    driver.submit_calls("alice", range(1000))
    driver.pull_tasks("worker")
    driver.submit_calls(user, [number], group_id=b"edit")
    assert driver.pull_tasks("worker") == [create_key(number)]


def test_small_edit_precedes_backlogs_that_have_not_started(driver):
    for user_number in range(5):
        driver.submit_calls(f"user-{user_number}", range(100 * user_number, 100 * user_number + 100))
    driver.submit_calls("editor", [5000])
    assert driver.pull_tasks("worker") == [create_key(5000)]


def test_preferred_group_precedes_other_backlogs_but_not_a_small_edit(driver):
    driver.submit_calls("alice", range(100), group_id=b"preferred")
    driver.submit_calls("alice", range(100, 200))
    driver.submit_calls("bob", range(200, 300))
    driver.submit_calls("editor", [5000])
    leases = [driver.pull_tasks("worker", preferred_groups=[b"preferred"]) for _ in range(102)]
    assert leases == [[create_key(number)] for number in (5000, *range(100), 200)]


def test_nested_tasks_precede_further_parents(driver):
    driver.submit_calls("alice", range(10))
    driver.submit_calls("worker", [20, 21, 22], depth=1, charged_user="alice")
    assert [driver.pull_tasks("worker") for _ in range(3)] == [
        [create_key(number)] for number in (20, 21, 22)
    ]


def test_full_queue_refuses_only_users_with_a_large_share():
    driver = QueueDriver(max_call_count=100)
    driver.submit_calls("alice", range(100))
    with pytest.raises(protocol.QueueFullError):
        driver.submit_calls("alice", [100])
    driver.submit_calls("bob", [100])


def test_tasks_go_only_to_workers_with_their_environment(driver):
    driver.submit_calls("alice", [1], environment={"numpy": "2.4"})
    assert driver.pull_tasks("old", environment={"numpy": "2.3"}) == []
    [lane] = driver.queue.lanes
    assert "On old, numpy is 2.3, expected 2.4" in driver.queue.workers.explain_blockage(lane)[0]
    assert driver.pull_tasks("new", environment={"numpy": "2.4", "scipy": "1.0"})


def test_empty_version_requires_that_a_distribution_is_absent(driver):
    driver.submit_calls("alice", [1], environment={"bottleneck": ""})
    assert driver.pull_tasks("with", environment={"bottleneck": "1.4"}) == []
    assert driver.pull_tasks("without")


def test_unanswered_wake_goes_to_another_worker(driver):
    driver.pull_tasks("first"), driver.pull_tasks("second")
    driver.submit_calls("alice", [1])
    driver.answer_lookups()
    assert len(driver.wakes) == 1
    driver.queue.advance_time(0.1)
    driver.read_outbox()
    assert sorted(driver.wakes) == ["first", "second"]


@pytest.mark.parametrize("has_declined", [False, True])
def test_worker_that_never_answers_its_wake_is_removed(driver, has_declined):
    driver.pull_tasks("worker")
    driver.submit_calls("alice", [1])
    driver.answer_lookups()
    if has_declined:
        driver.queue.dispatcher.decline_wake("worker")
    driver.queue.advance_time(protocol.CLAIM_TIMEOUT + 1)
    assert bool(driver.queue.workers.get("worker")) == has_declined


def test_new_map_wakes_every_home_worker_and_few_others():
    driver = QueueDriver(is_home=lambda node_id: node_id.startswith("home"))
    home_workers = [f"home-{index}" for index in range(20)]
    other_workers = [f"other-{index}" for index in range(100)]
    for worker in home_workers + other_workers:
        driver.pull_tasks(worker)
    driver.submit_calls("alice", range(200))
    driver.answer_lookups()
    assert sorted(driver.wakes) == sorted(home_workers)
    for answered_count, worker in enumerate(driver.wakes):
        assert len(driver.wakes) <= max(len(home_workers), answered_count + MAX_PENDING_WAKE_COUNT)
        assert driver.pull_tasks(worker)
    assert sorted(driver.wakes) == sorted(home_workers + other_workers)


def test_large_map_of_unknown_cost_reaches_other_workers_at_the_next_tick():
    driver = QueueDriver(is_home="home".__eq__)
    driver.pull_tasks("home"), driver.pull_tasks("other")
    driver.submit_calls("alice", range(100))
    assert driver.pull_tasks("home")
    driver.read_outbox()
    assert driver.wakes == ["home"]
    driver.queue.advance_time(0.1)
    driver.read_outbox()
    assert driver.wakes == ["home", "other"]


def test_cost_from_one_worker_sizes_the_leases_and_wakes_of_all(driver):
    driver.queue.dispatcher.costs.record_cost(b"group", 20e-6, 1)
    for index in range(10):
        driver.pull_tasks(f"worker-{index}")
    driver.submit_calls("alice", range(1, 101))
    driver.answer_lookups()
    assert len(driver.wakes) == 1
    assert len(driver.pull_tasks("worker-0")) == 100


@pytest.mark.parametrize(("task_count", "expected_size"), [(100, 100), (3, 1)])
def test_only_a_large_map_is_leased_by_the_earlier_cost_of_its_function(driver, task_count, expected_size):
    function_id = bytes(protocol.FUNCTION_ID_SIZE)
    driver.queue.dispatcher.costs.record_cost(function_id + b"earlier", 20e-6, 1)
    driver.submit_calls("alice", range(task_count), group_id=function_id + b"later")
    assert len(driver.pull_tasks("worker")) == expected_size


def test_long_backlog_gets_longer_leases_until_another_user_waits(driver):
    driver.submit_calls("alice", range(1000))
    assert 200 < len(driver.pull_tasks("worker", size=10)) < 250
    driver.submit_calls("bob", range(1000, 2000))
    assert [len(driver.pull_tasks("worker")) for _ in range(3)] == [10, 10, 10]


def test_backlog_within_the_imbalance_of_the_queues_gets_no_long_lease(driver):
    driver.submit_calls("alice", range(10))
    driver.pull_tasks("worker", size=1)
    [lease] = driver.queue.dispatcher.grant_leases("worker", protocol.PullRequest(1, queue_count=32)).leases
    assert len(lease.calls) == 1


def test_new_map_preempts_two_workers_per_lease_only_behind_a_single_backlog(driver):
    driver.submit_calls("alice", range(1000))
    for index in range(10):
        driver.pull_tasks(f"worker-{index}", size=1)
    driver.submit_calls("alice", range(1000, 2000))
    driver.submit_calls("bob", range(5000, 5003), group_id=b"edit")
    driver.answer_lookups()
    assert len(set(driver.preemptions)) == len(driver.preemptions) == 6
    for user, start in (("carol", 6000), ("dave", 7000)):
        driver.submit_calls(user, range(start, start + 100), group_id=user.encode())
        driver.answer_lookups()
        assert len(driver.preemptions) == 6 + 10


def test_released_tasks_of_an_overrun_lease_are_leased_singly(driver):
    driver.submit_calls("alice", range(100))
    task_ids = driver.pull_tasks("first", size=1000)
    driver.queue.release_claims("first", task_ids[1:])
    assert len(driver.pull_tasks("second")) == 1


def test_task_that_keeps_killing_workers_fails_alone(driver):
    driver.submit_calls("alice", range(4))
    lost_count = 0
    while task_ids := driver.pull_tasks("worker", size=4):
        if create_key(2) in task_ids:
            driver.queue.advance_time(protocol.CLAIM_TIMEOUT + 1)
            lost_count += 1
        else:
            driver.complete_attempts("worker", *(protocol.TaskResult(task_id, ENTRY) for task_id in task_ids))
    assert lost_count == MAX_LOST_WORKER_COUNT
    types = {outcome.index: type(outcome) for outcome in driver.outcomes["alice"]}
    assert types == {0: Saved, 1: Saved, 2: Failed, 3: Saved}


@pytest.mark.parametrize("seed", range(50))
def test_random_events_give_each_call_one_outcome(driver, seed):
    generator = random.Random(seed)
    batch_ids, seen_task_ids = {}, [create_key(0)]
    for step in range(300):
        worker, task_id = f"worker-{generator.randrange(3)}", generator.choice(seen_task_ids[-6:])
        match generator.randrange(9):
            case 0:
                numbers = [step // 20 * 4 + generator.randrange(6) for _ in range(4)]
                group_id = generator.choice([b"group", b"other"])
                batch_ids[f"user-{step}"] = driver.submit_calls(f"user-{step}", numbers, group_id=group_id)
            case 1 if batch_ids and generator.random() < 0.3:
                user, batch_id = batch_ids.popitem()
                driver.queue.cancel_batches(user, [batch_id], interrupt=generator.random() < 0.5)
            case 2:
                driver.queue.remove_worker(worker)
            case 3:
                driver.queue.release_claims(worker, [task_id])
            case 4:
                driver.queue.reclaim_tasks(worker, {task_id: driver.batch_count << 32})
            case 5:
                seen_task_ids += driver.pull_tasks(worker, size=3)
            case _:
                attempts = [
                    protocol.TaskResult(task_id, ENTRY),
                    protocol.VolatileResult(task_id, ENTRY, []),
                    protocol.TaskFailure(task_id, Failure(""), crashed=generator.random() < 0.5),
                    protocol.MissingInput(task_id, []),
                ]
                driver.complete_attempts(worker, generator.choice(attempts))
        driver.read_outbox()
    driver.queue.advance_time(protocol.CLAIM_TIMEOUT + 1)
    while task_ids := driver.pull_tasks("last", size=1):
        driver.complete_attempts("last", protocol.TaskResult(task_ids[0], ENTRY))
    for user in batch_ids:
        assert sorted(outcome.index for outcome in driver.outcomes[user]) == [0, 1, 2, 3]
    assert not driver.queue.table.sets
    assert not list(driver.queue.lanes)
