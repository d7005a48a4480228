"""Common ways of running tasks, beside joblib.Memory and dask.distributed, with pools already started.

Each pattern runs on new arguments ("cold") and then again ("warm"). Dask keeps no results, so it runs once.
"""

import argparse
import contextlib
import functools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy

from benchmarks import pattern_tasks as tasks
from benchmarks.harness import print_record, start_cluster, summarize_samples

Function = Callable[[Any], Any]


class Pattern(NamedTuple):
    """`task_count` arguments go through each of `stages`, by `style`, in `call_count` consecutive calls."""

    stages: Sequence[Function]
    task_count: int
    style: str = "map"
    call_count: int = 1


PATTERNS = {
    "read_text": Pattern([tasks.read_text], 4000),
    "read_array": Pattern([tasks.read_array], 4000),
    "read_netcdf": Pattern([tasks.read_netcdf], 1000),
    "read_netcdf_in_fresh_process": Pattern([tasks.read_netcdf_in_fresh_process], 200),
    "result_16kb": Pattern([functools.partial(tasks.create_field, 4000)], 10_000),
    "result_100kb": Pattern([functools.partial(tasks.create_field, 25_000)], 2000),
    "result_1mb": Pattern([functools.partial(tasks.create_field, 250_000)], 200),
    "result_10mb": Pattern([functools.partial(tasks.create_field, 2_500_000)], 24),
    "result_data_array": Pattern([tasks.create_data_array], 2000),
    "dependent_maps": Pattern(
        [functools.partial(tasks.create_field, 25_000), tasks.compute_anomaly, tasks.find_maximum], 1000
    ),
    "submit_loop": Pattern([tasks.increment], 2000, "submit"),
    "executor": Pattern([tasks.increment], 2000, "executor"),
    "small_maps": Pattern([tasks.increment], 1000, call_count=50),
    "single_calls": Pattern([tasks.increment], 50, "submit", call_count=50),
}
Runner = Callable[[Pattern, Sequence[int]], list]


@contextlib.contextmanager
def start_recell(worker_count: int) -> Iterator[Runner]:
    import recell
    from recell.client.session import close_session

    def run_pattern(pattern: Pattern, values: Any) -> list:
        if pattern.style == "map":
            for function in pattern.stages:
                values = recell.task(function).map(values)
            return values.result()
        task = recell.task(*pattern.stages)
        submit = (
            task.submit if pattern.style == "submit" else functools.partial(recell.Executor().submit, task)
        )
        return [future.result() for future in list(map(submit, values))]

    with start_cluster(3, worker_count) as directory:
        recell.connect(directory / "cluster" / "cluster.toml")
        yield run_pattern
        close_session()


@contextlib.contextmanager
def start_joblib(worker_count: int) -> Iterator[Runner]:
    from joblib import Parallel, delayed

    def run_pattern(pattern: Pattern, values: Any) -> list:
        for function in pattern.stages:
            values = parallel(delayed(tasks.call_with_joblib_cache)(function, value) for value in values)
        return values

    with Parallel(worker_count) as parallel:
        yield run_pattern


@contextlib.contextmanager
def start_dask(worker_count: int) -> Iterator[Runner]:
    from distributed import Client

    def run_pattern(pattern: Pattern, values: Any) -> list:
        if pattern.style == "map":
            for function in pattern.stages:
                values = client.map(function, values)
            return client.gather(values)
        if pattern.style == "submit":
            return client.gather([client.submit(*pattern.stages, value) for value in values])
        executor = client.get_executor()
        return [future.result() for future in [executor.submit(*pattern.stages, value) for value in values]]

    with Client(n_workers=worker_count, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
        yield run_pattern


TOOLS = {"recell": start_recell, "joblib": start_joblib, "dask": start_dask}


def time_pattern(run_pattern: Runner, pattern: Pattern, numbers: Sequence[int]) -> float:
    start = time.perf_counter()
    parts = [
        run_pattern(pattern, numbers[index :: pattern.call_count]) for index in range(pattern.call_count)
    ]
    seconds = time.perf_counter() - start
    for index in random.sample(range(len(numbers)), 10):
        expected = functools.reduce(lambda value, function: function(value), pattern.stages, numbers[index])
        numpy.testing.assert_array_equal(
            parts[index % pattern.call_count][index // pattern.call_count], expected
        )
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS))
    parser.add_argument("--tools", nargs="+", choices=TOOLS, default=list(TOOLS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    options = parser.parse_args()
    for tool in options.tools:
        with tasks.enter_input_directory(), TOOLS[tool](options.workers) as run_pattern:
            for name in options.patterns:
                pattern, first_number = PATTERNS[name], random.randrange(2**30)
                # This lets every worker import the pattern's libraries.
                run_pattern(
                    Pattern([tasks.wait_for_imports], 0),
                    range(first_number, first_number + 2 * options.workers),
                )
                samples: dict[str, list[float]] = {"cold": []} if tool == "dask" else {"cold": [], "warm": []}
                for _ in range(options.repeats):
                    first_number += pattern.task_count
                    numbers = range(first_number, first_number + pattern.task_count)
                    for seconds in samples.values():
                        seconds.append(time_pattern(run_pattern, pattern, numbers))
                print_record(
                    name, tool=tool, **{phase: summarize_samples(samples[phase]) for phase in samples}
                )


if __name__ == "__main__":
    main()
