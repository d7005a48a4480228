"""When the `recell` command started. A check of a file that began after that is fresh for its run."""

import time

_start_times: list[float] = []


def record_command_start() -> None:
    _start_times[:] = [time.monotonic()]


def take_command_start() -> float:
    """Return the recorded time on the monotonic clock. Later calls, and programs, get the present time."""
    return _start_times.pop() if _start_times else time.monotonic()
