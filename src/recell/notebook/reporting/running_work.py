"""The wording of `recell status` and `%recell status`."""

from collections.abc import Iterable

from recell.cluster.running_cells import CellStatus
from recell.execution.protocol import GroupStatus
from recell.notebook.report import format_duration


def describe_running_work(cells: Iterable[CellStatus], groups: Iterable[GroupStatus]) -> str:
    cell_lines = [
        f"{cell.notebook}, cell {cell.cell}: running for {format_duration(cell.elapsed_s)}, "
        f"{cell.describe_tasks()}"
        for cell in cells
    ]
    group_lines = [
        f"{group.name}{group.user and f' of {group.user}'}: "
        f"{group.running_count:,} running, {group.queued_count:,} queued"
        for group in groups
    ]
    return "\n".join((cell_lines or ["No cell is running"]) + (group_lines or ["No task is running"]))
