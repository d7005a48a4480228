"""Describing what a running cell is waiting for."""

import threading
import time
import weakref
from typing import TYPE_CHECKING, NamedTuple

from recell.client.session import find_session
from recell.notebook.events import EventSink, ProgressUpdated
from recell.notebook.report import format_duration
from recell.tracing.files.activity import describe_file_activity

if TYPE_CHECKING:
    from recell.client.task_log import TaskCounts, TaskLog

BAR_WIDTH = 20
# Seconds between progress lines on a terminal, and elsewhere.
REFRESH_INTERVAL = 0.1
LOG_INTERVAL = 30.0
# Elsewhere, a line comes this many seconds after an outage begins or ends, or a cell starts to check inputs.
ACTIVITY_LOG_DELAY = 2.0
# The seconds for which tasks must have run before their rate predicts the end.
MIN_ESTIMATE_DURATION = 5.0

# The seconds from the start of a cell until one of its tasks was seen running.
_first_task_times: "weakref.WeakKeyDictionary[TaskLog, float]" = weakref.WeakKeyDictionary()


class _Phase(NamedTuple):
    cell_index: int
    tasks: "TaskLog | None"
    start_time: float


class ProgressPoller:
    """Emits the progress of the current cell of `recell run`, as often as suits a terminal or a log.

    One thread polls for that cell. Starting or waking a thread for each one would slow down restoring.
    """

    def __init__(self, emit: EventSink, is_for_terminal: bool) -> None:
        self._emit, self._is_for_terminal = emit, is_for_terminal
        self.start_phase(1)
        threading.Thread(target=self._poll_phases, name="recell-progress", daemon=True).start()

    def start_phase(self, index: int, tasks: "TaskLog | None" = None) -> None:
        """The cell at `index` starts executing with `tasks`. Without those, its lookup starts."""
        self._phase = _Phase(index, tasks, time.monotonic())

    def _poll_phases(self) -> None:
        while True:
            self._poll_phase(self._phase)

    def _poll_phase(self, phase: _Phase) -> None:
        """Return once another phase has started."""
        interval = REFRESH_INTERVAL if self._is_for_terminal else ACTIVITY_LOG_DELAY
        log_time, has_outage = phase.start_time, False
        time.sleep(max(phase.start_time + interval - time.monotonic(), 0))
        while self._phase is phase:
            now, has_file_activity = time.monotonic(), bool(describe_file_activity())
            had_outage, has_outage = has_outage, bool(describe_outage())
            is_due = (
                self._is_for_terminal
                or has_outage != had_outage
                or now - log_time >= LOG_INTERVAL
                or (has_file_activity and log_time == phase.start_time)
            )
            if is_due and (phase.tasks or has_file_activity or has_outage or had_outage):
                log_time, text = now, describe_progress(phase.tasks, now - phase.start_time)
                self._emit(ProgressUpdated(phase.cell_index, text))
            time.sleep(interval)


def describe_outage() -> str:
    """Return a line that says that this process's cluster is unavailable, or "" if it is available."""
    session = find_session()
    cause = session.store.client.get_outage_cause() if session else ""
    return cause and f"the cluster is unavailable ({cause}), retrying; check it with `recell cluster status`"


def describe_progress(tasks: "TaskLog | None", elapsed: float) -> str:
    """Return one line for a cell that started `elapsed` seconds ago. It has no `tasks` during its lookup."""
    work = _describe_tasks(tasks, elapsed) if tasks else f"looking up for {format_duration(elapsed)}"
    return describe_outage() or "; ".join(filter(None, [describe_file_activity(), work]))


def _describe_tasks(tasks: "TaskLog", elapsed: float) -> str:
    counts = tasks.get_counts()
    if not counts.submitted:
        return f"running for {format_duration(elapsed)}"
    finished_count = counts.executed + counts.reused + counts.failed
    bar = ("█" * (BAR_WIDTH * finished_count // counts.submitted)).ljust(BAR_WIDTH, "░")
    failures = f", {counts.failed:,} failed" if counts.failed else ""
    return (
        f"{bar} {counts.submitted - finished_count:,} tasks left, {counts.running:,} running, "
        f"{counts.reused:,} reused, {counts.executed:,} executed{failures}, {format_duration(elapsed)}"
        + _describe_estimate(tasks, counts, elapsed)
    )


def _describe_estimate(tasks: "TaskLog", counts: "TaskCounts", elapsed: float) -> str:
    """Extrapolate the rate of the executed tasks. Reused ones, and the cell's earlier work, do not count."""
    finished_count = counts.executed + counts.failed
    remaining_count = counts.submitted - finished_count - counts.reused
    if not (counts.running or finished_count):
        return ""
    duration = elapsed - _first_task_times.setdefault(tasks, elapsed)
    if duration < MIN_ESTIMATE_DURATION or not (finished_count and remaining_count):
        return ""
    return f", about {format_duration(remaining_count * duration / finished_count)} left"
