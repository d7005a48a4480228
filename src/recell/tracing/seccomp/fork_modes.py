"""The modes of the threads of forked children, which can exit or be killed without resetting theirs.

Linux assigns such a thread's id again. Each entry therefore has its owner beside the mode: the time of the
assignment, which a later thread's start follows, or at PROGRAM_MODE_INDEX the id of the starting process.
"""

import os
import time

from recell.tracing.scope import PROGRAM_MODE_INDEX, Mode

_MODE_BITS = 8
_MODE_MASK = (1 << _MODE_BITS) - 1
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# In /proc/ID/stat, after the program's name.
_PARENT_FIELD, _START_TIME_FIELD = 1, 19


class ForkModes:
    """Implements `ThreadModes` in one forked child. `table` is shared with all others and the supervisor."""

    def __init__(self, table: memoryview) -> None:
        self._table = table
        self._assigned_ids: set[int] = set()

    def __getitem__(self, thread_id: int) -> int:
        return self._table[thread_id] & _MODE_MASK if thread_id in self._assigned_ids else Mode.RECORD

    def __setitem__(self, thread_id: int, mode: int) -> None:
        if thread_id == PROGRAM_MODE_INDEX:
            owner = os.getpid()
        else:
            owner = int(time.clock_gettime(time.CLOCK_BOOTTIME) * _TICKS_PER_SECOND)
            self._assigned_ids.add(thread_id)
        self._table[thread_id] = mode and owner << _MODE_BITS | mode


class SupervisedModes:
    """The supervisor's view of the traced process's own `modes`, and of the `table` of its forks."""

    def __init__(self, modes: memoryview, table: memoryview) -> None:
        self._modes, self._table = modes, table

    def get_mode(self, thread_id: int) -> int:
        if (mode := self._modes[thread_id]) or not (entry := self._table[thread_id]):
            return mode
        if _read_field(thread_id, _START_TIME_FIELD) > entry >> _MODE_BITS:
            entry = 0
        return entry & _MODE_MASK

    def report_denied_write(self, thread_id: int) -> None:
        if self._modes[thread_id]:
            self._modes[thread_id] = Mode.WRITE_DENIED
        else:
            self._table[thread_id] = self._table[thread_id] & ~_MODE_MASK | Mode.WRITE_DENIED

    def is_recorded_program(self, process_id: int) -> bool:
        """Return whether the program that `process_id` is starting belongs to the work."""
        entry = self._table[PROGRAM_MODE_INDEX]
        is_suspended = entry and _read_field(process_id, _PARENT_FIELD) == entry >> _MODE_BITS
        return not (is_suspended or self._modes[PROGRAM_MODE_INDEX])


def _read_field(thread_id: int, index: int) -> int:
    """Return 0 for a thread that has exited, whose call the kernel does not run."""
    try:
        with open(f"/proc/{thread_id}/stat", "rb", buffering=0) as file:
            return int(file.readall().rpartition(b")")[2].split()[index])
    except (FileNotFoundError, ProcessLookupError):
        return 0
