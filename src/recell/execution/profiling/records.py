"""A cell's profile. Its size does not depend on the number of tasks, and those of several queues merge."""

import bisect
import math

import msgspec

from recell.execution.messages import MIN_MEASURED_DURATION, Usage
from recell.execution.profiling.calls import CallDescription

SLOWEST_TASK_COUNT = 20
MAX_BIN_COUNT = 128
MIN_BIN_DURATION = 2.0**-10
# A quantile of the durations is off by at most 5%.
BUCKETS_PER_DOUBLING = 8
_MIN_DURATION = 1e-6


class MeasuredTask(msgspec.Struct, array_like=True):
    """One attempt. Times are Unix seconds. `cpu_time` and `peak_memory` are those of its Usage."""

    call: CallDescription
    worker: str
    end_time: float
    duration: float
    cpu_time: float
    peak_memory: int
    has_failed: bool


class FunctionProfile(msgspec.Struct, array_like=True):
    """Sums over attempts. `core_time` multiplies each duration by the cores that the attempt occupied."""

    task_count: int = 0
    failed_count: int = 0
    duration: float = 0.0
    core_time: float = 0.0
    cpu_time: float = 0.0
    peak_memory: int = 0
    max_duration: float = 0.0
    histogram: dict[int, int] = {}

    def add_usage(self, usage: Usage, core_count: int) -> None:
        self.task_count += usage.task_count
        self.failed_count += usage.failed_count
        self.duration += usage.duration
        self.core_time += usage.duration * core_count
        self.cpu_time += usage.cpu_time
        self.peak_memory = max(self.peak_memory, usage.peak_memory)
        self._add_durations(usage.last_duration, 1)
        if other_count := usage.task_count - 1:
            self._add_durations((usage.duration - usage.last_duration) / other_count, other_count)

    def merge_profile(self, other: "FunctionProfile") -> None:
        self.task_count += other.task_count
        self.failed_count += other.failed_count
        self.duration += other.duration
        self.core_time += other.core_time
        self.cpu_time += other.cpu_time
        self.peak_memory = max(self.peak_memory, other.peak_memory)
        self.max_duration = max(self.max_duration, other.max_duration)
        for bucket, count in other.histogram.items():
            self.histogram[bucket] = self.histogram.get(bucket, 0) + count

    def compute_quantile(self, fraction: float) -> float:
        remaining_count = fraction * self.task_count
        for bucket, count in sorted(self.histogram.items()):
            if (remaining_count := remaining_count - count) <= 0:
                return min(math.exp2(bucket / BUCKETS_PER_DOUBLING), self.max_duration)
        return self.max_duration

    def _add_durations(self, duration: float, count: int) -> None:
        bucket = round(math.log2(max(duration, _MIN_DURATION)) * BUCKETS_PER_DOUBLING)
        self.histogram[bucket] = self.histogram.get(bucket, 0) + count
        self.max_duration = max(self.max_duration, duration)


class WorkerProfile(msgspec.Struct, array_like=True):
    """A worker of `core_count` cores ran tasks of the cell from `start_time` to the end of `last_task`."""

    core_count: int
    start_time: float
    task_count: int
    last_task: MeasuredTask

    def merge_profile(self, other: "WorkerProfile") -> None:
        self.start_time = min(self.start_time, other.start_time)
        self.task_count += other.task_count
        if other.last_task.end_time > self.last_task.end_time:
            self.last_task = other.last_task


