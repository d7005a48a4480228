"""Scripted event orders for repeated failures and second attempts in the queue's state machine."""

import asyncio
from types import SimpleNamespace

import pytest

from recell.execution import protocol
from recell.execution.files.messages import PathComparison
from recell.execution.messages import Failure
from recell.execution.queue.health import RETRY_EXCLUSION_DURATION, STRICT_EXCLUSION_DURATION
from recell.execution.worker_queries import WorkerQueries
from recell.formats.errors import ClusterUnavailableError
from tests.execution.test_task_queue import ENTRY, QueueDriver, create_key

TASK_ID = create_key(0)
SYSTEM_FAILURE = protocol.TaskFailure(TASK_ID, Failure("I/O error", system_error="OSError 5"))


class HealthDriver(QueueDriver):
    """Worker "a1" is on host "a". It starts with the claim of the one task."""

    def __init__(self, *workers):
        super().__init__()
        self.faults = []
        for worker in workers:
            self.queue.add_worker(worker, protocol.WorkerInfo(worker, 1, {}, host=worker[0]))
        self.batch_id = self.submit_calls("alice", [0])
        assert self.list_takers(workers[0]) == [workers[0]]

    def read_outbox(self):
        self.faults += self.queue._outbox.faults
        super().read_outbox()

    def list_takers(self, *workers):
        """Let `workers` pull in turn, and return those that get a lease."""
        self.answer_lookups()
        request = protocol.PullRequest(1)
        return [worker for worker in workers if self.queue.dispatcher.grant_leases(worker, request).leases]

    def report_stall(self, *workers):
        for worker in workers:
            self.queue.record_stall(worker, protocol.Stall(TASK_ID, 1.0, "hung"))
        self.queue.advance_time(0.1)

    def end_race(self, worker, concedes=False):
        has_won = self.queue.end_race(worker, protocol.EndRaceRequest(TASK_ID, concedes))
        self.read_outbox()
        return has_won


@pytest.fixture
def race():
    driver = HealthDriver("a1", "b1", "c1")
    driver.report_stall("a1")
    assert driver.list_takers("a1", "b1", "c1") == ["b1"]
    return driver


def test_system_error_is_repeated_on_another_host_and_counts_once_the_task_has_succeeded():
    driver = HealthDriver("a1", "a2", "b1")
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    assert (driver.list_takers("a1", "a2", "b1"), driver.faults) == (["b1"], [])
    driver.complete_attempts("b1", protocol.TaskResult(TASK_ID, ENTRY))
    assert driver.faults == [("a1", protocol.Fault("f failed (I/O error), but not on b1"))]


def test_system_error_is_final_at_once_without_another_worker():
    driver = HealthDriver("a1")
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    assert [outcome.failure for outcome in driver.outcomes["alice"]] == [SYSTEM_FAILURE.failure]


def test_confirmation_waits_for_another_worker_with_a_notice_until_that_is_lost():
    driver = HealthDriver("a1", "b1")
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    driver.answer_lookups()
    driver.queue.advance_time(STRICT_EXCLUSION_DURATION - 1)
    assert driver.list_takers("a1") == []
    driver.queue.report_blockages()
    [update] = driver.queue.take_outbox().updates.values()
    assert update.notice.startswith("f failed on a1 (I/O error)")
    driver.queue.remove_worker("b1")
    driver.queue.advance_time(0.1)
    assert driver.list_takers("a1") == ["a1"]


def test_failure_is_final_on_its_own_worker_if_no_other_becomes_free():
    driver = HealthDriver("a1", "b1")
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    driver.answer_lookups()
    driver.queue.advance_time(STRICT_EXCLUSION_DURATION + 1)
    assert driver.list_takers("a1") == ["a1"]
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    assert len(driver.outcomes["alice"]) == 1


