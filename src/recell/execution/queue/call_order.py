"""Chooses the calls of a lease so that consecutive calls of a large map run on the same worker.

A worker caches its large results, and a later map over a slice of them needs a lease for each of their
holders. In arrival order, consecutive calls would all go to different workers. Instead, each worker has a
fraction, which is the same at every queue, and takes the queued calls nearest to that fraction of the map.
Nothing is reserved, so no worker waits for another (journal/lease-count.md).
"""

import bisect
import itertools
import operator

from recell.execution.protocol import TaskId
from recell.execution.queue.records import Backlog, Waiter

# Only this many of a backlog's oldest waiters are candidates, so a stream of small batches keeps its order.
MAX_CANDIDATE_COUNT = 8

_get_call_id = operator.attrgetter("id")


def find_nearest_calls(backlog: Backlog, fraction: float, max_count: int) -> tuple[Waiter, list[TaskId]]:
    """Return a waiter of `backlog`, and up to `max_count` of its consecutive tasks around `fraction`."""
    waiters = list(itertools.islice(backlog.waiters, MAX_CANDIDATE_COUNT))
    start = min(waiter.batch.call_ids.start + waiter.batch.offset for waiter in waiters)
    stop = max(waiter.batch.call_ids.stop + waiter.batch.offset for waiter in waiters)
    candidates = []
    for waiter in waiters:
        target_id = start + int(fraction * (stop - start)) - waiter.batch.offset
        calls = list(waiter.calls.values())
        next_index = bisect.bisect(calls, target_id, key=_get_call_id)
        for index in range(max(next_index - 1, 0), min(next_index + 1, len(calls))):
            candidates.append((abs(calls[index].id - target_id), waiter, index))
    _, waiter, index = min(candidates, key=operator.itemgetter(0))
    first_index = max(min(index - max_count // 2, len(waiter.calls) - max_count), 0)
    return waiter, list(itertools.islice(waiter.calls, first_index, first_index + max_count))
