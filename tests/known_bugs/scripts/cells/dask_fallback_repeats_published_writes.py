"""A Dask call that moves to the kernel changes the user's files twice: as a task, and again in the kernel.

Promise: the task's output of such a call is discarded (docs/dask.md#without-a-client).
Trigger: a delayed function receives an array that xarray opened from Zarr, and rewrites a file. It mutates nothing.
A function that does mutate a persisted block has the same effect. One that moves or deletes a file raises
FileNotFoundError.
Cause: client/dask/local/fallback.py reads the reports of mutated operands only after the tasks have finished and
their files are published. It then repeats those calls and their descendants.
Control: the array is not read from Zarr.
"""

import sys

from harness import Run, check_scenarios

ARRAY = "dataset.tasmax.data" if "--control" in sys.argv else "xr.open_zarr('input.zarr').tasmax.data"
CELL = f"""
import shutil
from pathlib import Path
import dask, numpy as np, xarray as xr

dataset = xr.Dataset(dict(tasmax=(("time", "x"), np.ones((6, 4))))).chunk(time=2)
dataset.to_zarr("input.zarr", mode="w", consolidated=False)

def add_to_total(values):
    path = Path("total.txt")
    path.write_text(str(int(path.read_text()) + int(values.sum())))

dask.delayed(add_to_total)({ARRAY}).compute()
shutil.rmtree("input.zarr")
"""
check_scenarios({"zarr": ["echo 100 > total.txt", Run([CELL])]})
