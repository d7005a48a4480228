"""Slot time of tasks that read a file, beside a plain loop."""

import argparse
import linecache
import os
import time

import numpy
import xarray

import recell
from benchmarks.harness import check_equal, print_record, start_cluster, summarize_samples
from recell.client.session import close_session


def read_text(index: int) -> int:
    with open("input.txt") as file:
        return int(file.read()) + index


def read_array(index: int) -> float:
    return float(numpy.load("input.npy").mean()) + index


def read_netcdf(index: int) -> float:
    with xarray.open_dataset("input.nc") as dataset:
        return float(dataset["tas"].mean("time").sum()) + index


def read_netcdf_in_fresh_process(index: int) -> float:
    """`linecache` stands for any library that may cache files, so that the process is not reused."""
    linecache.clearcache()
    return read_netcdf(index)


def write_inputs() -> None:
    field = numpy.random.default_rng().random((30, 32, 32), dtype="float32")
    with open("input.txt", "w") as file:
        file.write("1")
    numpy.save("input.npy", field)
    times = numpy.arange("2000-01-01", "2000-01-31", dtype="datetime64[D]")
    xarray.Dataset({"tas": (("time", "y", "x"), field)}, {"time": times}).to_netcdf("input.nc")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=200)
    parser.add_argument("--workers", type=int, default=1)
    options = parser.parse_args()
    with start_cluster(3, options.workers) as directory:
        os.chdir(directory)
        write_inputs()
        recell.connect(directory / "cluster" / "cluster.toml")
        for function in (read_text, read_array, read_netcdf, read_netcdf_in_fresh_process):
            task = recell.task(function)
            task.map(range(-3 * options.workers, 0)).result()
            function(0)
            plain_times, slot_times = [], []
            for start in range(0, 3 * options.tasks, options.tasks):
                indexes = range(start, start + options.tasks)
                start_time = time.perf_counter()
                expected = list(map(function, indexes))
                middle_time = time.perf_counter()
                check_equal("results", task.map(indexes).result(), expected)
                slot_times.append((time.perf_counter() - middle_time) * 1e3 * options.workers / options.tasks)
                plain_times.append((middle_time - start_time) * 1e3 / options.tasks)
            print_record(
                function.__name__,
                plain_ms=summarize_samples(plain_times),
                slot_ms=summarize_samples(slot_times),
            )
        close_session()
        os.chdir(directory.parent)


if __name__ == "__main__":
    main()
