"""What `recell run` prints: outputs on standard output; status lines and progress on standard error."""

import contextlib
import os
import re
import threading
import time
from typing import TYPE_CHECKING, TextIO

from recell.notebook.outputs import get_plain_text
from recell.notebook.records import Message
from recell.notebook.report import CellReport, describe_progress

if TYPE_CHECKING:
    from recell.client.task_log import TaskLog

REFRESH_INTERVAL = 0.1
# Seconds between progress lines when standard error is not a terminal.
LOG_INTERVAL = 30.0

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
        self._is_finished = threading.Event()
        self._has_progress_line = self._has_partial_line = False

    def handle_start(self, index: int, tasks: "TaskLog") -> None:
        self._is_finished = threading.Event()
        threading.Thread(
            target=self._show_progress,
            name="recell-progress",
            args=(index, tasks, self._is_finished),
            daemon=True,
        ).start()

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

    def stop_progress(self) -> None:
        self._is_finished.set()

    def write_line(self, text: str) -> None:
        self._write_text(self._stderr, "\n" * self._has_partial_line + text + "\n")

    def _format_position(self, index: int) -> str:
        return f"[{index:>{len(str(self._cell_count))}}/{self._cell_count}]"

    def _show_progress(self, index: int, tasks: "TaskLog", is_finished: threading.Event) -> None:
        is_terminal, start_time = self._stderr.isatty(), time.monotonic()
        while not is_finished.wait(REFRESH_INTERVAL if is_terminal else LOG_INTERVAL):
            line = f"{self._format_position(index)} {describe_progress(tasks, time.monotonic() - start_time)}"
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
