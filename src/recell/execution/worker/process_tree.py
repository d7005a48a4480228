"""The memory of a task process together with the processes that it started."""

import contextlib
import glob
import os
from collections.abc import Callable

import psutil


def exceeds_memory(process_id: int, limit: int) -> bool:
    """Return whether `process_id` and its descendants have more than `limit` resident bytes."""
    process_ids = list_process_tree(process_id)
    sizes = _measure_processes(process_ids, lambda process: process.memory_info().rss)
    if sum(sizes) <= limit or max(sizes) > limit:
        return sum(sizes) > limit
    # Forked processes share pages. Their proportional sizes count each page once, but are slow to read.
    return sum(_measure_processes(process_ids, _get_proportional_size)) > limit


def list_process_tree(process_id: int) -> list[int]:
    process_ids = [process_id]
    if not os.path.exists("/proc/thread-self/children"):
        # This reads the status of every process of the machine.
        with contextlib.suppress(psutil.Error):
            process_ids += [child.pid for child in psutil.Process(process_id).children(recursive=True)]
        return process_ids
    for parent_id in process_ids:
        for path in glob.glob(f"/proc/{parent_id}/task/*/children"):
            with contextlib.suppress(OSError), open(path) as file:
                process_ids.extend(map(int, file.read().split()))
    return process_ids


def _measure_processes(process_ids: list[int], get_size: Callable[[psutil.Process], int]) -> list[int]:
    sizes = []
    for process_id in process_ids:
        with contextlib.suppress(psutil.Error):
            sizes.append(get_size(psutil.Process(process_id)))
    return sizes


def _get_proportional_size(process: psutil.Process) -> int:
    info = process.memory_full_info()
    return int(getattr(info, "pss", info.uss))
