"""`verify` calls a correct, just-committed checkpoint stale after `to_zarr(compute=False)`.

Trigger: one cell keeps `write = array.to_zarr(..., compute=False)`, and the next calls `write.compute()`.
    No input is touched or copied. `verify` exits with 1: "variable write differs".
Cause (inferred): `compute()` changes a cache of the Zarr store inside the Delayed, so the second cell saves
    `write` again. notebook/verification/verifier.py continues with the first cell's saved value, whose
    digest after `compute()` differs from the saved one in each repetition.
Control: the same write without `compute=False`.
"""

from tests.support.scenarios.climate_data import WRITE_ARCHIVE
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    write = 'celsius.to_zarr("celsius.zarr", mode="w"'
    cells = [
        "import xarray as xr",
        'celsius = (xr.open_mfdataset("data/*.nc").tas - 273.15).chunk(time=400)',
        *([f"{write});"] if is_control else [f"write = {write}, compute=False)", "write.compute();"]),
    ]
    author = project.create_site("author")
    author.run_plain(WRITE_ARCHIVE)
    author.run_notebook(cells).check_success()
    process = author.run_command("verify", author.notebook_path.name, "--accept", "write")
    print(process.stdout)
    return "exit status 0", f"exit status {process.returncode}"


run_in(Sites, run_scenario, IS_CONTROL)
