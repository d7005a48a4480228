"""An open dataset that passes to or from a task reads the file that has replaced its own.

Promise: BRIEF-3 and BRIEF-9, no mismatched data; TASK-3, arguments are captured at the call.
Trigger: a task opens a netCDF file lazily, replaces the file with `os.replace`, and returns the dataset, as a function
  does that updates a file and returns the previous version. With --argument, a script makes that call directly and
  passes the dataset to a task.
Effect: the dataset has the new file's values, without an error. In a plain call its open file has the old ones.
Cause: the dataset is serialized by its path. tracing/hooks/libraries.py, `_acquire_file`, records the identity of the
  opened file in `opened_statuses` only in a cell, so the replacement is not noticed in a task or in a script.
--control loads the dataset before the file is replaced. A refusal by an error of recell also counts as right.
"""

import sys

from harness import SetupError, get_last_line, run_scenario

SCRIPT = """
import os, sys
import recell, xarray as xr

def write_dataset(path, value):
    xr.Dataset({"tas": ("x", [value] * 4)}).to_netcdf(path)

@recell.task
def update_file(path, should_load):
    previous = xr.open_dataset(path)
    if should_load:
        previous.load()
    write_dataset(path + ".tmp", 5.0)
    os.replace(path + ".tmp", path)
    return previous

@recell.task
def compute_total(dataset):
    return float(dataset.tas.sum())

write_dataset("state.nc", 1.0)
arguments = ("state.nc", "--control" in sys.argv)
try:
    if "--argument" in sys.argv:
        print(compute_total.submit(update_file(*arguments)).result())
    else:
        print(compute_total(update_file.submit(*arguments).result()))
except recell.RecellError:
    print("refused")
"""


def check_dataset(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    (cluster.notebook_directory / "update.py").write_text(SCRIPT)
    result = cluster.run_process([sys.executable, "update.py", *sys.argv[1:]])
    if result.returncode:
        raise SetupError(f"update.py exited with {result.returncode}: {result.stderr}")
    output = get_last_line(result)
    return "refused" if output == "refused" else "4.0", output


run_scenario(check_dataset)
