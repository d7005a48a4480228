"""`close()` of a restored chunked dataset closes every other dataset, which then reads a file that replaced its own.

Promise: a run gives the result of a fresh run (docs/reruns.md; BRIEF-11).
Trigger: a cell opens a dataset, replaces its file, and closes an unrelated chunked dataset of a restored cell. If it
removes the file instead, the data is lost. The control executes both cells in one run.
Cause: `_replace_closer` in adapters/xarray.py saves the `_close` of a chunked dataset as `close_read_only_files`,
which empties xarray's file cache.
"""

import xarray
from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import os, xarray\nmodel = xarray.open_dataset('model.nc', chunks={})",
    "survey = xarray.open_dataset('survey.nc')\n"
    "os.replace('revision.nc', 'survey.nc')\n"
    "model.close()\n"
    "print(survey.depth.values.tolist())",
]


def write_inputs(site):
    for index, name in enumerate(["model.nc", "survey.nc", "revision.nc"]):
        xarray.Dataset({"depth": ("x", [index, index])}).to_netcdf(site.directory / name)


def get_results(site):
    write_inputs(site)
    kernel = site.start_kernel("python3")
    expected = kernel.execute_cells(SOURCES).output
    kernel.stop_kernel()
    write_inputs(site)
    site.write_notebook(SOURCES[:1])
    if not IS_CONTROL and site.run_notebook()[1] != ["executed"]:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    return expected, site.run_notebook()[0]


run_scenario(get_results)
