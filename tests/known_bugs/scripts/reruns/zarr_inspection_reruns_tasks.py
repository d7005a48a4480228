"""Printing a coordinate of an unchunked Zarr dataset executes every task that receives the dataset again.

Symptom: after the user adds the cell `print(dataset.lat.values)`, all tasks execute with "new arguments",
although no value changed and they do not use `lat`. Only what a change affects may rerun.

Trigger: `xr.open_dataset(store, engine="zarr")` without `chunks`. The control opens a netCDF file.

Cause (read): since d0962f10 a filled cache of a Zarr variable is encoded as data, and an
empty one as its location, so the dataset's digest depends on which variables have been read.
"""

# requires: zarr netCDF4

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

TASK_COUNT = 6
WRITE_INPUTS = """
import numpy as np, xarray as xr
dataset = xr.Dataset({"tas": (("time", "x"), np.ones((6, 4)))}, {"lat": ("x", np.arange(4.0))})
dataset.to_zarr("input.zarr")
dataset.to_netcdf("input.nc")
"""
OPEN_CELL = f"""
import os, time, recell, xarray as xr
dataset = xr.open_dataset({"input.nc" if IS_CONTROL else "input.zarr"!r})
"""
TASK_CELL = f"""
@recell.task
def compute_total(dataset, index):
    os.mkdir(f"../ignored/{{index}}-{{time.time_ns()}}")
    return float(dataset.tas[index].sum())

print([compute_total.submit(dataset, index).result() for index in range({TASK_COUNT})])
"""


def run_scenario(workspace):
    def count_executions(*cells):
        workspace.write_notebook("analysis.ipynb", cells)
        workspace.require_command("run", "analysis.ipynb")
        return len(list(workspace.ignored_directory.iterdir()))

    workspace.get_python_output("-c", WRITE_INPUTS)
    require_equal(count_executions(OPEN_CELL, TASK_CELL), TASK_COUNT, "the first run's execution count")
    return TASK_COUNT, count_executions(OPEN_CELL, "print(dataset.lat.values)", TASK_CELL)


run_in(TaskWorkspace, run_scenario)
