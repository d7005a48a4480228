"""The first cell that reads or writes a Zarr format 2 store runs again after every edit below it.

Symptom. Cell 2 is expensive and touches a Zarr format 2 store with the default Blosc compressor. Only numpy, Dask,
xarray and Zarr are in use. After an edit of the threshold in the last cell:

- by default, cell 2 wrote the store. It executes again ("cannot be replayed, because the files that it writes cannot
  be kept private"), and rewrites the store;
- with --read, cell 2 opened the store. It is replayed in full ("rebuilds the state of numcodecs");
- with --partner, the same notebook is edited at a partner without the inputs. The edit needs only saved blocks, but
  the run fails in cell 2.

Trigger. Blosc in a format 2 store, which is what Zarr 2 wrote by default, and Zarr 3 with zarr_format=2. --control
uses format 3, whose default codec is Zstandard. For a read, numcodecs must be watched already, which it is after
`from numcodecs import Blosc`, or after a netCDF file was opened in an earlier cell.

Cause (verified by comparing the module's globals, and by exempting the two names in a copy of the package). The first
Blosc call initializes numcodecs.blosc._MUTEX and _MUTEX_IS_INIT. KNOWN_CACHES["numcodecs"] in
libraries/known_caches.py listed neither, so the watch recorded a change of the library.
"""

# cases: default --read --partner
# requires: zarr>=3

import sys

from tests.support.scenarios.processes import create_root
from tests.support.scenarios.script import IS_CONTROL, exit_with_outcome
from tests.support.scenarios.sites import Sites

ZARR_FORMAT = 3 if IS_CONTROL else 2
IMPORTS = "import time\nimport numpy as np, xarray as xr\nfrom numcodecs import Blosc"
WRITE_STORE = f"""
values = np.random.default_rng(0).normal(290, 5, (40, 6))
dataset = xr.Dataset({{"tas": (("time", "x"), values)}}, {{"time": np.arange(40)}}).chunk(time=10)
dataset.to_zarr("tas.zarr", mode="w", zarr_format={ZARR_FORMAT}, consolidated=False)
time.sleep(1.5)
"""
OPEN_STORE = "tas = xr.open_zarr('tas.zarr', consolidated=False).tas"
SORT_BLOCKS = "ordered = xr.apply_ufunc(lambda block: np.sort(block, axis=0)[:], tas, dask='parallelized')"
COUNT_VALUES = "print('RESULT', int((ordered > {}).sum()))"


def compare_edit(sites):
    site = editor = sites.create_site("author")
    cells = [IMPORTS, WRITE_STORE, OPEN_STORE, SORT_BLOCKS, COUNT_VALUES.format(292)]
    if {"--read", "--partner"} & set(sys.argv):
        site.run_plain(IMPORTS, WRITE_STORE)
        cells[1:3] = [OPEN_STORE + "\ntime.sleep(1.5)"]
    edited_cells = [*cells[:-1], COUNT_VALUES.format(295)]
    site.run_notebook(cells).check_success()
    if "--partner" in sys.argv:
        sites.transfer_bundle(site, editor := sites.create_site("partner"))
    run = editor.run_notebook(edited_cells)
    return (site.run_plain(*edited_cells), "restored"), (run.results, run.statuses.get(2))


def get_outcome():
    with create_root() as root, (sites := Sites(root)).cleanup:
        return compare_edit(sites)


exit_with_outcome(get_outcome)
