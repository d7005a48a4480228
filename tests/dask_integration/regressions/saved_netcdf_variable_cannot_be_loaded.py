"""At a partner, `load_checkpoint` refuses an xarray variable whose blocks the bundle holds.

Trigger: the first example of docs/dask.md, but with `open_mfdataset` at its default, `parallel=False`. The last cell saves
the blocks of `smoothed`: the partner can edit the threshold without the files, which the script checks first. Loading the
variable raises "Cannot load a value backed by .../data/1990.nc".
Cause: file managers outside any Dask layer required their files at decoding, although no computation reads them.
Control: `parallel=True`.
"""

# requires: xarray dask netCDF4 scipy

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    edit_cells,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

CREATION = """
import os, numpy, xarray
os.mkdir('data')
for year in range(3):
    xarray.Dataset({'tas': ('time', numpy.ones(4))}, {'time': numpy.arange(4) + 4 * year}).to_netcdf(f'data/{1990 + year}.nc')
"""
SOURCES = [
    "import xarray\nfrom scipy.ndimage import median_filter\n"
    f"dataset = xarray.open_mfdataset('data/*.nc', parallel={IS_CONTROL})",
    "smoothed = xarray.apply_ufunc(median_filter, dataset.tas, kwargs={'size': 3}, dask='parallelized')",
    "threshold = 0\nprint('RESULT', int((smoothed > threshold).sum().compute()))",
]
LOAD = f"import recell; print(float(recell.load_checkpoint('{NAME}')['smoothed'].sum()))"


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    author.get_python_output("-c", CREATION)
    write_cells(author, SOURCES)
    require_results(author)
    transfer_bundle(author, partner)
    edit_cells(partner, "threshold = 0", "threshold = 2")
    require_results(partner)
    return "12.0", partner.run_python("-c", LOAD).get_summary()


run_in(Sites, run_scenario)
