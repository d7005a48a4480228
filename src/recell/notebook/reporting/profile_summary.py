"""What `recell profile`, `%recell profile` and the dashboard show of a run's profile.

Times are seconds since the run's first submission, or since that of their cell. Memory is in bytes.
"""

import math
import statistics

import msgspec

from recell.client.failures import format_argument
from recell.execution.profiling.calls import CallDescription
from recell.execution.profiling.client import RunProfile
from recell.execution.profiling.records import (
    SLOWEST_TASK_COUNT,
    CellProfile,
    FunctionProfile,
    MeasuredTask,
    get_negated_duration,
)


class FunctionSummary(msgspec.Struct):
    name: str
    task_count: int
    failed_count: int
    duration_s: float
    core_s: float
    cpu_s: float
    peak_memory: int
    median_s: float
    p99_s: float
    max_s: float


class TaskSummary(msgspec.Struct):
    call: str
    cell: int
    worker: str
    start_s: float
    duration_s: float
    cpu_s: float
    peak_memory: int
    has_failed: bool


class WorkerSummary(msgspec.Struct):
    node_id: str
    task_count: int
    start_s: float
    end_s: float


class TimelineBin(msgspec.Struct):
    """The mean number of cores that tasks occupied, and that computed."""

    start_s: float
    end_s: float
    occupied_cores: float
    computing_cores: float


class CellSummary(msgspec.Struct):
    """Half of the workers had finished at `p50_s`, 90% at `p90_s`, and all at `end_s`.

    The shares divide the time of the workers' cores, from each one's first task to its last or to `p90_s`.
    `workers` are in the order in which they finished.
    """

    index: int
    start_s: float
    task_count: int
    first_task_s: float
    p50_s: float
    p90_s: float
    end_s: float
    computing_share: float
    waiting_share: float
    idle_share: float
    last_task: TaskSummary
    last_function_median_s: float
    median_worker_task_count: float
    workers: list[WorkerSummary]
    timeline: list[TimelineBin]


class ProfileSummary(msgspec.Struct):
    name: str
    run_id: str
    user: str
    start_time: float
    duration_s: float
    task_count: int
    core_s: float
    missing_node_count: int
    functions: list[FunctionSummary]
    cells: list[CellSummary]
    slowest_tasks: list[TaskSummary]


def format_call(call: CallDescription) -> str:
    arguments = (
        [call.label] if call.label else [format_argument(item) if item else "..." for item in call.arguments]
    )
    return f"{call.function}({', '.join(arguments)})"


def summarize_profile(profile: RunProfile) -> ProfileSummary:
    run, cells = profile.run, profile.cells
    start_time = min((cell.timeline.start_time for cell in cells), default=run.start_time)
    end_time = max((cell.timeline.end_time for cell in cells), default=run.end_time)
    totals: dict[str, FunctionProfile] = {}
    for cell in cells:
        for name, function in cell.functions.items():
            totals.setdefault(name, FunctionProfile()).merge_profile(function)
    functions = sorted(map(_summarize_function, totals, totals.values()), key=lambda item: -item.core_s)
    tasks = [(task, cell) for cell in cells for task in cell.slowest_tasks]
    tasks.sort(key=lambda pair: get_negated_duration(pair[0]))
    return ProfileSummary(
        run.name,
        run.run_id,
        run.user,
        start_time,
        end_time - start_time,
        sum(item.task_count for item in functions),
        sum(item.core_s for item in functions),
        profile.missing_node_count,
        functions,
        [_summarize_cell(cell, start_time) for cell in cells],
        [_summarize_task(*pair) for pair in tasks[:SLOWEST_TASK_COUNT]],
    )


def _summarize_function(name: str, function: FunctionProfile) -> FunctionSummary:
    return FunctionSummary(
        name,
        function.task_count,
        function.failed_count,
        function.duration,
        function.core_time,
        function.cpu_time,
        function.peak_memory,
        function.compute_quantile(0.5),
        function.compute_quantile(0.99),
        function.max_duration,
    )


def _summarize_task(task: MeasuredTask, cell: CellProfile) -> TaskSummary:
    return TaskSummary(
        format_call(task.call),
        cell.index,
        task.worker,
        task.end_time - task.duration - cell.timeline.start_time,
        task.duration,
        task.cpu_time,
        task.peak_memory,
        task.has_failed,
    )


def _summarize_cell(cell: CellProfile, run_start_time: float) -> CellSummary:
    timeline, start_time = cell.timeline, cell.timeline.start_time
    workers = sorted(cell.workers.values(), key=lambda worker: worker.last_task.end_time)
    p50_time, p90_time = (
        workers[math.ceil(len(workers) * percent / 100) - 1].last_task.end_time for percent in (50, 90)
    )
    core_time, cpu_time = timeline.sum_until(p90_time)
    available_time = sum(
        worker.core_count * max(min(worker.last_task.end_time, p90_time) - worker.start_time, 0.0)
        for worker in workers
    )
    # Threads may exceed a task's cores, and a parent that waits for nested tasks lends its slot to them.
    core_time = max(core_time, cpu_time)
    available_time = max(available_time, core_time) or 1.0
    last_task = workers[-1].last_task
    bins = []
    for index, totals in sorted(timeline.bins.items()):
        bin_start_time = max(index * timeline.bin_duration, start_time)
        if (duration := min((index + 1) * timeline.bin_duration, timeline.end_time) - bin_start_time) > 0:
            start = bin_start_time - start_time
            bins.append(TimelineBin(start, start + duration, totals[0] / duration, totals[1] / duration))
    return CellSummary(
        cell.index,
        start_time - run_start_time,
        sum(worker.task_count for worker in workers),
        min(worker.start_time for worker in workers) - start_time,
        p50_time - start_time,
        p90_time - start_time,
        last_task.end_time - start_time,
        cpu_time / available_time,
        (core_time - cpu_time) / available_time,
        1 - core_time / available_time,
        _summarize_task(last_task, cell),
        cell.functions[last_task.call.function].compute_quantile(0.5),
        statistics.median(worker.task_count for worker in workers),
        [
            WorkerSummary(
                item.last_task.worker,
                item.task_count,
                item.start_time - start_time,
                item.last_task.end_time - start_time,
            )
            for item in workers
        ],
        bins,
    )
