"""T1 to T3: a map of many tasks, cold, unchanged and with 1% of the arguments changed.

Each phase is a new process. The time runs from the first submit to the last fetched result. It includes
recell's connection and joblib's pool start, and excludes imports and the start of either cluster.
"""

import contextlib
import json
import os
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.harness import check_equal, run_timed
from benchmarks.one_machine import fanout_tasks
from benchmarks.one_machine.cpu_times import print_cpu_times


def measure_fanout(
    root: Path, tools: list[str], noop_task_count: int, cpu_task_count: int, worker_count: int
) -> Iterator[tuple[str, float]]:
    log_path = root / "logs" / "fanout.log"
    for workload, target, task_count in (("noop", "T1", noop_task_count), ("cpu", "T2", cpu_task_count)):
        first_number = random.randrange(2**40)
        for tool in [tool for tool in tools if tool in _RUNNERS]:
            phases = {"cold": task_count, "unchanged": 0, "changed": len(range(0, task_count, 100))}
            for phase, execution_count in list(phases.items())[: 1 if tool in ("dask", "loop") else None]:
                log_path.write_bytes(b"")
                os.sync()
                arguments = [tool, workload, phase, first_number, task_count, worker_count, str(log_path)]
                with print_cpu_times(root) if tool == "recell" else contextlib.nullcontext():
                    _, output = run_timed([sys.executable, "-m", __name__, json.dumps(arguments)], {})
                check_equal(f"{tool} {workload} {phase} executions", log_path.stat().st_size, execution_count)
                yield f"{target if phase == 'cold' else 'T3'}/{workload}/{phase}/{tool}", float(output)


def _run_recell(numbers: list[int], worker_count: int, **keywords: str) -> tuple[float, list]:
    from recell import task

    start = time.perf_counter()
    results = task(fanout_tasks.run_task).map(numbers, **keywords).result()
    return time.perf_counter() - start, results


def _run_joblib(numbers: list[int], worker_count: int, **keywords: str) -> tuple[float, list]:
    from joblib import Parallel, delayed

    cache_directory = keywords["log_path"] + ".joblib"
    # Saving the function's source first keeps the workers from racing to write it.
    fanout_tasks.create_joblib_function(cache_directory).check_call_in_cache(0, **keywords)
    start = time.perf_counter()
    calls = (delayed(fanout_tasks.run_joblib_task)(cache_directory, number, **keywords) for number in numbers)
    results = Parallel(worker_count)(calls)
    return time.perf_counter() - start, results


def _run_dask(numbers: list[int], worker_count: int, **keywords: str) -> tuple[float, list]:
    from distributed import Client

    with Client(n_workers=worker_count, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
        start = time.perf_counter()
        results = client.gather(client.map(fanout_tasks.run_task, numbers, batch_size=1000, **keywords))
        return time.perf_counter() - start, results


def _run_loop(numbers: list[int], worker_count: int, **keywords: str) -> tuple[float, None]:
    """The roofline: the mean time of processes that each run an equal share and drop the results."""
    import multiprocessing

    with multiprocessing.Pool(worker_count) as pool:
        shares = [(numbers[index::worker_count], keywords) for index in range(worker_count)]
        return sum(pool.starmap(_time_share, shares, chunksize=1)) / worker_count, None


def _time_share(numbers: list[int], keywords: dict[str, str]) -> float:
    start = time.perf_counter()
    for number in numbers:
        fanout_tasks.run_task(number, **keywords)
    return time.perf_counter() - start


_RUNNERS = {"loop": _run_loop, "recell": _run_recell, "joblib": _run_joblib, "dask": _run_dask}


def _run_phase(
    tool: str, workload: str, phase: str, first_number: int, task_count: int, worker_count: int, log_path: str
) -> float:
    numbers = list(range(first_number, first_number + task_count))
    if phase == "changed":
        numbers[::100] = [number + task_count for number in numbers[::100]]
    seconds, results = _RUNNERS[tool](numbers, worker_count, workload=workload, log_path=log_path)
    expected = [fanout_tasks.compute_expected(workload, number) for number in numbers]
    check_equal("results are right", tool == "loop" or results == expected, True)
    return seconds


if __name__ == "__main__":
    print(_run_phase(*json.loads(sys.argv[1])))
