"""Old netCDF data is saved under the digest of the new file, and survives a kernel restart.

Trigger: the kernel has `tas.nc` open, the file is updated in place (`cp new.nc tas.nc`), and the user runs the cells
again. HDF5 shares the earlier handle of the same inode and returns its buffered data, as it does in ipykernel. There a
restart gives the new data. Here the restarted kernel and `recell run` both restore the old mean.
Cause: the cell's file input is the file's present digest (notebook/cell_execution.py, `CellExecution.capture_cell`).
Nothing notices that this process opened the same inode under another digest and has not closed it.
"""

import shutil
import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = ["import xarray as xr", "dataset = xr.open_dataset('tas.nc')", "print(float(dataset.tas.mean()))"]


def write_dataset(site, value):
    code = f"import xarray; xarray.Dataset({{'tas': ('time', [{value}] * 100)}}).to_netcdf('new.nc')"
    site.run_process(sys.executable, "-c", code).check_returncode()
    shutil.copyfile(site.directory / "new.nc", site.directory / "tas.nc")


def get_mean_after_restart(site, kernel_name):
    write_dataset(site, 14.0)
    kernel = site.start_kernel(kernel_name)
    kernel.execute_cells(SOURCES)
    write_dataset(site, 17.0)
    if not IS_CONTROL:
        for index, source in enumerate(SOURCES, 1):
            kernel.execute_cell(source, f"cell-{index}")
    kernel.stop_kernel()
    kernel = site.start_kernel(kernel_name)
    output = kernel.execute_cells(SOURCES).output
    kernel.stop_kernel()
    return output


def get_results(site):
    site.write_notebook(SOURCES)
    expected = get_mean_after_restart(site, "python3")
    actual = {
        "restarted kernel": get_mean_after_restart(site, "recell"),
        "recell run": site.run_notebook()[0],
    }
    return dict.fromkeys(actual, expected), actual


run_in(JupyterSite, get_results)