@pytest.mark.parametrize(("excluded_workers", "expected"), [((), ["a1"]), (("a1",), [])])
def test_task_returns_to_an_avoided_worker_unless_that_lacks_its_input(excluded_workers, expected):
    driver = HealthDriver("b1", "a1")
    driver.submit_calls("bob", [1], avoided_workers=("a1",), excluded_workers=excluded_workers)
    driver.answer_lookups()
    for _ in range(3 * int(STRICT_EXCLUSION_DURATION)):
        driver.queue.record_heartbeat("b1")
        driver.queue.advance_time(1)
    assert driver.list_takers("a1") == expected
    if excluded_workers:
        driver.queue.remove_worker("b1")
        driver.queue.advance_time(0.1)
        assert driver.list_takers("a1") == ["a1"]


def test_retry_avoids_its_worker_only_briefly():
    driver = HealthDriver("a1", "b1")
    driver.complete_attempts("a1", protocol.TaskFailure(TASK_ID, Failure("killed"), crashed=True))
    assert driver.list_takers("a1") == []
    driver.queue.advance_time(RETRY_EXCLUSION_DURATION + 0.1)
    assert driver.list_takers("a1") == ["a1"]


def test_third_crash_is_final_on_two_workers_although_a_third_is_connected():
    driver = HealthDriver("a1", "b1", "c1")
    for worker in ("a1", "b1", "a1"):
        driver.answer_lookups()
        driver.queue.advance_time(RETRY_EXCLUSION_DURATION + 0.1)
        driver.list_takers(worker)
        driver.complete_attempts(worker, protocol.TaskFailure(TASK_ID, Failure("killed"), crashed=True))
    assert len(driver.outcomes["alice"]) == 1


def test_no_fault_is_sent_while_a_third_of_the_workers_is_quarantined():
    driver = HealthDriver("a1", "b1", "c1")
    driver.queue.workers.update_condition("c1", protocol.WorkerCondition(is_quarantined=True))
    driver.complete_attempts("a1", SYSTEM_FAILURE)
    assert driver.list_takers("c1", "b1") == ["b1"]
    driver.complete_attempts("b1", protocol.TaskResult(TASK_ID, ENTRY))
    assert driver.faults == []


@pytest.mark.parametrize(("winner", "loser", "fault_count"), [("a1", "b1", 0), ("b1", "a1", 1)])
def test_first_attempt_to_end_the_race_gets_the_claim(race, winner, loser, fault_count):
    assert (race.end_race(winner), race.end_race(loser)) == (True, False)
    assert (race.revocations, len(race.faults)) == ({loser: [TASK_ID]}, fault_count)
    race.complete_attempts(winner, protocol.VolatileResult(TASK_ID, ENTRY, []))
    assert len(race.outcomes["alice"]) == 1


@pytest.mark.parametrize(("leaver", "survivor"), [("a1", "b1"), ("b1", "a1")])
@pytest.mark.parametrize("event", ["concede", "release", "loss"])
def test_attempt_that_leaves_a_race_does_not_disturb_the_other(race, event, leaver, survivor):
    if event == "concede":
        assert not race.end_race(leaver, concedes=True)
    elif event == "release":
        race.queue.release_claims(leaver, [TASK_ID])
    else:
        race.queue.remove_worker(leaver)
    assert (race.list_takers("c1"), race.end_race(survivor), race.revocations) == ([], True, {})


def test_cancellation_revokes_both_attempts(race):
    race.queue.cancel_batches("alice", [race.batch_id], interrupt=True)
    race.queue.advance_time(0.1)
    assert not race.end_race("b1")
    assert race.revocations == {"a1": [TASK_ID], "b1": [TASK_ID]}


def test_second_attempt_that_stalls_too_is_replaced_until_the_budget_is_spent():
    driver = HealthDriver("a1", "b1", "c1", "d1")
    for stalled, expected in [(["a1"], ["b1"]), (["a1", "b1"], ["c1"]), (["a1", "c1"], [])]:
        driver.report_stall(*stalled)
        assert driver.list_takers("b1", "c1", "d1") == expected
    assert driver.end_race("c1")
    assert driver.faults == []


