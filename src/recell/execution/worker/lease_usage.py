"""Completes the measurements of a lease's task processes, and attaches them to the attempts to report."""

import time
from collections.abc import Mapping, Sequence

from recell.execution.child.channel import TaskRecord
from recell.execution.messages import Usage
from recell.execution.protocol import TaskId
from recell.execution.worker.attempts import AttemptRecord


class LeaseUsage:
    def __init__(self, attempts: Mapping[TaskId, AttemptRecord]) -> None:
        self._attempts = attempts
        self._start_time = 0.0
        self._last_task_id = b""
        # Of the tasks that have finished since the last measurement.
        self._task_count = self._failed_count = 0
        self._duration = 0.0

    def start_batch(self) -> None:
        self.flush_tasks()
        self._start_time = time.perf_counter()

    def add_records(self, task_ids: Sequence[TaskId], records: Sequence[TaskRecord]) -> None:
        for self._last_task_id, record in zip(task_ids, records, strict=False):
            self._task_count += 1
            self._duration += record.duration
            if record.details and record.details.failure:
                self._failed_count += 1
            if record.usage:
                self._attach_usage(record.usage)

    def flush_tasks(self) -> None:
        """Count the short tasks that ended a shortened batch. Their durations stand for their CPU time."""
        if self._task_count:
            duration = self._duration
            self._attach_usage(
                Usage(self._start_time + duration, duration, duration / self._task_count, duration)
            )

    def add_death(self, task_id: TaskId, peak_memory: int) -> None:
        """Count the task whose process has died. Its CPU time is unknown."""
        self.flush_tasks()
        now = time.perf_counter()
        self._last_task_id, self._task_count, self._failed_count = task_id, 1, 1
        duration = now - (self._start_time or now)
        self._attach_usage(Usage(now, duration, duration, 0.0, peak_memory))

    def _attach_usage(self, usage: Usage) -> None:
        usage.task_count, usage.failed_count = self._task_count, self._failed_count
        self._start_time, self._task_count, self._failed_count, self._duration = usage.end_time, 0, 0, 0.0
        if attempt := self._attempts.get(self._last_task_id):
            attempt.usage = usage
