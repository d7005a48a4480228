"""Finds the processes that descend from a task process, also after they have left its session or tree.

The fork server is a subreaper, so it adopts every orphan. An orphan's task process is known from a marker
that survives `fork`, `execve` and `setsid`: the soft RLIMIT_LOCKS, which Linux does not enforce.
"""

import contextlib
import os
import resource
import signal
import sys
from collections.abc import Container

_RLIMIT_LOCKS = 10
_MARKER_OFFSET = 1 << 40


def mark_task_process() -> None:
    if sys.platform == "linux":
        with contextlib.suppress(ValueError):  # The hard limit is below the marker.
            hard_limit = resource.getrlimit(_RLIMIT_LOCKS)[1]
            resource.prlimit(0, _RLIMIT_LOCKS, (_MARKER_OFFSET + os.getpid(), hard_limit))


def list_orphans(task_process_id: int, fork_server_id: int) -> list[int]:
    """Return the descendants of `task_process_id` that `fork_server_id` has adopted."""
    children = _list_children(fork_server_id)
    return [child for child in children if child != task_process_id == _get_task_process_id(child)]


def list_process_trees(root_ids: list[int]) -> list[int]:
    """Return `root_ids`, followed by their descendants."""
    process_ids = list(root_ids)
    for parent_id in process_ids:
        process_ids.extend(_list_children(parent_id))
    return process_ids


def kill_descendants(live_task_process_ids: Container[int]) -> None:
    """In the fork server, kill all task processes but `live_task_process_ids`, with their descendants."""
    # A supervisor has the fork server's own marker, which is that of a task if a task started the worker.
    own_marker, killed_ids = _get_task_process_id(0), set[int]()
    while True:
        markers = {child: _get_task_process_id(child) for child in _list_children(os.getpid())}
        root_ids = [
            child
            for child, marker in markers.items()
            if marker not in (0, own_marker) and marker not in live_task_process_ids
        ]
        if not (process_ids := [item for item in list_process_trees(root_ids) if item not in killed_ids]):
            return
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(process_id, signal.SIGKILL)
        killed_ids.update(process_ids)


class SurvivorSearch:
    """Lists the live descendants of this task process. That costs two system calls if it had no child."""

    def __init__(self) -> None:
        # What the reaped children had used when this process last had no descendant.
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)

    def list_commands(self) -> list[str]:
        """Return the command line of each descendant."""
        try:
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except (ChildProcessError, AttributeError):  # macOS lacks `waitid` before Python 3.13.
            if resource.getrusage(resource.RUSAGE_CHILDREN) == self._child_usage:
                return []
        commands: dict[int, str] = {os.getpid(): ""}
        # A process that exits during a pass may leave a child that only the next pass finds.
        while not any(commands.values()):
            process_ids = list_process_trees([os.getpid(), *list_orphans(os.getpid(), os.getppid())])
            if not (new_ids := set(process_ids) - commands.keys()):
                self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
                break
            commands.update((process_id, _read_command(process_id)) for process_id in new_ids)
        return list(filter(None, commands.values()))


def _read_command(process_id: int) -> str:
    """Return "" if the process has exited. The command line of a live one is empty during `execve`."""
    with contextlib.suppress(OSError), open(f"/proc/{process_id}/cmdline", "rb") as file:
        command = os.fsdecode(file.read()).replace("\0", " ").strip()
        return command or os.readlink(f"/proc/{process_id}/exe")
    return ""


def _get_task_process_id(process_id: int) -> int:
    """Return the id of the task process that `process_id` is or descends from, or 0."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            return max(resource.prlimit(process_id, _RLIMIT_LOCKS)[0] - _MARKER_OFFSET, 0)
    return 0


def _list_children(process_id: int) -> list[int]:
    children: list[int] = []
    if not os.path.exists("/proc/thread-self/children"):
        import psutil

        with contextlib.suppress(psutil.Error):  # This reads the status of every process of the machine.
            children += [child.pid for child in psutil.Process(process_id).children()]
        return children
    with contextlib.suppress(OSError):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(OSError), open(f"/proc/{process_id}/task/{thread_id}/children") as file:
                children.extend(map(int, file.read().split()))
    return children