@pytest.mark.parametrize(("other_suspects", "fault_count"), [({"a2", "a3"}, 1), ({"c1", "d1"}, 0)])
def test_stalls_on_many_machines_are_no_fault_of_a_worker(other_suspects, fault_count):
    workers = [f"{host}{index}" for host in "abcd" for index in (1, 2, 3)]
    driver = HealthDriver(*workers)
    [lane] = driver.queue.lanes
    lane.worker_ids.update(workers)
    lane.suspects |= other_suspects
    driver.report_stall("a1")
    assert driver.list_takers("b1") == ["b1"]
    assert driver.end_race("b1")
    assert len(driver.faults) == fault_count


@pytest.mark.parametrize(
    ("host_count", "other_stalled_count", "expected"),
    [(2, 0, [True]), (2, 1, []), (50, 1, [True]), (50, 2, [False]), (50, 4, [False]), (50, 5, [])],
)
def test_stall_counts_by_the_machines_that_have_announced_one(host_count, other_stalled_count, expected):
    workers = [f"{chr(ord('a') + index)}1" for index in range(host_count)]
    driver = HealthDriver(*workers)
    for worker in workers[::-1][:other_stalled_count]:
        driver.queue.workers.update_condition(worker, protocol.WorkerCondition(has_stalled=True))
    driver.report_stall("a1")
    assert driver.list_takers("b1") == ["b1"]
    assert driver.end_race("b1")
    assert [fault.is_conclusive for _, fault in driver.faults] == expected


def test_runs_wait_only_once_for_an_idle_worker_that_became_silent_after_writing():
    class SilentPeer:
        call_count = 0

        async def call(self, *arguments):
            self.call_count += 1
            raise ClusterUnavailableError("timed out")

    queue, peer = QueueDriver().queue, SilentPeer()
    queue.add_worker(peer, protocol.WorkerInfo("a1", 1, {}))
    queue.workers.update_condition(peer, protocol.WorkerCondition(frozenset(["/project"])))
    queries = WorkerQueries(queue, lambda: queue)
    assert [asyncio.run(queries._list_abandoned_writers("/project", None)) for _ in range(2)] == [[], []]
    assert (peer.call_count, queue.take_outbox().expired_workers) == (1, [peer])


def test_tasks_share_a_comparison_of_absent_paths_only_if_it_began_after_their_lease():
    class Peer:
        def __init__(self, present_paths):
            self.present_paths = present_paths

        async def call(self, method, paths, timeout):
            calls.append(self)
            await asyncio.sleep(0)
            return [path for path in paths if path in self.present_paths]

    async def compare_paths(lease_age):
        request = PathComparison("a1", "task", [["/logs/stop"]], lease_age)
        missing_paths, _ = await queries._compare_paths(
            request, SimpleNamespace(identity=SimpleNamespace(user="alice"))
        )
        return missing_paths

    async def run_comparisons():
        assert await asyncio.gather(*(compare_paths(1000) for _ in range(20))) == [[""]] * 20
        assert len(calls) == 3
        shared_paths.append("/logs/stop")
        assert await compare_paths(0) == ["/logs/stop"]
        assert await compare_paths(1000) == ["/logs/stop"]

    queue, calls, shared_paths = QueueDriver().queue, [], []
    for name, paths in (("a1", []), ("b1", shared_paths), ("c1", shared_paths)):
        queue.add_worker(Peer(paths), protocol.WorkerInfo(name, 1, {}, host=name[0]))
    queries = WorkerQueries(queue, lambda: queue)
    asyncio.run(run_comparisons())


@pytest.mark.parametrize(("later_stalled_count", "expected"), [(5, [False]), (6, [False, True])])
def test_first_stall_of_an_overload_is_withdrawn_once_others_follow(later_stalled_count, expected):
    workers = [f"{chr(ord('a') + index)}1" for index in range(50)]
    driver = HealthDriver(*workers)
    driver.report_stall("a1")
    assert driver.list_takers("b1") == ["b1"]
    assert driver.end_race("b1")
    for worker in workers[-later_stalled_count:]:
        driver.queue.workers.update_condition(worker, protocol.WorkerCondition(has_stalled=True))
    for _ in range(2):
        driver.queue.advance_time(0.1)
        driver.read_outbox()
    assert [fault.is_withdrawal for _, fault in driver.faults] == expected
