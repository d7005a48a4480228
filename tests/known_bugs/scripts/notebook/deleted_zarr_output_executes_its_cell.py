"""A deleted Zarr output is not put back if the saved execution had overwritten an earlier store.

Symptom. A cell with `to_zarr(mode="w")` is edited once, so that its saved execution replaced a store. After the user
deletes the store, the cell executes again, with the reason "anomaly.zarr missing". Its Dask tasks are reused, but
whatever else it computes is repeated.

Trigger. The dataset has Dask chunks, and the store existed when the cell last executed. --control deletes it before that
execution too. A dataset without chunks is restored.

Cause (not located). The store's existence remains an input of the cell if tasks write its chunks.
"""

from tests.support.scenarios.reference import SLEEP, ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITE_STORE = "xr.Dataset({{'tas': ('x', np.arange(8.0) + {})}}).chunk(x=4).to_zarr('anomaly.zarr', mode='w', consolidated=False)"


def create_run(offset):
    return Run(["import time\nimport numpy as np, xarray as xr", WRITE_STORE.format(offset) + SLEEP])


def delete_store(site):
    site.require_run(create_run(1))
    if IS_CONTROL:
        site.run_shell("rm -r anomaly.zarr")
    site.require_run(create_run(2))
    site.run_shell("rm -r anomaly.zarr")
    status = site.require_run(create_run(2)).cell_statuses[1]
    return ("restored", True), (status, (site.directory / "anomaly.zarr/tas/zarr.json").exists())


run_in(ReferenceSite, delete_store)
