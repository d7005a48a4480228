"""What `recell run` prints: outputs on standard output; status lines and progress on standard error."""

import contextlib
import os
import re
import threading
import time
from typing import TYPE_CHECKING, TextIO

from recell.notebook.outputs import get_plain_text
from recell.notebook.records import Message
from recell.notebook.report import CellReport, describe_outage, describe_progress
from recell.tracing.files.activity import describe_file_activity

if TYPE_CHECKING:
    from recell.client.task_log import TaskLog

REFRESH_INTERVAL = 0.1
CELL_POLL_INTERVAL = 0.05
# Seconds between progress lines when standard error is not a terminal.
LOG_INTERVAL = 30.0
# The first such line of a cell comes sooner if inputs are being checked or hashed.
ACTIVITY_LOG_DELAY = 2.0

_CLEAR_LINE = "\r\x1b[K"


class TerminalObserver:
    """Writes to duplicates of the standard descriptors, which are redirected while a cell runs."""

    def __init__(self, cell_count: int, shows_outputs: bool) -> None:
        self._cell_count = cell_count
        self._shows_outputs = shows_outputs
        self._stdout, self._stderr = (
            os.fdopen(os.dup(item), "w", encoding="utf-8", errors="replace") for item in (1, 2)
        )
        self._lock = threading.RLock()
        self._has_progress_line = self._has_partial_line = False
        self._start_progress(1, None)
        threading.Thread(target=self._run_progress_loop, name="recell-progress", daemon=True).start()

    def handle_start(self, index: int, tasks: "TaskLog") -> None:
        self.stop_progress()
        self._start_progress(index, tasks)

    def handle_message(self, message: Message) -> None:
        if self._shows_outputs or message.type == "error":
            is_error = message.type == "error" or message.content.get("name") == "stderr"
            self._write_text(self._stderr if is_error else self._stdout, get_plain_text(message))

    def handle_notice(self, text: str) -> None:
        self.write_line(f"Note: {text}")

    def handle_finish(self, cell: CellReport) -> None:
        self.stop_progress()
        if cell.status != "skipped":
            self.write_line(f"{self._format_position(cell.index)} {cell.describe()}")
        if cell.status != "failed" and cell.index < self._cell_count:
            self._start_progress(cell.index + 1, None)

    def stop_progress(self) -> None:
        self._is_finished.set()

    def write_line(self, text: str) -> None:
        self._write_text(self._stderr, "\n" * self._has_partial_line + text + "\n")

    def _format_position(self, index: int) -> str:
        return f"[{index:>{len(str(self._cell_count))}}/{self._cell_count}]"

    def _start_progress(self, index: int, tasks: "TaskLog | None") -> None:
        """There are no `tasks` while the cell is looked up."""
        self._is_finished = threading.Event()
        self._progress_arguments = (index, tasks, time.monotonic(), self._is_finished)

    def _run_progress_loop(self) -> None:
        """Poll for the current cell. Starting or waking a thread for each one would slow down restoring."""
        while True:
            self._show_progress(*self._progress_arguments)
            time.sleep(CELL_POLL_INTERVAL)

    def _show_progress(
        self, index: int, tasks: "TaskLog | None", start_time: float, is_finished: threading.Event
    ) -> None:
        is_terminal = self._stderr.isatty()
        log_time, has_outage = start_time, False
        while not is_finished.wait(REFRESH_INTERVAL if is_terminal else ACTIVITY_LOG_DELAY):
            now, has_file_activity = time.monotonic(), bool(describe_file_activity())
            had_outage, has_outage = has_outage, bool(describe_outage())
            is_due = (
                is_terminal
                or has_outage != had_outage
                or now - log_time >= LOG_INTERVAL
                or (has_file_activity and log_time == start_time)
            )
            if not is_due or not (tasks or has_file_activity or has_outage or had_outage):
                continue
            log_time, line = (
                now,
                f"{self._format_position(index)} {describe_progress(tasks, now - start_time)}",
            )
            with self._lock:
                if is_finished.is_set() or self._has_partial_line:
                    continue
                if is_terminal:
                    width = os.get_terminal_size(self._stderr.fileno()).columns or 120
                    line = line if len(line) < width else re.sub("[█░]+ ", "", line)
                    self._write_text(self._stderr, line[: width - 1])
                    self._has_progress_line, self._has_partial_line = True, False
                else:
                    self.write_line(line)

    def _write_text(self, stream: TextIO, text: str) -> None:
        # A closed pipe, as in `recell run ... | head`, must not fail the cell that is printing.
        with self._lock, contextlib.suppress(BrokenPipeError):
            if self._has_progress_line:
                self._has_progress_line = False
                self._stderr.write(_CLEAR_LINE)
                self._stderr.flush()
            if text:
                self._has_partial_line = stream.isatty() and not text.endswith("\n")
                stream.write(text)
                stream.flush()
