"""A task gets other values of a Zarr variable than its notebook holds in memory, in the first run.

Promise: a task's arguments are captured at the call, and `recell run` gives the result of a fresh run.
Trigger: a cell opens a store with `xr.open_dataset(store, engine="zarr")` and reads a variable, which xarray
then keeps in memory. The next cell writes the store again with other values. The notebook still sums the old
dataset to 4, but a task that receives it, or a Dask graph of its `chunk()`, gives the new store's 28.
Former cause: `_reduce_cache` in fingerprint/adapters/xarray_cache.py sends the lazy source in place of the
data if `CachedData.equals_source()`. That compares the source's digest, which for Zarr covers only the path
and the metadata, so it holds after any change of the chunks.
Control: the store is not written again.
"""

# cases: default --dask
# requires: zarr

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

WRITE_CELL = "xr.Dataset({{'tas': ('time', np.full(4, {value}))}}).to_zarr('model.zarr', mode='w');"
TASK_CELL = """
@recell.task
def compute_total(dataset):
    return float(dataset.tas.sum())

total = compute_total.submit(previous).result()
"""
CELLS = [
    "import numpy as np, recell, xarray as xr",
    WRITE_CELL.format(value=1.0),
    "previous = xr.open_dataset('model.zarr', engine='zarr')\nprint(float(previous.tas.mean()))",
    "pass" if IS_CONTROL else WRITE_CELL.format(value=7.0),
    "total = float(previous.chunk(2).tas.sum())" if "--dask" in sys.argv else TASK_CELL,
    "print(total, float(previous.tas.sum()))",
]

if __name__ == "__main__":
    compare_with_reference(Run(CELLS))
