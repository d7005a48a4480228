"""The packages that are installed on a worker, which may change while it runs."""

import contextlib
import os
from collections.abc import Collection, Mapping

from recell.fingerprint.environment import get_environment, get_library_directories, refresh_environment
from recell.formats.trace import Observation, observe_versions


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


def observe_packages(packages: Collection[str], known: Mapping[str, str]) -> list[Observation]:
    """Return the versions of the distributions that `packages` need, except the `known` ones."""
    versions = get_environment(packages) if packages else {}
    return observe_versions((name, version) for name, version in versions.items() if name not in known)


def _read_modification_times() -> list[int]:
    times = []
    for directory in get_library_directories():
        with contextlib.suppress(OSError):
            times.append(os.stat(directory).st_mtime_ns)
    return times
