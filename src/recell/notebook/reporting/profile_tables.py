"""The tables and sentences of a profile, which the terminal and the dashboard share."""

import datetime
from collections.abc import Sequence
from typing import NamedTuple

from recell.execution.profiling.messages import ProfiledRun
from recell.formats.resources import format_memory
from recell.notebook.report import format_core_time, format_duration
from recell.notebook.reporting.profile_summary import CellSummary, ProfileSummary

TIMELINE_WIDTH = 60
_LEVELS = "▁▂▃▄▅▆▇█"


class Table(NamedTuple):
    """The first `text_column_count` columns have text, and the others have quantities."""

    id: str
    title: str
    header: Sequence[str]
    rows: list[Sequence[str]]
    text_column_count: int = 1

    def format_lines(self) -> list[str]:
        lines = [[name.upper() for name in self.header], *self.rows]
        widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
        return [
            "  ".join(
                text.ljust(width) if index < self.text_column_count else text.rjust(width)
                for index, (text, width) in enumerate(zip(line, widths, strict=True))
            ).rstrip()
            for line in lines
        ]


def format_time(seconds: float) -> str:
    """As `format_duration`, with two digits for short tasks."""
    return f"{seconds * 1000:.2g} ms" if 0 < seconds < 0.0995 else format_duration(max(seconds, 0.0))


def format_cell(index: int) -> str:
    return f"cell {index}" if index else "script"


def describe_run(summary: ProfileSummary) -> str:
    text = (
        f"{summary.name}, run by {summary.user} at {_format_date(summary.start_time)}: "
        f"{summary.task_count:,} tasks executed in {format_time(summary.duration_s)}, "
        f"{format_core_time(summary.core_s)}"
    )
    if summary.missing_node_count:
        text += f". The tasks of {summary.missing_node_count} store node(s) that did not answer are missing"
    return text


def describe_last_worker(cell: CellSummary) -> str:
    """State the facts that tell a slow task from a slow machine, a late start and more work."""
    worker, task = cell.workers[-1], cell.last_task
    return (
        f"The last worker of {format_cell(cell.index)} was {worker.node_id}. It began at "
        f"{format_time(worker.start_s)} and ran {worker.task_count:,} task(s) "
        f"(median {cell.median_worker_task_count:,.0f}). Its last was {task.call}, which "
        f"{'failed after' if task.has_failed else 'took'} {format_time(task.duration_s)} "
        f"(median {format_time(cell.last_function_median_s)}) with {format_time(task.cpu_s)} of CPU."
    )


def list_tables(summary: ProfileSummary) -> list[Table]:
    function_rows: list[Sequence[str]] = [
        [
            item.name,
            f"{item.task_count:,}",
            f"{item.failed_count:,}",
            *map(format_time, (item.duration_s, item.cpu_s)),
            format_memory(item.peak_memory),
            *map(format_time, (item.median_s, item.p99_s, item.max_s)),
        ]
        for item in summary.functions
    ]
    task_rows: list[Sequence[str]] = [
        [
            item.call + " failed" * item.has_failed,
            format_cell(item.cell),
            item.worker,
            *map(format_time, (item.start_s, item.duration_s, item.cpu_s)),
            format_memory(item.peak_memory),
        ]
        for item in summary.slowest_tasks
    ]
    cell_rows: list[Sequence[str]] = [
        [
            format_cell(cell.index),
            f"{cell.task_count:,}",
            f"{len(cell.workers):,}",
            *map(format_time, (cell.first_task_s, cell.p50_s, cell.p90_s, cell.end_s)),
            *(f"{share:.0%}" for share in (cell.computing_share, cell.waiting_share, cell.idle_share)),
        ]
        for cell in summary.cells
    ]
    function_header = ["Function", "Tasks", "Failed", "Time", "CPU", "Peak memory", "Median", "P99", "Max"]
    task_header = ["Task", "Cell", "Worker", "Start", "Time", "CPU", "Peak memory"]
    cell_header = [
        "Cell",
        "Tasks",
        "Workers",
        "First task",
        "50%",
        "90%",
        "Last",
        "Computing",
        "Waiting",
        "Idle",
    ]
    tables = [
        Table("functions", "Functions", function_header, function_rows),
        Table("slowest-tasks", "Slowest tasks", task_header, task_rows, 3),
        Table("cells", "When the workers finished, and their time until 90% had", cell_header, cell_rows),
    ]
    return [table for table in tables if table.rows]


def create_run_table(runs: Sequence[ProfiledRun]) -> Table:
    rows: list[Sequence[str]] = [
        [
            str(number),
            _format_date(run.start_time),
            run.user,
            f"{run.task_count:,}",
            format_time(run.end_time - run.start_time),
            format_core_time(run.core_time),
        ]
        for number, run in enumerate(runs, 1)
    ]
    return Table("runs", "Runs", ["Run", "Started", "User", "Tasks", "Time", "Core time"], rows, 3)


def format_profile(summary: ProfileSummary) -> str:
    lines = [describe_run(summary)]
    for table in list_tables(summary):
        lines += ["", table.title, *table.format_lines()]
    lines += ["", *map(describe_last_worker, summary.cells)]
    columns = [_sample_timeline(cell, summary.duration_s) for cell in summary.cells]
    peak = max(map(max, columns), default=0.0)
    lines += ["", f"Occupied cores over {format_time(summary.duration_s)} ({_LEVELS[-1]} is {peak:,.3g})"]
    width = max((len(format_cell(cell.index)) for cell in summary.cells), default=0)
    for cell, values in zip(summary.cells, columns, strict=True):
        marks = (_LEVELS[round(value / peak * (len(_LEVELS) - 1))] if value else " " for value in values)
        lines.append(f"{format_cell(cell.index):<{width}} |{''.join(marks)}|")
    return "\n".join(lines)


def _sample_timeline(cell: CellSummary, run_duration: float) -> list[float]:
    """Return the mean number of occupied cores in each of TIMELINE_WIDTH parts of the run."""
    values, step = [0.0] * TIMELINE_WIDTH, (run_duration or 1.0) / TIMELINE_WIDTH
    for item in cell.timeline:
        first, last = (cell.start_s + item.start_s) / step, (cell.start_s + item.end_s) / step
        for index in range(int(first), min(int(last) + 1, TIMELINE_WIDTH)):
            values[index] += item.occupied_cores * (min(last, index + 1) - max(first, index))
    return values


def _format_date(unix_time: float) -> str:
    return datetime.datetime.fromtimestamp(unix_time).strftime("%Y-%m-%d %H:%M:%S")
