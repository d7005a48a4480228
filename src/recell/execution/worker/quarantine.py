"""Decides, from the faults that the queues have confirmed, when a worker gets no tasks. It does no I/O."""

from recell.execution.protocol import Fault

# Faults and finished tasks both lose half their weight in this many seconds.
HALF_LIFE = 30.0
MIN_FAULT_WEIGHT = 2.5  # That of three recent faults.
# Below this share of a worker's tasks, faults may be a task's own, occurring at random.
MIN_FAULT_FRACTION = 0.1
FIRST_DURATION = 30.0
MAX_DURATION = 1800.0
# The probation after a quarantine lasts this many times as long. One fault in it doubles the quarantine.
PROBATION_FACTOR = 4


class Quarantine:
    """`now` is a monotonic time in seconds. `count` is the number of quarantines so far."""

    def __init__(self) -> None:
        self.count = 0
        self._reason = ""
        self._duration = 0.0
        self._end_time = self._decay_time = float("-inf")
        self._fault_weight = self._task_weight = 0.0
        # The end time and duration that a withdrawal restores, if one fault began the present quarantine.
        self._previous_period: tuple[float, float] | None = None

    def is_active(self, now: float) -> bool:
        return now < self._end_time

    def describe(self, now: float) -> str:
        """Return the reason for the present quarantine or probation, or "" if there is neither."""
        if self.is_active(now):
            return f"{self._reason}; no tasks for {self._duration:.0f} s"
        return f"on probation: {self._reason}" if self._is_on_probation(now) else ""

    def record_tasks(self, task_count: int, now: float) -> None:
        decay = 0.5 ** ((now - self._decay_time) / HALF_LIFE)
        self._decay_time = now
        self._fault_weight *= decay
        self._task_weight = self._task_weight * decay + task_count

    def record_fault(self, fault: Fault, now: float) -> None:
        if fault.is_withdrawal:
            self._end_time, self._duration = self._previous_period or (self._end_time, self._duration)
            return
        if self.is_active(now):  # Its task began before the quarantine.
            return
        self.record_tasks(0, now)
        self._fault_weight += fault.task_count
        min_weight = max(MIN_FAULT_WEIGHT, MIN_FAULT_FRACTION * self._task_weight)
        previous_period = self._end_time, self._duration
        if self._is_on_probation(now):
            self._duration = min(2 * self._duration, MAX_DURATION)
        elif fault.is_conclusive or self._fault_weight >= min_weight:
            self._duration = FIRST_DURATION
        else:
            return
        self.count += 1
        self._previous_period = previous_period if fault.is_conclusive else None
        self._reason, self._end_time, self._fault_weight = fault.reason, now + self._duration, 0.0

    def _is_on_probation(self, now: float) -> bool:
        return now < self._end_time + PROBATION_FACTOR * self._duration
