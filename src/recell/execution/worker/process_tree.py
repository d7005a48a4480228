"""The memory of task processes together with the processes that they started."""

import contextlib
from collections.abc import Callable

import psutil

from recell.execution.child.descendants import list_orphans, list_process_trees


def exceeds_memory(task_process_ids: list[int], limit: int) -> bool:
    """Return whether `task_process_ids` and their descendants have more than `limit` resident bytes."""
    root_ids = list(task_process_ids)
    for process_id in task_process_ids:
        with contextlib.suppress(psutil.Error):
            root_ids += list_orphans(process_id, psutil.Process(process_id).ppid())
    process_ids = list_process_trees(root_ids)
    sizes = _measure_processes(process_ids, lambda process: process.memory_info().rss)
    if sum(sizes) <= limit or max(sizes) > limit:
        return sum(sizes) > limit
    # Forked processes share pages. Their proportional sizes count each page once, but are slow to read.
    return sum(_measure_processes(process_ids, _get_proportional_size)) > limit


def _measure_processes(process_ids: list[int], get_size: Callable[[psutil.Process], int]) -> list[int]:
    sizes = []
    for process_id in process_ids:
        with contextlib.suppress(psutil.Error):
            sizes.append(get_size(psutil.Process(process_id)))
    return sizes


def _get_proportional_size(process: psutil.Process) -> int:
    info = process.memory_full_info()
    return int(getattr(info, "pss", info.uss))
