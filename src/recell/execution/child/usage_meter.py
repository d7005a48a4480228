"""Measures the time and the memory that the tasks of this process use (journal/profiles.md)."""

import contextlib
import os
import resource
import sys
from time import perf_counter

from recell.execution.messages import MIN_MEASURED_DURATION, Usage

_MAX_RSS_UNIT = 1 if sys.platform == "darwin" else 1024
_RESET_PEAK_MEMORY = b"5"
_MEASURED_PROCESSES = (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)


class UsageMeter:
    """Create it before the tracer starts. Without /proc, a peak is that of the whole process so far."""

    def __init__(self) -> None:
        self._reset_descriptor = -1
        with contextlib.suppress(OSError):
            self._reset_descriptor = os.open("/proc/self/clear_refs", os.O_WRONLY)
        self._start_time = self._task_start_time = self._cpu_time = 0.0
        self._children_peak = 0

    def start_batch(self) -> None:
        self._cpu_time = _sum_cpu_time(*map(resource.getrusage, _MEASURED_PROCESSES))
        self._start_time = self._task_start_time = perf_counter()

    def finish_task(self, is_last: bool) -> Usage | None:
        """Return the usage of the tasks since the last one that was returned, if a measurement is due."""
        now = perf_counter()
        task_start_time, self._task_start_time = self._task_start_time, now
        if now - self._start_time < MIN_MEASURED_DURATION and not is_last:
            return None
        own, children = map(resource.getrusage, _MEASURED_PROCESSES)
        with contextlib.suppress(OSError):
            os.write(self._reset_descriptor, _RESET_PEAK_MEMORY)
        cpu_time = _sum_cpu_time(own, children)
        # The children's peak cannot be reset, so it belongs to these tasks only if it has risen.
        peak = max(own.ru_maxrss, children.ru_maxrss if children.ru_maxrss > self._children_peak else 0)
        duration, last_duration = now - self._start_time, now - task_start_time
        usage = Usage(now, duration, last_duration, cpu_time - self._cpu_time, peak * _MAX_RSS_UNIT)
        self._start_time, self._cpu_time, self._children_peak = now, cpu_time, children.ru_maxrss
        return usage


def _sum_cpu_time(own: resource.struct_rusage, children: resource.struct_rusage) -> float:
    return own.ru_utime + own.ru_stime + children.ru_utime + children.ru_stime
