"""Keeps a worker's tasks together within its memory limit."""

from collections.abc import Collection

from recell.execution.worker.lease_run import LeaseRun
from recell.execution.worker.process_tree import exceeds_memory, measure_memory

MEMORY_WATCH_INTERVAL = 0.16


def enforce_memory_limit(runs: Collection[LeaseRun], memory_limit: int) -> None:
    """Beyond `memory_limit`, the task that is furthest above its reservation is killed."""
    process_ids = {run: process_id for run in runs if (process_id := run.get_process_id())}
    if not exceeds_memory(list(process_ids.values()), memory_limit):
        return
    if [run for run in process_ids if run.evict_if_extra()]:
        return
    sizes = {run: measure_memory(process_id) for run, process_id in process_ids.items()}
    run = max(sizes, key=lambda run: sizes[run] - run.reserved_memory)
    # Alone, the task has exceeded the limit, even if it shares some of its pages with the fork server.
    run.kill_for_memory(max(sizes[run], memory_limit if len(sizes) == 1 else 1), memory_limit)
