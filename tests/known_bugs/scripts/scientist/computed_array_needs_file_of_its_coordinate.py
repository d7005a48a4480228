"""An array that is wholly in memory cannot be restored without the file that its scalar coordinate came from.

Trigger: `xr.open_dataset` of a file with a non-index coordinate, such as the `height` of every CMIP
    `tas` file. An expensive cell computes `ds.tas.mean("time").load()`. A partner without the input
    edits the threshold: the run goes back to the expensive cell and fails.
    --checkpoint: the author's input is replaced, and `load_checkpoint` cannot give the computed array.
Cause: notebook/variables/live_variables.py `LiveVariables.load_variables` calls notebook/runtime.py
    `fill_cache` for the coordinate's filled `MemoryCachedArray`. Only the digest of its 8 bytes is
    saved (fingerprint/adapters/xarray_cache.py `CachedData`), so they must be read from the file again.
Control: the file has no `height` coordinate.
Extra packages: xarray, netCDF4.
"""

import getpass
import shutil
import sys

from harness import WRITE_ARCHIVE, run_case

READ_INPUT = """
    ds = xr.open_dataset("data/tas.nc")
    time.sleep(2)
    climatology = ds.tas.mean("time").load()
"""
REPLACE_INPUT = 'import xarray as xr\n(xr.load_dataset("data/tas.nc") + 1).to_netcdf("data/tas.nc")'
LOAD_CHECKPOINT = f"""import recell
print(int((recell.load_checkpoint("{getpass.getuser()}/analysis")["climatology"] > 290.2).sum()))
"""


def create_cells(threshold):
    return [
        "import time\nimport xarray as xr",
        READ_INPUT,
        f"threshold = {threshold}",
        'print("RESULT", int((climatology > threshold).sum()))',
    ]


def run_scenario(project, is_control):
    author = project.create_site("author")
    coordinates = {} if is_control else {"height": 2.0}
    author.run_plain(
        WRITE_ARCHIVE,
        f'xr.load_dataset("data/tas_2001.nc").assign_coords({coordinates}).to_netcdf("data/tas.nc")',
    )
    expected = author.run_plain(*create_cells(290.2))
    author.run_notebook(create_cells(290.0)).check_success()
    if "--checkpoint" in sys.argv:
        author.run_plain(REPLACE_INPUT)
        return expected, author.run_python("-c", LOAD_CHECKPOINT).stdout.splitlines()[-1:]
    partner = project.create_site("partner")
    project.transfer_bundle(author, partner)
    shutil.rmtree(author.directory / "data")
    run = partner.run_notebook(create_cells(290.2))
    return (expected, "cell 2 restored"), (run.results, f"cell 2 {run.statuses.get(2)}")


run_case(run_scenario)
