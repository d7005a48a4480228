"""What a detached run has instead of a terminal: a log of its events, and a file that cancels it."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterator

from recell.notebook import events
from recell.notebook.controller.protocol import decode_event, write_message
from recell.notebook.controller.run_directory import RunDirectory

POLL_INTERVAL = 1.0
# The seconds for which a cancelled run may clean up after SIGINT, and then after SIGTERM.
CANCEL_TIMEOUT = 15.0


class EventLog:
    """A Display whose events `recell attach` passes to a Terminal."""

    def __init__(self, directory: RunDirectory) -> None:
        self.write_error = ""
        self._directory = directory
        self._descriptor = os.open(directory.event_path, os.O_WRONLY | os.O_APPEND)
        self._progress_time = 0.0
        threading.Thread(target=self._watch_directory, daemon=True).start()

    def handle_event(self, event: events.Event) -> None:
        if isinstance(event, events.OutputsRecorded) and not event.are_new:
            return
        if isinstance(event, events.ProgressUpdated):
            if time.monotonic() - self._progress_time < POLL_INTERVAL:
                return
            self._progress_time = time.monotonic()
        try:
            write_message(self._descriptor, event)
        except OSError as error:  # As with a terminal, no failed write ends the run.
            self.write_error = f"Cannot write to {self._directory.event_path}: {error.strerror}"

    def write_line(self, text: str) -> None:
        self.handle_event(events.LineWritten(text))

    def flush_streams(self) -> None:
        """Nothing is buffered."""

    def discard_output(self) -> None:
        """No reader can block a write."""

    def _watch_directory(self) -> None:
        while True:
            time.sleep(POLL_INTERVAL)
            with contextlib.suppress(OSError):
                os.utime(self._descriptor)
                if self._directory.is_cancelled():
                    break
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
            os.kill(os.getpid(), number)
            time.sleep(CANCEL_TIMEOUT)


def follow_events(directory: RunDirectory) -> Iterator[list[events.Event]]:
    """Yield the logged events in batches without end. An empty batch means that there are no more yet."""
    offset = 0
    while True:
        with open(directory.event_path, "rb") as file:  # On NFS, only opening shows another machine's writes.
            file.seek(offset)
            lines = file.readlines(2**20)
        lines = [line for line in lines if line.endswith(b"\n")]
        offset += sum(map(len, lines))
        yield list(filter(None, map(decode_event, lines)))
