"""A threshold edit executes every later cell that uses Dask, also those that read nothing of the edited cell.

Promise: only what a change affects reruns.
Trigger: optional packages such as MetPy, pint and flox are installed. The edited cell is the first to open a
dataset, so xarray imports its plugins in it.
Cause: below a restored import cell, the edited cell records a change of the "state of dask", which its first run
did not. The only change to Dask is that an import adds entries to `dask.array.core._HANDLED_FUNCTIONS`.
Control: the edit changes only a comment.
"""

# requires: flox pint

import xarray as xr

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import time, xarray as xr, dask.array as da",
    "observed = xr.open_mfdataset('data/*.nc')\nhot = observed.tas.where(observed.tas > 290)  # Kelvin",
    "time.sleep(1.5)\nprint(float(da.ones(10).sum()))",
]


def get_results(site):
    (site.directory / "data").mkdir()
    xr.Dataset({"tas": ("time", [289.0, 295.0])}).to_netcdf(site.directory / "data/tas.nc")
    replacement = ("Kelvin", "K") if IS_CONTROL else ("290", "291")
    for sources in (SOURCES, [source.replace(*replacement) for source in SOURCES]):
        site.write_notebook(sources)
        output, statuses = site.run_notebook()
        if output != "10.0":
            raise SetupError(output)
    return "restored", statuses[-1]


run_in(JupyterSite, get_results)
