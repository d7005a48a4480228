"""The time that does not count towards a cell's cost, because it differs from process to process."""

import threading
import time


class Stopwatch:
    """A reentrant context that adds the seconds that the main thread spends in it to `duration`."""

    def __init__(self) -> None:
        self.duration = 0.0
        self._depth = 0

    def __enter__(self) -> None:
        if threading.current_thread() is threading.main_thread():
            if not self._depth:
                self._start_time = time.monotonic()
            self._depth += 1

    def __exit__(self, *exception_info: object) -> None:
        if threading.current_thread() is threading.main_thread():
            self._depth -= 1
            if not self._depth:
                self.duration += time.monotonic() - self._start_time


# Runs while libraries are imported or first watched, values are loaded and cells are replayed.
preparation_time = Stopwatch()
