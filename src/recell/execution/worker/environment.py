"""The packages that are installed on a worker, which may change while it runs."""

from recell.fingerprint.environment import read_modification_times, refresh_environment


class EnvironmentWatcher:
    def __init__(self) -> None:
        self._modification_times = read_modification_times()

    def detect_change(self) -> bool:
        """Return whether a package may have been installed or removed since the last call."""
        modification_times = read_modification_times()
        if modification_times == self._modification_times:
            return False
        self._modification_times = modification_times
        refresh_environment()
        return True
