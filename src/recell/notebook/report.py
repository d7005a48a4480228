"""The document that `recell run --report` writes, and the wording of its entries."""

from typing import Literal

import msgspec

MAX_LISTED_GROUPS = 3


class TaskReport(msgspec.Struct):
    submitted: int = 0
    executed: int = 0
    reused: int = 0

    def describe_reuse(self) -> str:
        return f"{self.reused:,} of {self.submitted:,} tasks reused" if self.submitted else ""


class TaskGroupReport(TaskReport):
    """The tasks of one function, and why some of them executed."""

    name: str = ""
    reason: str = ""


class CellReport(msgspec.Struct):
    """`index` counts code cells from 1. `saved_s` is how long a restored cell took when it executed.

    A replayed cell was restored, and later executed silently for `wall_s` seconds.
    """

    index: int
    status: Literal["executed", "restored", "replayed", "failed", "skipped"] = "skipped"
    reason: str = ""
    wall_s: float = 0.0
    saved_s: float = 0.0
    tasks: TaskReport = msgspec.field(default_factory=TaskReport)
    task_groups: list[TaskGroupReport] = []
    error: str = ""

    def describe(self) -> str:
        """Return one line such as "executed in 2.1 s: threshold: 30.0 -> 32.0"."""
        if self.status == "restored":
            saving = f", saving {format_duration(self.saved_s)}" if self.saved_s >= 0.1 else ""
            return f"restored{saving}; {self.reason}" if self.reason else f"restored{saving}"
        parts = [
            f"{self.status} in {format_duration(self.wall_s)}: {self.error or self.reason}".splitlines()[0]
        ]
        for group in self.task_groups[:MAX_LISTED_GROUPS]:
            reason = f" ({group.reason})" if group.reason and group.reason != self.reason else ""
            parts.append(f"{group.name}: {group.executed:,} executed{reason}, {group.reused:,} reused")
        if len(self.task_groups) > MAX_LISTED_GROUPS:
            parts.append(f"all tasks: {self.tasks.executed:,} executed, {self.tasks.reused:,} reused")
        return "; ".join(parts)


class RunReport(msgspec.Struct):
    """`import_s` is the part of `wall_s` spent importing libraries.

    `copy_count` is the number of copies that the cluster keeps of the checkpoint.
    """

    name: str
    checkpoint: str = ""
    copy_count: int = 0
    wall_s: float = 0.0
    import_s: float = 0.0
    cells: list[CellReport] = []
    notices: list[str] = []

    def count_cells(self, status: str) -> int:
        return sum(cell.status == status for cell in self.cells)


def format_core_time(seconds: float) -> str:
    hours = seconds / 3600
    return (
        f"{hours:,.0f} core-hours"
        if hours >= 10
        else f"{hours:.2g} core-hours"
        if hours >= 0.01
        else f"{seconds:.2g} core-seconds"
    )


def format_duration(seconds: float) -> str:
    if seconds < 60:
        return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.0f} s"
    minutes = int(seconds // 60)
    return f"{minutes} min {int(seconds % 60)} s" if minutes < 60 else f"{minutes // 60} h {minutes % 60} min"
