"""A cell that appends to an earlier cell's Zarr store runs every time, so a partner's unedited run fails.

Promise: docs/outputs.md: a cell that updates a file that an earlier cell wrote is restored.
Trigger: `to_zarr(mode="w")` in one cell, and `to_zarr(append_dim="time")` in the next.
Cause: Zarr reads zarr.json and then renames a new version over it. The cell is volatile with the reason
"read out.zarr/zarr.json, which then changed or became unreadable", although only the cell changed it.
Control: both calls are in one cell.
"""

import xarray as xr

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook

WRITE = "xr.open_dataset('data/2001.nc', chunks={}).to_zarr('out.zarr', mode='w');"
APPEND = "xr.open_dataset('data/2002.nc', chunks={}).to_zarr('out.zarr', append_dim='time');"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    (author.directory / "data").mkdir()
    for year in (2001, 2002):
        dataset = xr.Dataset({"tas": ("time", [year - 2000.0])}, {"time": [year]})
        dataset.to_netcdf(author.directory / f"data/{year}.nc")
    writes = [f"{WRITE}\n{APPEND}"] if is_control else [WRITE, APPEND]
    sources = ["import xarray as xr", *writes, "print(xr.open_zarr('out.zarr').tas.values)"]
    expected = author.require_output(
        write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat"
    )
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook("heat.ipynb")
    actual = f"exit status {process.returncode}" if process.returncode else process.stdout.strip()
    return expected, actual, expected == actual


run_in(Sites, run_scenario, IS_CONTROL)
