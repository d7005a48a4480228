"""A lazy Zarr array from `load_checkpoint` silently gives fill values for chunks that exist and never changed.

Trigger: xarray's recipe for distributed writes. A cell creates an empty store with `to_zarr(compute=False)`, its
    regions are written, and a later cell opens it and reads the first time step. A script then loads that variable.
    default: tasks write the regions, and each appends a line to a log file.
    --lock: tasks write them while holding a `distributed.Lock`.
    --other-process: in a Jupyter kernel, a program outside it, such as a batch job, writes them between two cells.
    In the notebook, the variable has all values. In the script, every chunk that the notebook did not read is NaN.
Cause: every file that no cell's effects listed, in a directory that a cell created, was taken to be absent.
Control: the cell itself writes the regions.
"""

# cases: default --lock --other-process

import sys
import time

from tests.support.scenarios.checkpoint_values import READER_PRELUDE, judge_outcome
from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL, require_condition, require_equal, require_within
from tests.support.scenarios.workspace import run_in

DEFINITIONS = """
import dask.array as da, numpy as np, xarray as xr
def write_region(index):
    region = xr.Dataset({"tas": (("time", "x"), np.ones((1, 10)))})
    region.to_zarr("tas.zarr", region={"time": slice(index, index + 1)})
"""
CREATE_STORE = """
template = xr.Dataset({"tas": (("time", "x"), da.zeros((4, 10), chunks=(1, 10)))})
template.to_zarr("tas.zarr", mode="w", compute=False);
"""
WRITE_DIRECTLY = "for index in range(4):\n    write_region(index)"
WRITE_AND_LOG = """
import distributed
client = distributed.Client()
open("progress.log", "w").close()
def write_logged_region(index):
    write_region(index)
    with open("progress.log", "a") as file:
        print("wrote", index, file=file)
client.gather(client.map(write_logged_region, range(4)));
"""
WRITE_UNDER_LOCK = """
import distributed
client = distributed.Client()
def write_locked_region(index):
    with distributed.Lock("tas"):
        write_region(index)
client.gather(client.map(write_locked_region, range(4)));
"""
OPEN_STORE = 'tas = xr.open_zarr("tas.zarr").tas\nprint(float(tas[0].sum()))'
READER = 'print_outcome(lambda: recell.load_checkpoint("analysis")["tas"].sum().compute())'
HAS_VARIABLE = '"tas" in checkpoint'


def run_scenario(site):
    site.environment["RECELL_WORKERS"] = "2"
    if "--other-process" in sys.argv:
        cells = [DEFINITIONS, CREATE_STORE, WRITE_DIRECTLY if IS_CONTROL else "pass", OPEN_STORE]
        site.write_notebook(cells)
        kernel = site.start_kernel()
        kernel.execute_cells(cells[:3])
        time.sleep(2)
        if not IS_CONTROL:
            site.get_python_output("-c", DEFINITIONS + WRITE_DIRECTLY)
        time.sleep(2)
        output = kernel.execute_cells(cells[3:], first_index=4).output
        require_within(lambda: site.evaluate_in_checkpoint(HAS_VARIABLE) == "True", 120)
    else:
        write_cell = (
            WRITE_DIRECTLY if IS_CONTROL else WRITE_UNDER_LOCK if "--lock" in sys.argv else WRITE_AND_LOG
        )
        site.write_notebook([DEFINITIONS, CREATE_STORE, write_cell, OPEN_STORE])
        output = site.require_command("run", "analysis.ipynb", "--name", "analysis").stdout.split()[-1]
    require_equal(output, "10.0", "the notebook's output")
    on_disk = site.get_python_output(
        "-c", 'import xarray as xr; print(float(xr.open_zarr("tas.zarr").tas.sum()))'
    )
    require_equal(on_disk, "40.0", "the sum of the store")
    result = site.run_python("-c", READER_PRELUDE + READER)
    require_condition(not result.returncode, f"the script failed: {result.stderr[-1000:]}")
    return judge_outcome(list_results(result)[0], 40.0, "tas.zarr", IS_CONTROL)


run_in(JupyterSite, run_scenario)
