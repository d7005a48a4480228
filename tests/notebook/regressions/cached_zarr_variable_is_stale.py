"""The second cell that reads a variable of an unchunked Zarr dataset misses a change of its chunks.

Promise: a changed input reruns the work that read it, so no stale answer is served.
Trigger: `xr.open_dataset(store, engine="zarr")`, without `chunks`. Cell 3 takes a variable's mean, which
fills xarray's memory cache. Cell 4 counts its values above a threshold. Then the store gets other values,
from another program or, with --parameter, from an edit of cell 1, which writes it. Cell 3 executes and prints
the new mean, but cell 4 is restored with the old count. The run exits with 0. A store on S3 does the same.
Former cause: `_reduce_cache` in fingerprint/adapters/xarray_cache.py encodes a filled cache as its lazy
source. A netCDF source has the file's digest, but a Zarr source has only its path, and relies on observed
chunk reads. Cell 4 gets the data from memory and opens no chunk, and `LazyArrayMonitor._read_data` adds no
dependency for a cache hit.
Control: the dataset is opened with `cache=False`.
"""

# cases: default --parameter --kernel
# requires: zarr

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

WRITE_PROGRAM = """
import numpy as np, xarray as xr
xr.Dataset({{"tas": ("time", np.arange(8.0) * {factor})}}).to_zarr("model.zarr", mode="w");
"""
CELLS = [
    f"dataset = xr.open_dataset('model.zarr', engine='zarr'{', cache=False' * IS_CONTROL})",
    "print(float(dataset.tas.mean()))",
    "print(int((dataset.tas > 5).sum()))",
]


def write_store(factor):
    return lambda site: site.require_process(sys.executable, "-c", WRITE_PROGRAM.format(factor=factor))


if __name__ == "__main__":
    if "--parameter" in sys.argv:
        compare_with_reference(*(Run([WRITE_PROGRAM.format(factor=factor), *CELLS]) for factor in (1, 2)))
    else:
        run = Run(["import xarray as xr", *CELLS], interface="kernel" if "--kernel" in sys.argv else "run")
        compare_with_reference(write_store(1), run, write_store(2), run)
