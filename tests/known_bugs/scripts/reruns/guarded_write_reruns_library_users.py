"""A cell that skips its guarded write makes the later users of its libraries execute once more.

Trigger: cell 4 writes a file only if it is absent, and xarray loads the backends of unlisted libraries for it.
Cause (inferred): its second execution gives those libraries a new lineage (notebook/replay/lineage.py).
With --unguarded the cell must be replayed instead. That is refused, because it submits tasks after it has written.
--control uses only core libraries, and names the backend.
"""

# requires: intake-esm xclim

import sys

from tests.support.scenarios.reference import check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL

GUARD = "" if "--unguarded" in sys.argv else "if not os.path.exists('baseline.nc'): "
CELLS = [
    "import os, dask, intake, xarray as xr, xclim",
    "from dask.distributed import Client\nclient = Client()\nintake.open_esm_datastore",
    "field = dask.delayed(xr.open_dataset)('input.nc', engine='netcdf4', chunks={}).compute().tas",
    GUARD + "field.to_netcdf('baseline.nc')\nbaseline = xr.open_dataarray('baseline.nc')",
    "result = (baseline * field).compute(); xclim.atmos",
    "print(int((result > 1).sum()))",
]
if IS_CONTROL:
    CELLS[:2] = "import os, dask, xarray as xr", "pass"
    CELLS[3] = (
        GUARD
        + "field.to_netcdf('baseline.nc')\nbaseline = xr.open_dataarray('baseline.nc', engine='netcdf4')"
    )
    CELLS[4] = "result = (baseline * field).compute()"
COMMAND = (
    """python -c "import xarray; xarray.Dataset({'tas': ('x', [1.0, 2.0, 3.0])}).to_netcdf('input.nc')" """
)
check_cell_is_restored(CELLS, "print(int((result > 5).sum()))", 5, COMMAND)