class Timeline(msgspec.Struct, array_like=True):
    """`bins[index]` has the core time and the CPU time from Unix time `index * bin_duration` to the next.

    `bin_duration` is a power of two, so the bins of any two timelines nest.
    """

    start_time: float
    end_time: float
    bin_duration: float = MIN_BIN_DURATION
    bins: dict[int, list[float]] = {}

    def add_interval(self, start_time: float, end_time: float, core_time: float, cpu_time: float) -> None:
        self._extend_range(start_time, end_time)
        first, last = start_time / self.bin_duration, end_time / self.bin_duration
        for index in range(int(first), int(last) + 1):
            share = (min(last, index + 1) - max(first, index)) / (last - first) if last > first else 1.0
            self._add_to_bin(index, share * core_time, share * cpu_time)

    def merge_timeline(self, other: "Timeline") -> None:
        self._extend_range(other.start_time, other.end_time, other.bin_duration)
        self._add_bins(other.bins, other.bin_duration)

    def sum_until(self, time: float) -> tuple[float, float]:
        """Return the core time and the CPU time before `time`. The bin that contains it is prorated."""
        core_time = cpu_time = 0.0
        for index, totals in self.bins.items():
            start_time = max(index * self.bin_duration, self.start_time)
            end_time = min((index + 1) * self.bin_duration, self.end_time)
            if start_time < time:
                share = 1.0 if end_time <= time else (time - start_time) / (end_time - start_time)
                core_time, cpu_time = core_time + share * totals[0], cpu_time + share * totals[1]
        return core_time, cpu_time

    def _extend_range(self, start_time: float, end_time: float, min_bin_duration: float = 0.0) -> None:
        self.start_time, self.end_time = min(self.start_time, start_time), max(self.end_time, end_time)
        duration = max((self.end_time - self.start_time) / MAX_BIN_COUNT, min_bin_duration)
        if duration > self.bin_duration:
            bins, bin_duration = self.bins, self.bin_duration
            self.bins, self.bin_duration = {}, math.exp2(math.ceil(math.log2(duration)))
            self._add_bins(bins, bin_duration)

    def _add_bins(self, bins: dict[int, list[float]], bin_duration: float) -> None:
        for index, (core_time, cpu_time) in bins.items():
            self._add_to_bin(index // round(self.bin_duration / bin_duration), core_time, cpu_time)

    def _add_to_bin(self, index: int, core_time: float, cpu_time: float) -> None:
        totals = self.bins.setdefault(index, [0.0, 0.0])
        totals[0] += core_time
        totals[1] += cpu_time


class CellProfile(msgspec.Struct, array_like=True):
    """The attempts of the cell `index`. `timeline` starts at its first submission."""

    index: int
    timeline: Timeline
    functions: dict[str, FunctionProfile] = {}
    workers: dict[str, WorkerProfile] = {}
    slowest_tasks: list[MeasuredTask] = []

    def add_usage(self, usage: Usage, task: MeasuredTask, core_count: int, worker_core_count: int) -> None:
        """`task` is the last of those that `usage` covers. Each occupied `core_count` cores."""
        if (function := self.functions.get(task.call.function)) is None:
            function = self.functions[task.call.function] = FunctionProfile()
        function.add_usage(usage, core_count)
        start_time = task.end_time - usage.duration
        self.timeline.add_interval(start_time, task.end_time, usage.duration * core_count, usage.cpu_time)
        self._add_worker(task.worker, WorkerProfile(worker_core_count, start_time, usage.task_count, task))
        if task.duration >= MIN_MEASURED_DURATION:  # Shorter ones are only a sample.
            self._add_slow_task(task)

    def merge_profile(self, other: "CellProfile") -> None:
        self.timeline.merge_timeline(other.timeline)
        for name, function in other.functions.items():
            self.functions.setdefault(name, FunctionProfile()).merge_profile(function)
        for node_id, worker in other.workers.items():
            self._add_worker(node_id, worker)
        for task in other.slowest_tasks:
            self._add_slow_task(task)

    def _add_worker(self, node_id: str, worker: WorkerProfile) -> None:
        if (known := self.workers.setdefault(node_id, worker)) is not worker:
            known.merge_profile(worker)

    def _add_slow_task(self, task: MeasuredTask) -> None:
        if len(self.slowest_tasks) < SLOWEST_TASK_COUNT or task.duration > self.slowest_tasks[-1].duration:
            bisect.insort(self.slowest_tasks, task, key=get_negated_duration)
            del self.slowest_tasks[SLOWEST_TASK_COUNT:]


def get_negated_duration(task: MeasuredTask) -> float:
    return -task.duration
