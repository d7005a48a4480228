"""`recell run --from-cell N` silently gave the checkpoint's old blocks for lazy arrays of the cells from N on.

Symptom: cell 1 has the imports, cell 2 opens a dataset, cell 3 maps a function over it that reads `scale.txt`, and cell 4
  prints the mean. The user changes `scale.txt` and runs with `--from-cell 3`. Cells 3 and 4 execute, both with the reason
  "scale.txt content", and cell 3 prints the new scale. No task executes: cell 4 prints the mean for the old scale, and the
  run exits with 0 and commits.
  --data: the dataset is rewritten, and `--from-cell 2` takes only the imports from the checkpoint. The mean is that of the
    old data, although cell 4 gives the changed chunks as its reason. Without the user function, cell 4 fails with
    InputChangedError instead. A replaced netCDF file gives the right answer.
  --variable: the function reads an environment variable. --jupyter: `%recell restore analysis 2`, then cells 3 and 4.
  On a checkpoint of 0.3.0 nothing has to change: a computation in cell 3 executes the tasks again, and cell 4 gets the old blocks.
Trigger: plain use. An array of a cell from N on has the same code as in the checkpoint, and a later cell computes it.
Cause: the checkpoint was bound to the whole process, so arrays that later cells created used its summaries unchecked.
--control runs without `--from-cell` or `%recell restore`.
"""

# cases: default --data --variable --jupyter
# requires: xarray zarr

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import run_in

CREATE_INPUT = """
import sys, numpy as np, xarray as xr
dataset = xr.Dataset({"tas": (("time", "x"), np.full((20, 50), float(sys.argv[1])))})
dataset.chunk(time=5).to_zarr("data/tas.zarr", mode="w")
"""
SCALE = "os.environ['SCALE']" if "--variable" in sys.argv else "open('scale.txt').read()"
CELLS = [
    "import os, xarray as xr",
    "dataset = xr.open_zarr('data/tas.zarr')",
    f"def calibrate(block):\n    return block * float({SCALE})\n"
    "calibrated = xr.apply_ufunc(calibrate, dataset.tas, dask='parallelized', output_dtypes=[float])"
    + ("" if "--jupyter" in sys.argv else f"\nprint('scale:', {SCALE})"),
    "print(float(calibrated.mean()))",
]


def run_with_scale(workspace, scale, *options):
    workspace.write_file("scale.txt", str(scale))
    return workspace.run_command("run", "analysis.ipynb", "--name", "analysis", *options, SCALE=scale)


def check_mean(workspace):
    workspace.get_python_output("-c", CREATE_INPUT, 1)
    workspace.write_notebook(CELLS)
    require_equal(run_with_scale(workspace, 2).get_summary(), "2.0", "the first run's output")
    if "--jupyter" in sys.argv:
        workspace.write_file("scale.txt", "3")
        kernel = workspace.start_kernel()
        kernel.execute_cells(CELLS[:2] if IS_CONTROL else ["%recell restore analysis 2"])
        kernel.execute_cells(CELLS[2:3], 3)
        reply = kernel.execute_cell(CELLS[3], "cell-4")
        return "3.0", reply.output or reply.error, reply.output == "3.0" or "scale.txt" in reply.error
    scale, first_cell = 3, 3
    if "--data" in sys.argv:
        workspace.get_python_output("-c", CREATE_INPUT, 1.5)
        scale, first_cell = 2, 2
    result = run_with_scale(workspace, scale, *([] if IS_CONTROL else ["--from-cell", first_cell]))
    is_refused = result.returncode == 1 and any(
        name in result.stderr for name in ("scale.txt", "SCALE", "tas.zarr")
    )
    return "3.0", result.get_summary(), is_refused or result.get_summary() == "3.0"


run_in(JupyterSite, check_mean)
