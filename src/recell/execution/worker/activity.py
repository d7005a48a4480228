"""Reads from /proc whether a task's processes compute, wait by choice, or are held up by their machine."""

import contextlib
import enum
import os
from pathlib import Path

from recell.execution.child.descendants import list_process_trees
from recell.formats.system_calls import select_by_machine
from recell.tracing.seccomp.syscalls import SYSCALLS

# With this share of one core, processes are making progress whatever their threads wait for.
MIN_BUSY_CPU_SHARE = 0.2
# A thread that has gone to sleep more often than this between two samples has finished file operations.
MAX_BLOCKED_SWITCH_COUNT = 2

_TICK_DURATION = 1 / os.sysconf("SC_CLK_TCK")
_PATH_CALLS = {number for number, call in SYSCALLS.items() if call.has_path or call.operation == "list"}
# read, write, pread64, pwrite64, readv, writev and fsync.
_DESCRIPTOR_CALLS = set(
    map(select_by_machine, (0, 1, 17, 18, 19, 20, 74), (63, 64, 67, 68, 65, 66, 82)),
)


class Activity(enum.Enum):
    """The values of the last two describe a stall."""

    BUSY = "computed"
    WAITING = "waited"
    STARVED = "got almost no CPU time"
    BLOCKED = "was blocked in a file operation"


class ActivityProbe:
    """Samples `process_id` and its descendants, which have used `cpu_time` seconds since the first sample."""

    def __init__(self, process_id: int) -> None:
        self.cpu_time = 0.0
        self._process_id = process_id
        self._sample_time: float | None = None
        self._total_cpu_time = 0.0
        self._switch_counts: dict[Path, int] = {}

    def take_sample(self, now: float, cpu_share: float = 1.0) -> Activity:
        """Return the activity since the previous sample. It is BUSY if that is unknown.

        `cpu_share` is the part of one core that the worker leaves to the processes.
        """
        process_ids = list_process_trees([self._process_id])
        total_cpu_time = sum(map(_read_cpu_time, process_ids))
        used_time, self._total_cpu_time = max(total_cpu_time - self._total_cpu_time, 0.0), total_cpu_time
        previous_time, self._sample_time = self._sample_time, now
        if previous_time is not None:
            self.cpu_time += used_time
            if used_time >= MIN_BUSY_CPU_SHARE * cpu_share * (now - previous_time):
                return Activity.BUSY
        threads = [thread for item in process_ids for thread in _list_threads(item)]
        activities = self._sample_threads(threads)
        if previous_time is None or not threads:
            return Activity.BUSY
        return next(
            (item for item in (Activity.BLOCKED, Activity.STARVED) if item in activities), Activity.WAITING
        )

    def has_blocked_thread(self) -> bool:
        """Return whether a thread of the process itself has been in a file operation since the last call."""
        return Activity.BLOCKED in self._sample_threads(_list_threads(self._process_id))

    def _sample_threads(self, threads: list[Path]) -> set[Activity]:
        previous_counts, self._switch_counts = self._switch_counts, {}
        return {self._sample_thread(thread, previous_counts.get(thread)) for thread in threads}

    def _sample_thread(self, thread: Path, previous_count: int | None) -> Activity:
        with contextlib.suppress(OSError):
            fields = dict(
                line.partition(b":\t")[::2] for line in (thread / "status").read_bytes().split(b"\n")
            )
            count = self._switch_counts[thread] = int(fields.get(b"voluntary_ctxt_switches", 0))
            if previous_count is None:
                return Activity.WAITING
            if (state := fields[b"State"][:1]) in b"RT":  # Runnable, or stopped by a signal.
                return Activity.STARVED
            is_stuck = count - previous_count <= MAX_BLOCKED_SWITCH_COUNT
            if is_stuck and (state == b"D" or _is_in_file_call(thread)):
                return Activity.BLOCKED
        return Activity.WAITING


def _list_threads(process_id: int) -> list[Path]:
    with contextlib.suppress(OSError):
        return list(Path(f"/proc/{process_id}/task").iterdir())
    return []


def _read_cpu_time(process_id: int) -> float:
    """Return the user and system time of `process_id` and of the children that it has reaped."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
        return sum(map(int, fields[11:15])) * _TICK_DURATION
    return 0.0


def _is_in_file_call(thread: Path) -> bool:
    """A `stat` of the descriptor's file would hang as the task does, so only its link is read."""
    name, *arguments = (thread / "syscall").read_text().split()
    number = int(name) if name.isdecimal() else -1
    if number in _DESCRIPTOR_CALLS:
        path = os.readlink(thread / "fd" / str(int(arguments[0], 16)))
        return path.startswith("/") and not path.startswith("/dev/")
    return number in _PATH_CALLS
