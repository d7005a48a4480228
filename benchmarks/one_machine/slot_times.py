"""Divides the time of T2 above its bound into stages, from timestamps that each task puts in its result."""

import argparse
import collections
import itertools
import os
import random
import struct
import time

import recell
from benchmarks.harness import print_record, start_cluster
from benchmarks.one_machine import fanout_tasks
from recell.client.session import close_session
from recell.client.task import Task

# The process id, then the wall and CPU time at the start, after the traced `open` and at the end.
TIMESTAMP_FORMAT = "7d"
# A process that was off its core for this long between two tasks waited for a lease.
MIN_LEASE_GAP = 1e-4


def run_task(number: int, log_path: str) -> bytes:
    start = time.perf_counter(), time.thread_time()
    fanout_tasks.log_execution(log_path)
    logged = time.perf_counter(), time.thread_time()
    result = random.Random(number).randbytes(fanout_tasks.RESULT_SIZE)
    while True:
        end = time.perf_counter(), time.thread_time()
        stamped = struct.pack(TIMESTAMP_FORMAT, os.getpid(), *start, *logged, *end) + result
        if end[1] - start[1] >= fanout_tasks.CPU_SECONDS:
            return stamped


def sum_stages(results: list[bytes], start_time: float, end_time: float) -> dict[str, float]:
    """Return the seconds of each stage, summed over the task processes."""
    stages: dict[str, float] = collections.defaultdict(float)
    rows = sorted(struct.unpack_from(TIMESTAMP_FORMAT, result) for result in results)
    for _, group in itertools.groupby(rows, lambda row: row[0]):
        tasks = [row[1:] for row in group]
        stages["before_first_task"] += tasks[0][0] - start_time
        for start, start_cpu, logged, logged_cpu, end, end_cpu in tasks:
            stages["supervisor"] += (logged - start) - (logged_cpu - start_cpu)
            stages["preempted"] += (end - logged) - (end_cpu - logged_cpu)
            stages["task_overrun"] += end_cpu - start_cpu - fanout_tasks.CPU_SECONDS
        for (*_, end, end_cpu), (start, start_cpu, *_) in itertools.pairwise(tasks):
            is_new_lease = (start - end) - (start_cpu - end_cpu) >= MIN_LEASE_GAP
            stages["between_leases" if is_new_lease else "between_tasks"] += start - end
        stages["after_last_task"] += end_time - tasks[-1][-2]
    return stages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=12)
    options = parser.parse_args()
    with start_cluster(3, options.workers) as root:
        (log_path := root / "executions.log").touch()
        os.environ["RECELL_IGNORE_PATHS"] = str(log_path)
        numbers = random.sample(range(2**40), options.tasks)
        start_time = time.perf_counter()
        recell.connect(root / "cluster" / "cluster.toml")
        results = Task(run_task).map(numbers, log_path=str(log_path)).result()
        stages = sum_stages(results, start_time, time.perf_counter())
        close_session()
    stages["total"] = sum(stages.values())
    print_record(
        "T2/stages", **{name: round(seconds / options.workers, 3) for name, seconds in stages.items()}
    )


if __name__ == "__main__":
    main()
