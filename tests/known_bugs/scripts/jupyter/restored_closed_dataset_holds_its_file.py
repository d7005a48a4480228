"""A dataset that the notebook closed has its file open once it is restored, so a later write to that file fails.

Promise: a run gives the result of a fresh run (docs/reruns.md; BRIEF-11).
Trigger: `with xarray.open_dataset(path) as dataset` reads a variable. A new or edited cell uses `dataset` and writes
`path`, which raises PermissionError. With `--program`, a subprocess writes it: HDF5 truncates the file to 0 bytes and
then fails to lock it. The control executes both cells in one run.
Cause: loading the variable fills xarray's array cache by reading the file, and leaves the file manager open with
HDF5's lock, although it was saved as a member of `closed_managers`.
"""

import sys

import xarray
from harness import IS_CONTROL, SetupError, run_scenario

PROGRAM = "import xarray\n(xarray.load_dataset('survey.nc') * 2).to_netcdf('survey.nc')\n"
SOURCES = [
    "import subprocess, sys, xarray\n"
    "with xarray.open_dataset('survey.nc') as dataset:\n"
    "    mean = float(dataset.depth.mean())",
    "print(dataset.sizes)\nsubprocess.run([sys.executable, 'convert.py'], check=True)"
    if "--program" in sys.argv
    else "(dataset * 2).to_netcdf('survey.nc')",
]


def read_values(path):
    return xarray.load_dataset(path).depth.values.tolist() if path.stat().st_size else "survey.nc has 0 bytes"


def get_results(site):
    path, original = site.directory / "survey.nc", xarray.Dataset({"depth": ("x", [1.0, 2.0, 3.0])})
    site.write_file("convert.py", PROGRAM)
    original.to_netcdf(path)
    kernel = site.start_kernel("python3")
    kernel.execute_cells(SOURCES)
    kernel.stop_kernel()
    expected = read_values(path)
    original.to_netcdf(path)
    site.write_notebook(SOURCES[:1])
    if not IS_CONTROL and site.run_notebook()[1] != ["executed"]:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    print(site.run_notebook()[0])
    return expected, read_values(path)


run_scenario(get_results)
