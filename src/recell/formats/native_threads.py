"""The threads that native code has started, which a forked process lacks."""

import contextlib
import os
import threading
import time
import warnings
from pathlib import Path

_TASK_DIRECTORY = Path("/proc/self/task")
# jemalloc, as in pyarrow, turns its background threads off in a forked process and does their work inline.
_DISPENSABLE_NAMES = frozenset({"jemalloc_bg_thd"})
# A thread that has been joined stays listed for a moment, and a new one has yet to set its name.
_SETTLE_TIMEOUT = 0.2


def list_native_threads() -> set[int]:
    """Return the ids of this process's threads, except Python's and those that a fork does not need."""
    thread_ids = set()
    for path in _TASK_DIRECTORY.glob("*"):
        with contextlib.suppress(OSError):  # The thread has exited.
            if (path / "comm").read_text().strip() not in _DISPENSABLE_NAMES:
                thread_ids.add(int(path.name))
    return thread_ids - {os.getpid(), *(thread.native_id for thread in threading.enumerate())}


def has_unforkable_threads(earlier_ids: set[int]) -> bool:
    """Return whether a native thread other than `earlier_ids` survives a trial fork.

    A library that supports forks, such as OpenBLAS, stops its threads before one, and starts them on demand.
    """
    if list_native_threads() <= earlier_ids:
        return False
    with warnings.catch_warnings(action="ignore"):  # Python warns of a fork beside threads.
        if (process_id := os.fork()) == 0:
            os._exit(0)
    os.waitpid(process_id, 0)
    deadline = time.monotonic() + _SETTLE_TIMEOUT
    while (has_threads := not list_native_threads() <= earlier_ids) and time.monotonic() < deadline:
        time.sleep(0.002)
    return has_threads
