"""Lazy variables over many small netCDF files cross ten cells, and then a threshold is edited.

Prints the time of each cell under `recell run`, in the recell kernel and in ipykernel, and how long an edit
waits until any process opens an input file. That is null for an edit that reads only saved blocks.
Every answer is checked against numpy.
"""

import argparse
import ctypes
import os
import sys
import threading
import time
from pathlib import Path

import netCDF4
import numpy as np

from benchmarks.harness import (
    check_equal,
    print_record,
    run_with_empty_cache,
    start_cluster,
    write_notebook,
)
from tests.support.kernels import start_kernel

FILE_SHAPE = (5, 32, 32)
_IN_OPEN = 0x20


def list_cells(threshold: float) -> list[str]:
    return [
        "import numpy as np, xarray as xr",
        "dataset = xr.open_mfdataset('data/*.nc', chunks={'lat': 16, 'lon': 16})",
        "celsius = dataset.tas - 273.15",
        "mean = celsius.mean('time')",
        "anomaly = celsius - mean",
        "score = anomaly / celsius.std('time')",
        f"threshold = {threshold}",
        "is_hot = score > threshold",
        "hot_days = is_hot.sum('time')",
        "np.save('hot_days.npy', hot_days.values)",
    ]


def write_inputs(directory: Path, file_count: int) -> np.ndarray:
    """Write the files, and return the `score` of the notebook."""
    directory.mkdir()
    values = np.random.default_rng().normal(290, 5, (file_count, *FILE_SHAPE))
    for index, block in enumerate(values):
        with netCDF4.Dataset(directory / f"{index:05}.nc", "w") as dataset:
            for name, length in zip(("time", "lat", "lon"), FILE_SHAPE, strict=True):
                dataset.createDimension(name, length)
            dataset.createVariable("time", "i8", "time")[:] = np.arange(len(block)) + index * len(block)
            dataset.createVariable("tas", "f8", ("time", "lat", "lon"))[:] = block
    days = values.reshape(-1, *FILE_SHAPE[1:])
    return (days - days.mean(axis=0)) / days.std(axis=0)


def watch_first_open(directory: Path) -> list[float]:
    """Return a list that receives the seconds from now until a file in `directory` is opened."""
    library, seconds, start_time = ctypes.CDLL(None), [], time.monotonic()
    descriptor = library.inotify_init()
    library.inotify_add_watch(descriptor, os.fsencode(directory), _IN_OPEN)

    def read_events() -> None:
        while b".nc" not in os.read(descriptor, 4096):
            pass
        seconds.append(round(time.monotonic() - start_time, 2))
        os.close(descriptor)

    threading.Thread(target=read_events, daemon=True).start()
    return seconds


def time_kernel(kernel_name: str, directory: Path, environment: dict, run_index: int) -> list[list[float]]:
    """Return the seconds of each cell that extends the dataset, for three different analyses."""
    imports, opening, *cells = list_cells(1.5)[:-1]
    seconds = []
    with start_kernel(directory, environment, kernel_name) as kernel:
        for source in (imports, opening):
            kernel.client.execute_interactive(source, output_hook=lambda message: None)
        for index in range(3):
            seconds.append([])
            for source in cells:
                start_time = time.monotonic()
                kernel.execute_cell(source.replace("273.15", f"273.15{run_index}{index + 1}"))
                seconds[-1].append(round(time.monotonic() - start_time, 3))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--edits", type=int, default=3)
    parser.add_argument("--kernel-runs", type=int, default=1)
    options = parser.parse_args()
    with start_cluster(3, options.workers) as root:
        (directory := root / "project").mkdir()
        scores = write_inputs(directory / "data", options.files)
        environment = {"RECELL_CLUSTER": str(root / "cluster/cluster.toml")}
        for index in range(1 + options.edits):
            threshold = 1.5 + index / 16
            write_notebook(directory / "analysis.ipynb", list_cells(threshold))
            first_open_s = watch_first_open(directory / "data") if index else []
            seconds, report = run_with_empty_cache(directory / "analysis.ipynb", sys.executable, environment)
            expected = (scores > threshold).sum(axis=0)
            check_equal("hot days", np.load(directory / "hot_days.npy").tolist(), expected.tolist())
            cell_s = [round(cell["wall_s"], 2) for cell in report["cells"]]
            print_record(
                "edit" if index else "first_run",
                wall_s=round(seconds, 2),
                first_open_s=next(iter(first_open_s), None),
                cell_s=cell_s,
            )
        for index in range(options.kernel_runs):
            for kernel_name in ("python3", "recell"):
                print_record(
                    "kernel",
                    kernel=kernel_name,
                    cell_s=time_kernel(kernel_name, directory, environment, index),
                )


if __name__ == "__main__":
    main()
