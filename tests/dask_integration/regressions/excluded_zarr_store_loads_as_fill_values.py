"""At a partner, a lazy variable from `load_checkpoint` silently gives fill values for a store that the bundle leaves out.

Trigger: a cell writes `result.zarr`, and the next one opens it. The export has `--exclude-file result.zarr`.
Cause: an export replaces each excluded write by an absence, which was taken for the recorded version of the chunk.
Control: nothing is excluded.
"""

# requires: xarray dask zarr

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import numpy, xarray",
    "xarray.Dataset({'tas': ('time', numpy.arange(12))}).chunk(time=4).to_zarr('result.zarr', mode='w');",
    "dataset = xarray.open_zarr('result.zarr')",
]
LOAD = f"import recell; print(int(recell.load_checkpoint('{NAME}')['dataset'].tas.sum()))"


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, SOURCES)
    require_results(author)
    transfer_bundle(author, partner, *([] if IS_CONTROL else ["--exclude-file", "result.zarr"]))
    process = partner.run_python("-c", LOAD)
    actual = "an error" if process.returncode else process.stdout.strip()
    return "66, or an error", actual, actual in ("66", "an error")


run_in(Sites, run_scenario)
