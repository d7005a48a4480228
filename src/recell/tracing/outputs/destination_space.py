"""Detects that a cell, which writes its files in place, ran out of space or quota.

As in free_space.py, the file system is examined instead of the results of `write`. That happens when the cell
ends, and before it deletes a file, which could free the space that the cell lacked.
"""

import math
import os
import stat
import time

from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.outputs.free_space import is_over_quota, may_be_truncated, measure_free_space

# Deletions less than this many seconds apart, with no open for writing between them, share one check.
_MAX_DELETION_INTERVAL = 0.1


class DestinationSpace:
    def __init__(self) -> None:
        self._has_written = False
        self._deletion_times: dict[int, float] = {}
        self._shortages: dict[int, str] = {}

    def add_write(self) -> None:
        self._has_written = True
        self._deletion_times.clear()

    def check_before_deletion(self, path: str, status: os.stat_result) -> None:
        device, size = status.st_dev, status.st_size
        if self._has_written and stat.S_ISREG(status.st_mode) and size and may_be_truncated(size):
            if time.monotonic() - self._deletion_times.get(device, -math.inf) > _MAX_DELETION_INTERVAL:
                self.find_shortage(device, os.path.dirname(path), should_probe=True)
            self._deletion_times[device] = time.monotonic()

    def find_shortage(self, device: int, directory: str, should_probe: bool) -> str:
        """Return why files on `device` may be truncated, or "". Quotas are found only if `should_probe`."""
        if device not in self._shortages:
            if not measure_free_space(directory):
                self._shortages[device] = f"wrote to {directory}, whose file system is full"
            elif should_probe and is_over_quota(f"{directory}/{TEMPORARY_PREFIX}probe-{os.getpid()}"):
                self._shortages[device] = f"wrote to {directory}, where a disk quota is exceeded"
        return self._shortages.get(device, "")
