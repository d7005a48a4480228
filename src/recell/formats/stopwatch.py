"""Measuring the cost of a cell so that different processes and machines agree on it.

Imports, loads and replays are left out, because they depend on what the process has already done. So is the
wait for a CPU, which on a busy login node would make a cheap cell look expensive.
"""

import contextlib
import os
import threading
import time


class Stopwatch:
    """A reentrant context. The time that the main thread spends in it does not advance `read_clock`."""

    def __init__(self) -> None:
        self._excluded_duration = 0.0
        self._depth = 0
        self._statistics_descriptor = -1
        self.open_statistics()

    def open_statistics(self) -> None:
        with contextlib.suppress(OSError):
            self._statistics_descriptor = os.open("/proc/self/schedstat", os.O_RDONLY)

    def close_statistics(self) -> None:
        """A fork would otherwise read those of its parent."""
        with contextlib.suppress(OSError):
            os.close(self._statistics_descriptor)
        self._statistics_descriptor = -1

    def read_clock(self) -> float:
        """Return a time in seconds."""
        try:
            # The second field has the nanoseconds that the main thread has spent on a run queue.
            queue_duration = int(os.pread(self._statistics_descriptor, 128, 0).split()[1]) / 1e9
        except (OSError, IndexError, ValueError):
            queue_duration = 0.0
        return time.monotonic() - queue_duration - self._excluded_duration

    def __enter__(self) -> None:
        if threading.current_thread() is threading.main_thread():
            if not self._depth:
                self._start_time = self.read_clock()
            self._depth += 1

    def __exit__(self, *exception_info: object) -> None:
        if threading.current_thread() is threading.main_thread():
            self._depth -= 1
            if not self._depth:
                self._excluded_duration += self.read_clock() - self._start_time


# Is entered while libraries are imported or first watched, values are loaded and cells are replayed.
preparation_time = Stopwatch()
