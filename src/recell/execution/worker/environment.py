"""The packages that are installed on a worker, which may change while it runs."""

import contextlib
import os

from recell.fingerprint.environment import get_library_directories, refresh_environment


class EnvironmentWatcher:
    def __init__(self) -> None:
        self._modification_times = _read_modification_times()

    def detect_change(self) -> bool:
        """Return whether a package may have been installed or removed since the last call."""
        modification_times = _read_modification_times()
        if modification_times == self._modification_times:
            return False
        self._modification_times = modification_times
        refresh_environment()
        return True


def _read_modification_times() -> list[int]:
    times = []
    for directory in get_library_directories():
        with contextlib.suppress(OSError):
            times.append(os.stat(directory).st_mtime_ns)
    return times
