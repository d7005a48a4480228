"""After a cell is added, a run deletes the only copy of a netCDF file and fails. Under ipykernel it updates the file.

Promise: a run gives the results and files of a fresh run (docs/outputs.md: a restored dataset opens its file before
the cell removes or renames it).
Trigger: a restored cell opens a dataset. A new cell removes its file without naming the dataset, and the next one
writes a new version from the dataset. `--kernel` uses the kernel. The control does both steps in one cell.
Cause: restored_datasets.py knows only the file managers of loaded variables, and a variable is loaded when a cell
names it. By then the file is absent, so the variable can be neither loaded nor replayed.
"""

# cases: --kernel

import sys

import xarray

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

OPEN = "import os, xarray\ndataset = xarray.open_dataset('survey.nc')"
STEPS = ["os.remove('survey.nc')", "(dataset * 2).to_netcdf('survey.nc')"]
SOURCES = [OPEN, *(["\n".join(STEPS)] if IS_CONTROL else STEPS)]


def run_update(site, kernel_name):
    """Return the values in the file after the update. An empty `kernel_name` selects `recell run`."""
    path = site.directory / "survey.nc"
    xarray.Dataset({"depth": ("x", [1.0, 2.0, 3.0])}).to_netcdf(path)
    site.write_notebook([OPEN])
    if kernel_name != "python3" and site.run_notebook()[1] != ["executed"]:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    if kernel_name:
        kernel = site.start_kernel(kernel_name)
        print([kernel.execute_cell(source, f"cell-{index}").error for index, source in enumerate(SOURCES, 1)])
        kernel.stop_kernel()
    else:
        print(site.run_notebook()[0])
    return xarray.load_dataset(path).depth.values.tolist() if path.exists() else "survey.nc is deleted"


run_in(
    JupyterSite,
    lambda site: (run_update(site, "python3"), run_update(site, "recell" * ("--kernel" in sys.argv))),
)
