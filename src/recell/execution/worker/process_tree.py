"""The memory of task processes together with the processes that they started."""

import contextlib
from collections.abc import Callable

import psutil

from recell.execution.child.descendants import list_orphans, list_process_trees


def exceeds_memory(task_process_ids: list[int], limit: int) -> bool:
    """Return whether `task_process_ids` and their descendants have more than `limit` resident bytes."""
    process_ids = _list_processes(task_process_ids)
    sizes = _measure_processes(process_ids, lambda process: process.memory_info().rss)
    if sum(sizes) <= limit or max(sizes) > limit:
        return sum(sizes) > limit
    # Forked processes share pages. Their proportional sizes count each page once, but are slow to read.
    return sum(_measure_processes(process_ids, _get_proportional_size)) > limit


def measure_memory(task_process_id: int) -> int:
    """Return the bytes of `task_process_id` and its descendants, counting a part of each shared page."""
    return sum(_measure_processes(_list_processes([task_process_id]), _get_proportional_size))


def count_oom_kills() -> int:
    """Return how many processes of this machine the kernel has killed for lack of memory."""
    with contextlib.suppress(OSError), open("/proc/vmstat") as file:
        return int(dict(map(str.split, file)).get("oom_kill", 0))
    return 0


def _list_processes(task_process_ids: list[int]) -> list[int]:
    root_ids = list(task_process_ids)
    for process_id in task_process_ids:
        with contextlib.suppress(psutil.Error):
            root_ids += list_orphans(process_id, psutil.Process(process_id).ppid())
    return list_process_trees(root_ids)


def _measure_processes(process_ids: list[int], get_size: Callable[[psutil.Process], int]) -> list[int]:
    sizes = []
    for process_id in process_ids:
        with contextlib.suppress(psutil.Error):
            sizes.append(get_size(psutil.Process(process_id)))
    return sizes


def _get_proportional_size(process: psutil.Process) -> int:
    info = process.memory_full_info()
    return int(getattr(info, "pss", info.uss))
