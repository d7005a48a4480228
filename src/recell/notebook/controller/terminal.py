"""What `recell run` prints: outputs on standard output; status lines and progress on standard error."""

import contextlib
import errno
import os
import re
from collections.abc import Iterator
from typing import Protocol, TextIO

from recell.notebook import events
from recell.notebook.outputs import get_plain_text
from recell.notebook.records import Message

_CLEAR_LINE = "\r\x1b[K"


class Display(Protocol):
    """Where a controller shows a run. Terminal documents the members."""

    write_error: str

    def handle_event(self, event: events.Event) -> None: ...

    def write_line(self, text: str) -> None: ...

    def flush_streams(self) -> None: ...

    def discard_output(self) -> None: ...


class Terminal:
    """Prints the events of a run of `cell_count` cells. Without `shows_outputs`, only tracebacks appear."""

    def __init__(self, cell_count: int, shows_outputs: bool) -> None:
        self.write_error = ""  # Describes the first write that failed, as on a full disk.
        self._cell_count = cell_count
        self._shows_outputs = shows_outputs
        self._stdout, self._stderr = (
            os.fdopen(os.dup(item), "w", encoding="utf-8", errors="replace") for item in (1, 2)
        )
        self._has_progress_line = self._has_partial_line = False
        self._terminals = [stream for stream in (self._stdout, self._stderr) if stream.isatty()]
        self._buffered_stream: TextIO = self._stderr
        self._running_index: int | None = 1
        self._shown_notices: set[str] = set()

    def handle_event(self, event: events.Event) -> None:
        match event:
            case events.OutputProduced():
                self._write_message(event.message)
            case events.OutputsRecorded(are_new=True):
                for message in event.messages:
                    self._write_message(message)
            case events.Notice() if event.text not in self._shown_notices:
                self._shown_notices.add(event.text)
                self.write_line(f"Note: {event.text}")
            case events.LineWritten():
                self.write_line(event.text)
            case events.CellReplayed():
                self.write_line(f"Note: Cell {event.index} {event.describe()}")
            case events.LookupStarted():
                self._running_index = event.index
            case events.ProgressUpdated() if (
                event.index == self._running_index and not self._has_partial_line
            ):
                self._write_progress(f"{self._format_position(event.index)} {event.text}")
            case events.RunEnded():
                self._running_index = None
            case events.CellFinished(report):
                self._running_index = None
                if report.status != "skipped" and not event.is_empty:
                    self.write_line(f"{self._format_position(report.index)} {report.describe()}")

    def write_line(self, text: str) -> None:
        self._write_text(self._stderr, "\n" * self._has_partial_line + text + "\n")

    def flush_streams(self) -> None:
        with self._record_write_error(self._buffered_stream):
            self._buffered_stream.flush()

    def discard_output(self) -> None:
        """Send all further output to the null device, also that of a write that a signal has interrupted."""
        with open(os.devnull, "wb") as null_device:
            for stream in (self._stdout, self._stderr):
                os.dup2(null_device.fileno(), stream.fileno(), inheritable=False)

    def _format_position(self, index: int) -> str:
        return f"[{index:>{len(str(self._cell_count))}}/{self._cell_count}]"

    def _write_message(self, message: Message) -> None:
        if self._shows_outputs or message.type == "error":
            is_error = message.type == "error" or message.content.get("name") == "stderr"
            self._write_text(self._stderr if is_error else self._stdout, get_plain_text(message))

    def _write_progress(self, line: str) -> None:
        if self._stderr.isatty():
            width = os.get_terminal_size(self._stderr.fileno()).columns or 120
            line = line if len(line) < width else re.sub("[█░]+ ", "", line)
            self._write_text(self._stderr, line[: width - 1])
            self._has_progress_line, self._has_partial_line = True, False
        else:
            self.write_line(line)

    def _write_text(self, stream: TextIO, text: str) -> None:
        if self._has_progress_line:
            self._has_progress_line = False
            self._write_text(self._stderr, _CLEAR_LINE)
            self._has_partial_line = False
        if stream is not self._buffered_stream:
            self.flush_streams()
            self._buffered_stream = stream
        if text:
            self._has_partial_line = stream in self._terminals and not text.endswith("\n")
            with self._record_write_error(stream):
                stream.write(text)

    @contextlib.contextmanager
    def _record_write_error(self, stream: TextIO) -> Iterator[None]:
        """No failed write ends the run. A closed pipe, as after `| head`, or a hangup is no error."""
        try:
            yield
        except OSError as error:
            if error.errno not in (errno.EPIPE, errno.EIO):
                name = "output" if stream is self._stdout else "error"
                self.write_error = self.write_error or f"Cannot write to standard {name}: {error.strerror}"
