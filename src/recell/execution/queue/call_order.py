"""Chooses the calls of a lease so that consecutive calls of a large map run on the same worker.

A worker caches its large results, and a later map over a slice of them needs a lease for each of their
holders. In arrival order, consecutive calls would all go to different workers. Instead, each worker has a
fraction, which is the same at every queue, and takes the queued calls nearest to that fraction of the map.
Nothing is reserved, so no worker waits for another (journal/lease-count.md).
"""

import bisect
import itertools
from collections.abc import Mapping

from recell.execution.protocol import TaskId
from recell.execution.queue.records import Backlog, Lane, TaskSet, Waiter


def find_nearest_calls(
    lane: Lane, sets: Mapping[TaskId, TaskSet], fraction: float, max_count: int
) -> tuple[Waiter, list[TaskId]]:
    """Return a waiter without a holder, and up to `max_count` of its tasks nearest to `fraction` of `lane`.

    The fraction is of the positions from the oldest unfinished batch on.
    """
    backlog, oldest = lane.backlogs[None], next(iter(lane.batches))
    positions, start = _update_positions(backlog), oldest.call_ids.start + oldest.offset
    target = start + fraction * (lane.position_count - start)
    low = high = bisect.bisect(positions, (target,))
    chosen: Waiter | None = None
    selected: list[tuple[int, TaskId]] = []
    while len(selected) < max_count and high - low < len(positions):
        is_lower = high == len(positions) or (
            low > 0 and target - positions[low - 1][0] < positions[high][0] - target
        )
        item = positions[low - 1 if is_lower else high]
        tasks = sets.get(item[1])
        if waiter := next(filter(backlog.waiters.__contains__, tasks.waiters), None) if tasks else None:
            if chosen and waiter is not chosen:
                break
            chosen = waiter
            selected.append(item)
        low, high = (low - 1, high) if is_lower else (low, high + 1)
    assert chosen is not None
    # The selected calls stay until a later search finds them claimed, because the caller may take fewer.
    positions[low:high] = selected = sorted(set(selected))
    return chosen, list(dict.fromkeys(task_id for _, task_id in selected))


def _update_positions(backlog: Backlog) -> list[tuple[int, TaskId]]:
    """Add the calls of the waiters that have joined `backlog` since the last call."""
    new_waiters = list(itertools.takewhile(lambda item: not item.is_indexed, reversed(backlog.waiters)))
    for waiter in new_waiters:
        waiter.is_indexed, offset = True, waiter.batch.offset
        backlog.positions += [(call.id + offset, task_id) for task_id, call in waiter.calls.items()]
    if new_waiters:
        backlog.positions.sort()
    return backlog.positions
