"""Threads that other code started before the tracer, such as those of `sitecustomize`.

A seccomp filter is inherited from the creating thread, so the calls of these threads and of their descendants
are not intercepted. Filtering every thread of the process would slow down the engine's own. Instead, work
during which such a thread was active is not reused.
"""

import contextlib
import itertools
import os
import threading
import time

from recell.formats.isolated_threads import THREAD_NAME
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_untraced
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.scope import suspend_tracing

# Linux encodes the CPU clock of a thread as the complement of its id, followed by these three bits.
_THREAD_CLOCK_BITS = 0b110


class EarlyThreads:
    """Create it on the filtered thread. `names` is by native id, and empty for a thread unknown to Python."""

    def __init__(self) -> None:
        self.names: dict[int, str] = {}
        self._activities: dict[int, object] = {}
        self._known_ids = {threading.get_native_id()}
        thread_ids, engine_ids = _list_thread_ids(), _list_engine_ids()
        # A native thread that follows the engine's first one belongs to its event loop or its hash function.
        later_ids = set(itertools.dropwhile(lambda item: item not in engine_ids, thread_ids))
        self._known_ids |= later_ids.difference(thread.native_id for thread in threading.enumerate())
        self._add_new_threads()

    def record_activities(self) -> None:
        self._activities = {thread_id: self._read_activity(thread_id) for thread_id in self.names}

    def list_volatile_reasons(self) -> list[str]:
        """Return a reason for each thread that has been active since `record_activities`."""
        reasons = [
            f"overlapped with the thread {self.names[thread_id] or thread_id}, whose reads cannot be observed"
            for thread_id, activity in self._activities.items()
            if self._read_activity(thread_id) != activity
        ]
        if reasons:  # Any new thread may be a descendant.
            self._add_new_threads()
        return reasons

    def _add_new_threads(self) -> None:
        names = {thread.native_id: thread.name for thread in threading.enumerate()}
        for thread_id in set(_list_thread_ids()) - self._known_ids - _list_engine_ids():
            self._known_ids.add(thread_id)
            with contextlib.suppress(OSError):
                if not read_untraced(f"/proc/self/task/{thread_id}/comm").startswith((b"ZMQbg", THREAD_NAME)):
                    self.names[thread_id] = names.get(thread_id, "")

    def _read_activity(self, thread_id: int) -> object:
        """A native thread counts only if it reads, because those of BLAS use CPU time in any numeric work."""
        with contextlib.suppress(OSError):
            if self.names[thread_id]:
                return time.clock_gettime_ns(~thread_id << 3 | _THREAD_CLOCK_BITS)
            return read_untraced(f"/proc/self/task/{thread_id}/io").partition(b"\n")[0]
        return None


def _list_thread_ids() -> list[int]:
    """Return the ids in the order of creation, or none without /proc."""
    with suspend_tracing(), contextlib.suppress(OSError):
        return list(map(int, os.listdir("/proc/self/task")))
    return []


def _list_engine_ids() -> set[int | None]:
    return {thread.native_id for thread in threading.enumerate() if _is_engine_thread(thread)}


def _is_engine_thread(thread: threading.Thread) -> bool:
    package = get_package(getattr(getattr(thread, "_target", None), "__module__", type(thread).__module__))
    return thread.name.startswith(("recell-", "coordinator")) or package in ENGINE_PACKAGES - {"__main__"}
