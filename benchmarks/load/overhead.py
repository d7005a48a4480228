"""Checks the results of an edit of equal tasks, and divides its wait into stages."""

import collections
import math

import recell
from benchmarks.harness import check_equal
from benchmarks.load.tasks import derive_bytes
from recell.client.session import get_session
from recell.execution.protocol import GET_QUEUE_STATUS

Samples = dict[str, list[float]]

FETCH_LENGTH = 10_000


class OverheadRecorder:
    """The overhead assumes that the workers are idle. The stages assume synchronized clocks.

    `overhead_s` is the wait above the tasks' CPU time per slot. It is the sum of `start_s`, until the first
    task starts; `descheduled_s`, per slot, while a running task did not have its core; `idle_s`, per slot,
    without a task; and `commit_s`, after the last task ends. `busy_slots` has one sample per second.
    """

    def __init__(self, task_seconds: float, result_size: int) -> None:
        store = get_session().store
        workers = store.run(store.client.call_any(GET_QUEUE_STATUS, None)).workers
        self._slot_count = sum(worker.slot_count for worker in workers)
        self._task_seconds = task_seconds
        self._result_size = result_size
        self.samples: Samples = collections.defaultdict(list, slots=[self._slot_count])

    def record_edit(self, refs: recell.RefList, salt: str, start_time: float, wait: float) -> None:
        """`refs` are the results of `time_production`, for an edit that began at the Unix `start_time`."""
        intervals = []
        for offset in range(0, len(refs), FETCH_LENGTH):
            for key, (data, start, end) in enumerate(refs[offset : offset + FETCH_LENGTH].result(), offset):
                check_equal("result", data, derive_bytes(salt, key, self._result_size))
                intervals.append((start - start_time, end - start_time))
        parallelism = min(self._slot_count, len(refs))
        cpu_time = len(refs) * self._task_seconds / parallelism
        running_time = sum(end - start for start, end in intervals) / parallelism
        first_start, last_end = min(start for start, _ in intervals), max(end for _, end in intervals)
        for name, value in {
            "wait_s": wait,
            "overhead_s": wait - cpu_time,
            "start_s": first_start,
            "descheduled_s": running_time - cpu_time,
            "idle_s": last_end - first_start - running_time,
            "commit_s": wait - last_end,
        }.items():
            self.samples[name].append(round(value, 3))
        busy_counts = collections.Counter(
            second for start, end in intervals for second in range(math.ceil(start), math.ceil(end))
        )
        self.samples["busy_slots"] += [busy_counts[second] for second in range(math.ceil(wait))]
