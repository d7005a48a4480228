"""Keeps the calls of other threads and programs out of the staging area of a replay, which is discarded."""

import contextlib
import enum
import os

from recell.tracing.locations.paths import is_covered
from recell.tracing.recording.policy import ConcurrentWork
from recell.tracing.seccomp.call import Call


class CallOwner(enum.Enum):
    REPLAY = enum.auto()
    CONCURRENT_WORK = enum.auto()
    UNKNOWN = enum.auto()


def find_call_owner(work: ConcurrentWork, call: Call, is_earlier_program: bool) -> CallOwner:
    """A pool or a new thread may work for either side, so the paths of its `call` decide."""
    if call.thread_id in work.thread_ids:
        return CallOwner.CONCURRENT_WORK
    if call.thread_id == work.replay_thread_id or not (work.has_busy_thread or is_earlier_program):
        return CallOwner.REPLAY
    if not _names_output(work, call):
        return CallOwner.CONCURRENT_WORK
    return CallOwner.UNKNOWN if work.has_busy_thread else CallOwner.REPLAY


def _names_output(work: ConcurrentWork, call: Call) -> bool:
    for index in call.list_path_indices():
        with contextlib.suppress(OSError, ValueError):  # The kernel reports an invalid argument.
            path, directory = call.read_path(index)
            if is_covered(os.path.realpath(os.path.join(directory, path)), work.output_paths):
                return True
    return False
