"""Event orders for the worker's state machine. Strings stand for the connections to queues."""

import random

import pytest

from recell.execution.messages import Call
from recell.execution.protocol import Lease, Stall
from recell.execution.worker.attempts import (
    RESUBMISSION_TIMEOUT,
    AttemptState,
    AttemptTable,
    Reclaim,
    Release,
    ReportStall,
    Revoke,
)


def add_lease(table, queue, *task_ids, **options):
    lease = Lease(b"group", "f", b"", 0, list(task_ids), [Call(item, ()) for item in task_ids], **options)
    table.add_lease(lease, queue)
    return lease


@pytest.fixture
def table():
    table = AttemptTable()
    add_lease(table, "first", b"a", b"b")
    return table


def test_each_attempt_is_released_once_at_its_own_queue(table):
    add_lease(table, "second", b"c")
    assert table.release_attempts([b"a", b"c", b"x"]) == [Release("first", [b"a"]), Release("second", [b"c"])]
    assert table.release_attempts([b"a"]) == []
    assert list(table.records) == [b"b"]


def test_attempt_passes_through_its_states_and_ends_with_its_report(table):
    record = table.records[b"a"]
    assert not table.start_effect(b"a")
    table.grant_lock(b"a")
    assert (record.state, table.records[b"b"].state) == (AttemptState.EXCLUSIVE, AttemptState.LEASED)
    table.start_report([b"a"])
    table.grant_lock(b"a")
    assert record.state is AttemptState.REPORTING
    assert table.confirm_report([b"a"], "first") == []
    assert list(table.records) == [b"b"]


def test_task_that_is_leased_again_gets_no_second_attempt_and_is_released_after_its_report(table):
    table.start_report([b"a"])
    assert add_lease(table, "first", b"a", b"c").task_ids == [b"c"]
    assert table.confirm_report([b"a", b"c"], "first") == [Release("first", [b"a"])]


def test_moved_claim_is_released_at_the_old_queue_and_may_have_a_rival(table):
    record = table.records[b"a"]
    instructions = table.move_claims({b"a": "second", b"b": "first"}, now=7.0)
    assert instructions == [Release("first", [b"a"]), Reclaim("second", {b"a": record.call})]
    assert record.resubmission_deadline == 7.0 + RESUBMISSION_TIMEOUT
    assert (record.may_have_rival, table.records[b"b"].may_have_rival) == (True, False)
    assert table.confirm_report([b"a", b"b"], "first") == [Release("second", [b"a"])]


def test_proxied_claim_moves_only_after_its_proxy_has_failed(table):
    add_lease(table, "proxy", b"c", is_proxied=True)
    assert table.move_claims({b"c": "first"}, now=0.0) == []
    table.leave_proxy([b"c"])
    assert list(map(type, table.move_claims({b"c": "first"}, now=0.0))) == [Release, Reclaim]


def test_following_attempt_keeps_its_claim_although_its_process_is_revoked(table):
    record = table.records[b"a"]
    assert table.start_following(b"a") == [Revoke({b"a"})]
    table.start_report([b"a"])
    assert table.release_attempts([b"a"]) == []
    assert table.stop_following(b"a", record) == [Release("first", [b"a"])]
    add_lease(table, "first", b"a")
    assert table.stop_following(b"a", record) == []
    assert table.records[b"a"].state is AttemptState.LEASED


def test_stalled_or_second_attempt_must_win_its_race_before_an_effect_or_a_report(table):
    stall = Stall(b"a", 1.0, "was blocked")
    add_lease(table, "first", b"c", is_second_attempt=True)
    assert table.record_stall(stall) == [ReportStall("first", stall)]
    assert [table.start_effect(b"a"), table.start_effect(b"a")] == [True, False]
    assert table.start_report([b"a", b"b", b"c"]) == {b"c"}


def test_stall_is_not_reported_after_an_effect(table):
    table.start_effect(b"a")
    assert table.record_stall(Stall(b"a", 1.0, "was blocked")) == []


@pytest.mark.parametrize("seed", range(20))
def test_queue_of_each_attempt_holds_its_claim_until_the_attempt_ends(seed):
    generator, table, claims = random.Random(seed), AttemptTable(), set()
    for _ in range(300):
        task_id, queue = generator.choice([b"a", b"b"]), generator.choice(["first", "second"])
        record, instructions = table.records.get(task_id), []
        match generator.randrange(6):
            case 0:
                add_lease(table, record.queue if record else queue, task_id)
                claims.add((table.records[task_id].queue, task_id))
            case 1:
                instructions = table.release_attempts([task_id])
            case 2:
                instructions = table.move_claims({task_id: queue}, now=0.0)
            case 3:
                instructions = table.start_following(task_id)
            case 4 if record:
                instructions = table.stop_following(task_id, record)
            case 5:
                claims.discard((queue, task_id))
                instructions = table.confirm_report([task_id], queue)
        for instruction in instructions:
            if isinstance(instruction, Release):
                claims -= {(instruction.queue, item) for item in instruction.task_ids}
            elif isinstance(instruction, Reclaim):
                claims |= {(instruction.queue, item) for item in instruction.calls}
        assert claims == {(record.queue, item) for item, record in table.records.items()}
