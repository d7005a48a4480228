"""Two cells of one run, and its checkpoint, see different values of one lazy variable.

Trigger: plain use. The variable is `xr.apply_ufunc(function, ..., kwargs=...)`, and the function's result varies between executions.
Cause (verified with a patched copy): that of second_use_repeats_calls_of_partial_function.py. Fingerprinting changes the
    `functools.partial`, so one call has two fingerprints. In a history of 252 runs by 8 users, this one cause gave 150 violations.
Control: the function has a default instead of `kwargs`.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

SOURCE_CELL = """
import time, dask.array as da, xarray as xr
def perturb(block, scale=2):
    return block + scale * (time.monotonic_ns() % 1_000_003)
tas = xr.DataArray(da.arange(4000.0, chunks=1000), dims="time")
"""
VARIABLE_CELL = (
    'perturbed = xr.apply_ufunc(perturb, tas, {options}dask="parallelized", output_dtypes=[float])'
)
READER = """
import recell
print(float(recell.load_checkpoint("analysis")["perturbed"].max()))
"""


def run_scenario(workspace):
    variable_cell = VARIABLE_CELL.format(options="" if IS_CONTROL else 'kwargs={"scale": 2}, ')
    cells = [
        SOURCE_CELL,
        variable_cell,
        "print(float(perturbed.max()))",
        "print(float(perturbed.values.max()))",
    ]
    workspace.write_notebook("analysis.ipynb", cells)
    workspace.write_file("reader.py", READER)
    maxima = workspace.require_command("run", "analysis.ipynb", "--name", "analysis").stdout.split()
    maxima += workspace.get_python_output("reader.py").split()
    return [maxima[0]] * 3, maxima


run_in(Workspace, run_scenario)
