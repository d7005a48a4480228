"""`to_netcdf(compute=False).compute()` runs the whole upstream graph in the kernel and saves no task.

Trigger: xarray's documented way to write with a progress bar. The user function above the write executes
    serially in the kernel, with or without a `Client`. After one of four input files is replaced, it
    executes for all four blocks. With --zarr, `to_zarr(compute=False)` after a rechunk calls it 7 times
    for 4 blocks, in the first run and again after the replacement.
Cause: xarray wraps the write in `dask.delayed`. client/dask/graph/source.py then treats the user function
    and the write as one operation (inferred from the task names). It moves to the kernel as a whole,
    because it holds the netCDF lock or is judged to mutate its argument.
Control: the same write without `compute=False`.
"""

# cases: default --zarr

import sys

from tests.support.scenarios.climate_data import WRITE_ARCHIVE
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

REPLACE_INPUT = 'import xarray as xr\n(xr.load_dataset("data/tas_2004.nc") + 1).to_netcdf("data/tas_2004.nc")'


def run_scenario(project, is_control):
    author = project.create_site("author")
    call_directory = project.root / "calls"
    call_directory.mkdir()
    author.environment["RECELL_IGNORE_PATHS"] = str(call_directory)
    write = (
        'chunk(time=365).to_zarr("smoothed.zarr", mode="w"'
        if "--zarr" in sys.argv
        else 'to_netcdf("smoothed.nc"'
    )
    cells = [
        "import os, time\nimport numpy as np, xarray as xr",
        f"""
        def smooth(block):
            os.mkdir(f"{call_directory}/{{time.time_ns()}}")
            time.sleep(0.3)
            return (block + np.roll(block, 1, axis=-1)) / 2
        """,
        'tas = xr.open_mfdataset("data/*.nc").tas',
        'smoothed = xr.apply_ufunc(smooth, tas, dask="parallelized", output_dtypes=[float])',
        f"smoothed.{write});" if is_control else f"smoothed.{write}, compute=False).compute();",
    ]
    author.run_plain(WRITE_ARCHIVE)
    author.run_notebook(cells).check_success()
    first_count = len(list(call_directory.iterdir()))
    author.run_plain(REPLACE_INPUT)
    author.run_notebook().check_success()
    second_count = len(list(call_directory.iterdir())) - first_count
    template = "{} calls of smooth in the first run, {} after one file was replaced"
    return template.format(4, 1), template.format(first_count, second_count)


run_in(Sites, run_scenario, IS_CONTROL)
