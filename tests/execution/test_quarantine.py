"""When a worker's faults quarantine it, and for how long."""

from recell.execution.protocol import Fault
from recell.execution.worker.quarantine import FIRST_DURATION, MAX_DURATION, PROBATION_FACTOR, Quarantine

FAULT = Fault("f failed")


def test_third_recent_fault_starts_a_quarantine_with_its_reason():
    quarantine = Quarantine()
    for now, is_expected in [(0, False), (200, False), (201, False), (202, True)]:
        quarantine.record_fault(FAULT, now)
        assert quarantine.is_active(now) == is_expected
    assert quarantine.describe(202) == "f failed; no tasks for 30 s"


def test_rare_faults_among_many_tasks_start_no_quarantine():
    quarantine = Quarantine()
    for now in range(300):
        quarantine.record_tasks(50, now)
        quarantine.record_fault(FAULT, now)
    assert quarantine.count == 0


def test_one_fault_in_probation_doubles_the_quarantine_up_to_a_limit():
    quarantine, now = Quarantine(), 0.0
    quarantine.record_fault(Fault("f hung", is_conclusive=True), now)
    for count in range(8):
        quarantine.record_fault(FAULT, now + 1)  # That of a task from before the quarantine.
        now += min(FIRST_DURATION * 2**count, MAX_DURATION)
        assert (quarantine.is_active(now - 1), quarantine.is_active(now)) == (True, False)
        assert quarantine.describe(now).startswith("on probation")
        quarantine.record_fault(FAULT, now)
    now += (1 + PROBATION_FACTOR) * MAX_DURATION
    quarantine.record_fault(FAULT, now)
    assert (quarantine.is_active(now), quarantine.describe(now)) == (False, "")


def test_withdrawal_ends_only_a_quarantine_that_one_stall_began():
    for faults, is_expected in [([Fault("f hung", is_conclusive=True)], False), ([FAULT] * 3, True)]:
        quarantine = Quarantine()
        for fault in [*faults, Fault("", task_count=0, is_withdrawal=True)]:
            quarantine.record_fault(fault, 0)
        assert (quarantine.is_active(1), bool(quarantine.describe(1))) == (is_expected, is_expected)
