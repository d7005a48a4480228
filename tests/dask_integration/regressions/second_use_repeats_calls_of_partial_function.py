"""Every call of a user function under `xr.apply_ufunc(..., kwargs=...)` executes again in the second computation.

Trigger: plain use. A cell defines `smoothed = xr.apply_ufunc(smooth, tas, kwargs={"size": 9}, dask="parallelized")`.
    default: in a Jupyter kernel, the next cell computes from it, and is run again with another threshold.
    --later-cell: under `recell run`, two later cells compute from it, with no edit.
    --task: a script maps one `functools.partial` twice over the same arguments with `recell.Executor`.
    The second use executes `smooth` for every block again ("new arguments"). Further ones reuse those results.
Cause (verified): xarray wraps the function in a `functools.partial`. A new partial has no instance dictionary, and
    its `__reduce__` gives None for it. `select_callee` (fingerprint/used_parts.py) calls `vars(value)`, which creates
    an empty one, and `__reduce__` then gives {}. So the first submission changes the digest of the object:
    `hash_value(p)` differs before and after `p.__dict__` is read. Fingerprints and the summary's key both change.
Control: `size` is a default of the function, and there is no partial.
"""

# cases: default --later-cell --task

import sys

from tests.support.scenarios.kernels import JupyterSite, Kernel
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import run_in

BLOCK_COUNT = 4
FUNCTION_CELL = """
import os, time, dask.array as da, numpy as np, xarray as xr
def smooth(block, size=9):
    os.mkdir(f"{directory}/{{time.time_ns()}}")
    return np.roll(block, size, axis=-1)
"""
VARIABLE_CELL = """
tas = xr.DataArray(da.arange(4000.0, chunks=1000), dims="time")
smoothed = xr.apply_ufunc(smooth, tas, {options}dask="parallelized", output_dtypes=[float])
"""
THRESHOLD_CELL = "print(int((smoothed > {threshold}).sum()))"
MAP_TWICE = """
import functools, recell
function = {function}
with recell.Executor() as executor:
    for threshold in (999, 1999):
        blocks = executor.map(function, np.arange(4000.0).reshape(4, -1))
        print(sum((block > threshold).sum() for block in blocks))
"""


def run_scenario(site):
    site.environment["RECELL_WORKERS"] = "2"
    cells = [
        FUNCTION_CELL.format(directory=site.ignored_directory),
        VARIABLE_CELL.format(options="" if IS_CONTROL else 'kwargs={"size": 9}, '),
    ]
    last_cells = [THRESHOLD_CELL.format(threshold=threshold) for threshold in (999, 1999)]
    if "--task" in sys.argv:
        function = "smooth" if IS_CONTROL else "functools.partial(smooth, size=9)"
        site.write_file("script.py", cells[0] + MAP_TWICE.format(function=function))
        outputs = site.get_python_output("script.py").split()
    elif "--later-cell" in sys.argv:
        site.write_notebook([*cells, *last_cells])
        outputs = site.require_command("run", "analysis.ipynb").stdout.split()
    else:
        site.write_notebook([*cells, last_cells[0]])
        kernel = Kernel(site, "recell", site.directory / "analysis.ipynb", {})
        kernel.execute_cells(cells)
        outputs = [kernel.execute_cells([cell], first_index=3).output for cell in last_cells]
    require_equal(outputs, ["3000", "2000"], "the output")
    template = "{} calls of smooth"
    return template.format(BLOCK_COUNT), template.format(len(list(site.ignored_directory.iterdir())))


run_in(JupyterSite, run_scenario)
