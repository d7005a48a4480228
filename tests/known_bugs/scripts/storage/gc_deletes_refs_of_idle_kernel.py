"""GC deletes values that a variable of an idle Jupyter kernel references.

Trigger: a variable holds a Ref from `recell.put` beside something that cannot be saved, here a database connection.
The kernel is idle for 30 s, and anyone runs `recell gc --keep-unused 0s`. The Ref then raises ContentMissingError.
Refs in `Out` or in a `functools.cache` are lost likewise.
With --restore, the kernel has instead run `%recell restore colleague 1`, and the colleague deletes that notebook
before the cycle. A restored Dataset can then not be loaded, although the kernel's own checkpoint has it.
Cause: `KernelCheckpoints._release_session` (notebook/jupyter/kernel_checkpoints.py) replaces the session by a pin,
which does not reach the Refs in unsaved values. Nor does it reach the records of the colleague's later cells,
which `CheckpointInputs` (client/recorded_inputs.py) loads on first use.
Control: no `gc`.
Extra packages for --restore: xarray, dask, netCDF4.
"""

import sys
import time

from harness import IS_CONTROL, run_case

IDLE_DURATION = 40
HOLDER_SOURCE = """
import sqlite3
import recell

project = {"catalog": sqlite3.connect(":memory:"), "baseline": recell.put(list(range(1000)))}
"""
COLLEAGUE_SOURCES = [
    "import xarray as xr\ndataset = xr.open_dataset('input.nc', chunks={'time': 100})",
    "import recell\nprint(sum(recell.task(lambda year: year).map(range(100)).result()))",
]
INPUT_WRITER = "import xarray as xr; xr.Dataset({'temperature': ('time', list(range(1000)))}).to_netcdf('input.nc')"


def compare_outcomes(workspace):
    uses_restore = "--restore" in sys.argv
    first_source, second_source = HOLDER_SOURCE, "print(sum(project['baseline'].result()))"
    if uses_restore:
        workspace.run_script(INPUT_WRITER).check_returncode()
        workspace.require_notebook("colleague", COLLEAGUE_SOURCES)
        first_source, second_source = "%recell restore colleague 1", "print(int(dataset.temperature.sum()))"
    workspace.write_notebook("analysis", [first_source, second_source])
    kernel = workspace.start_kernel("analysis")
    kernel.execute_cell(first_source, "cell-1")
    time.sleep(IDLE_DURATION)
    if uses_restore:
        workspace.require_command("delete", "colleague")
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())
    return "499500", kernel.execute_cell(second_source, "cell-2")


run_case(compare_outcomes)
