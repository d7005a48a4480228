"""Offers store nodes that share one core a multiple of the load that they can serve, and then none.

    python -m benchmarks.task_overload --factor 2

Each job is a map of new tasks with a keyword of its own, whose results are checked. The peak throughput is
the best of several closed loops. The overload is an open loop, so its backlog grows. A throughput includes
the time to finish the backlog.
Target: 80% of the peak throughput, no new placement or lost claim, and the first waits again afterwards.
"""

import argparse
import collections
import multiprocessing
import os
import re
import signal
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import psutil

import recell
from benchmarks.harness import check_equal, print_record
from benchmarks.store_probes import get_store_statuses, start_patched_cluster
from benchmarks.task_overload_job import create_result
from tests.promises.slowness import slow_down_node
from tests.support.cluster import wait_until

POLL_INTERVAL = 0.01


def run_jobs(task_count: int, duration: float, rate: float, concurrency: int) -> list[tuple[float, float]]:
    """Start `rate` jobs a second, or keep `concurrency` of them running. Return their start and end times."""
    task, pending, intervals = recell.task(create_result), collections.deque(), []
    task.map(range(task_count), salt=time.time()).wait()
    start_time, started_count = time.monotonic(), 0
    while (now := time.monotonic()) < start_time + duration or pending:
        is_due = len(pending) < concurrency or started_count < rate * (now - start_time)
        if is_due := is_due and now < start_time + duration:
            salt, started_count = os.urandom(8), started_count + 1
            pending.append((now, salt, task.map(range(task_count), salt=salt)))
        for _ in range(min(len(pending), 8 if is_due else 500)):
            job_time, salt, refs = job = pending.popleft()
            if refs.done():
                check_equal("a result", refs[-1].result(), create_result(task_count - 1, salt))
                intervals.append((job_time, time.monotonic()))
            else:
                pending.append(job)
        time.sleep(0 if is_due else POLL_INTERVAL)
    return intervals


def pause_node(cluster, duration: float) -> None:
    """Stop store-1 for `duration` seconds once the overload has built up, and time its failover."""

    def count_failovers() -> int:
        return sum(
            path.read_text().count("store-1 is down") for path in cluster.path.glob("logs/store-*.log")
        )

    time.sleep(8)
    first_count, start_time = count_failovers(), time.monotonic()
    os.kill(pid := cluster.get_pid("store-1"), signal.SIGSTOP)
    try:
        wait_until(lambda: count_failovers() > first_count, 120)
        print_record("task_overload", failover_seconds=round(time.monotonic() - start_time, 1))
        time.sleep(max(start_time + duration - time.monotonic(), 0))
    finally:
        os.kill(pid, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--factor", type=float, default=2)
    parser.add_argument("--seconds", type=float, default=30, help="of overload")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--workers", type=int, default=8, help="slots")
    parser.add_argument("--tasks", type=int, default=12, help="per job")
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--step-seconds", type=float, default=0, help="then occupy each node's event loop")
    parser.add_argument("--pause-seconds", type=float, default=0, help="then pause a node under overload")
    options = parser.parse_args()
    with (
        start_patched_cluster(3, options.workers) as cluster,
        ProcessPoolExecutor(options.clients, multiprocessing.get_context("spawn")) as executor,
    ):
        stores = [psutil.Process(item["pid"]) for item in get_store_statuses(cluster).values()]
        for thread in [thread for store in stores for thread in store.threads()]:
            os.sched_setaffinity(thread.id, {options.core})

        def run_phase(name: str, duration: float, rate: float = 0.0, concurrency: int = 0) -> float:
            arguments = (options.tasks, duration, rate / options.clients, concurrency)
            first_cpu_time = sum(sum(store.cpu_times()[:2]) for store in stores)
            futures = [executor.submit(run_jobs, *arguments) for _ in range(options.clients)]
            intervals = [item for future in futures for item in future.result()]
            cpu_time = sum(sum(store.cpu_times()[:2]) for store in stores) - first_cpu_time
            start_time = min(start for start, _ in intervals)
            elapsed = max(end for _, end in intervals) - start_time
            throughput = len(intervals) / max(elapsed, duration)
            metrics = [item["metrics"] for item in get_store_statuses(cluster).values()]
            print_record(
                "task_overload",
                phase=name,
                offered_jobs_per_second=round(len(intervals) / duration, 1),
                jobs_per_second=round(throughput, 1),
                drain_seconds=round(elapsed - duration, 1),
                median_wait_seconds=round(statistics.median(end - start for start, end in intervals), 2),
                store_cpu_share=round(cpu_time / elapsed, 2),
                store_cpu_ms_per_job=round(1000 * cpu_time / len(intervals), 1),
                placement_version=max(item["store_placement_version"] for item in metrics),
                lost_claims=sum(item.get("queue_lost_claims_total", 0) for item in metrics),
            )
            return throughput

        run_phase("before", 5, rate=options.clients)
        peak = max(run_phase(f"closed loop of {count}", 8, concurrency=count) for count in (2, 8, 32))
        throughput = run_phase("overload", options.seconds, rate=options.factor * peak)
        for node in cluster.config.store_nodes if options.step_seconds else ():
            with slow_down_node(cluster, node.id, "loop", options.step_seconds):
                run_phase(f"long step of {node.id}", options.step_seconds + 5, concurrency=2)
        if options.pause_seconds:
            (pauser := threading.Thread(target=pause_node, args=[cluster, options.pause_seconds])).start()
            run_phase("overload with a paused node", options.seconds, rate=options.factor * peak)
            pauser.join()
        run_phase("after", 5, rate=options.clients)
        logs = "".join(path.read_text() for path in cluster.path.glob("logs/store-*.log"))
        down_nodes = re.findall(r"store node (\S+) is down", logs)
        print_record("task_overload", share_of_peak=round(throughput / peak, 2), declared_down=down_nodes)


if __name__ == "__main__":
    main()
