"""After an input file is corrected, every run fails if a later cell derived an unlayered Dask value from it.

Promise: a changed input reruns the work that read it, and `recell run` gives the result of a fresh run.
Trigger: one cell opens a chunked dataset. A later cell assigns a lazy value that is not saved by layer:
`dask.delayed(f)(array)`, `to_zarr(compute=False)`, `to_dask_dataframe()`, or an array after
`w[2:5] = other[2:5]`. Then a netCDF file gets other values. That run and every later one exit with 1: "Cell 3
cannot be replayed, because it gives other values each time, and result cannot be loaded". The Jupyter kernel
raises the same error.
Cause (read): the digest of an array that is saved by layer omits the files' content (`omits_file_states`), so
cell 3 is restored. Its own value is pickled whole, with that content's digest (`reduce_file`), and
`restore_file` refuses to load it. The cell records no observation of the file, so its new execution has the
same key and variant, and the old entry wins each time.
Control: the file is not changed.
"""

# cases: default --zarr --dataframe --assignment --kernel

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

WRITE_PROGRAM = """
import numpy as np, xarray as xr
for year in {years}:
    times = np.arange(4) + 4 * year
    xr.Dataset({{"tas": ("time", times * {factor})}}, coords={{"time": times}}).to_netcdf(f"{{year}}.nc")
"""

if "--dataframe" in sys.argv:
    LATER_CELLS = ["result = dataset.to_dask_dataframe()", "print(result.tas.sum().compute())"]
elif "--zarr" in sys.argv:
    LATER_CELLS = [
        "result = dataset.to_zarr('output.zarr', mode='w', compute=False)",
        "result.compute()\nprint(float(xr.open_zarr('output.zarr').tas.sum()))",
    ]
elif "--assignment" in sys.argv:
    LATER_CELLS = [
        "doubled = dataset.tas * 2",
        "result = dataset.tas.copy()\nresult[2:5] = doubled[2:5]",
        "print(float(result.sum()))",
    ]
else:
    LATER_CELLS = ["result = dask.delayed(np.sum)(dataset.tas.data)", "print(result.compute())"]


def write_inputs(years, factor):
    source = WRITE_PROGRAM.format(years=years, factor=factor)
    return lambda site: site.require_process(sys.executable, "-c", source)


if __name__ == "__main__":
    run = Run(
        ["import dask, numpy as np, xarray as xr", "dataset = xr.open_mfdataset('*.nc')", *LATER_CELLS],
        interface="kernel" if "--kernel" in sys.argv else "run",
    )
    compare_with_reference(write_inputs([0, 1], 1.0), run, write_inputs([] if IS_CONTROL else [1], 2.0), run)
