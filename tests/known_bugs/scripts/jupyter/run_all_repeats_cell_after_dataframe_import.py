"""After a threshold edit, the second Run All of a kernel executes an unchanged expensive xarray cell.

Promise: BRIEF-2.
Trigger: the import cell has `import dask.dataframe`, and xarray plugins such as MetPy are installed. The control does
not import dask.dataframe.
Cause: the import cell executes again, as "pandas options changed". The xarray cell then reports that the state of
the libraries that its plugins import has changed. The responsible code is not identified.
"""

import importlib.util

import xarray
from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import time, " + "dask.dataframe, " * (not IS_CONTROL) + "xarray",
    "mean = float(xarray.load_dataset('survey.nc').depth.mean())\ntime.sleep(1.5)",
]


def get_results(site):
    if not importlib.util.find_spec("metpy"):
        raise SetupError("metpy is not installed")
    xarray.Dataset({"depth": ("x", [1.0, 2.0, 3.0])}).to_netcdf(site.directory / "survey.nc")
    site.write_notebook(sources := [*SOURCES, "print(mean > 1)"])
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    site.write_notebook([*SOURCES, "print(mean > 2)"])
    status_line = kernel.execute_cells(SOURCES).status_line
    return "restored", "restored" if status_line.startswith("[recell] restored") else status_line


run_scenario(get_results)
