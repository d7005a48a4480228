"""The tasks of task_patterns.py, and their input files."""

import contextlib
import functools
import linecache
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy
import xarray

FILE_COUNT = 100


@contextlib.contextmanager
def enter_input_directory() -> Iterator[None]:
    times = numpy.arange("2000-01-01", "2000-01-31", dtype="datetime64[D]")
    with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as directory, contextlib.chdir(directory):
        for index in range(FILE_COUNT):
            field = numpy.random.default_rng().random((30, 32, 32), dtype="float32")
            Path(f"{index}.txt").write_text(str(field.max()))
            numpy.save(f"{index}.npy", field)
            xarray.Dataset({"tas": (("time", "y", "x"), field)}, {"time": times}).to_netcdf(f"{index}.nc")
        yield


def wait_for_imports(number: int) -> None:
    read_netcdf(number)
    time.sleep(0.1)


def increment(number: int) -> int:
    return number + 1


def read_text(number: int) -> float:
    with open(f"{number % FILE_COUNT}.txt") as file:
        return float(file.read()) + number


def read_array(number: int) -> float:
    return float(numpy.load(f"{number % FILE_COUNT}.npy").mean()) + number


def read_netcdf(number: int) -> float:
    with xarray.open_dataset(f"{number % FILE_COUNT}.nc") as dataset:
        return float(dataset["tas"].mean("time").sum()) + number


def read_netcdf_in_fresh_process(number: int) -> float:
    """`linecache` stands for any library that may cache files, so that recell does not reuse the process."""
    linecache.clearcache()
    return read_netcdf(number)


def create_field(length: int, number: int) -> numpy.ndarray:
    return numpy.random.default_rng(number).random(length, dtype="float32")


def compute_anomaly(field: numpy.ndarray) -> numpy.ndarray:
    return field - field.mean()


def find_maximum(field: numpy.ndarray) -> float:
    return float(field.max())


def create_data_array(number: int) -> xarray.DataArray:
    coordinates = {"y": numpy.arange(32.0), "x": numpy.arange(32.0)}
    return xarray.DataArray(create_field(1024, number).reshape(32, 32), coordinates, attrs={"units": "K"})


@functools.cache
def create_joblib_function(function: Callable[..., Any]) -> Callable[..., Any]:
    import joblib

    return joblib.Memory("joblib", verbose=0).cache(function)


def call_with_joblib_cache(function: Callable[[Any], Any], argument: Any) -> Any:
    call = functools.partial(function, argument)  # This flattens a `function` that is a partial.
    return create_joblib_function(call.func)(*call.args)
