"""`verify` calls a right checkpoint stale after its Zarr input was replaced by an equal copy.

Trigger: one cell opens a store, applies `map_blocks` and computes. The store is then replaced by a copy. Plain
reductions, `rolling` and `persist` are not affected.
Cause (inferred): xarray derives Dask's names from the store's modification time, and fingerprints leave out only the
names of listed steps. notebook/verification/comparison.py `compare_variables` then compares two digests of equal
data.
--control leaves the store alone.
"""

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

CELL = (
    "kelvin = xr.open_zarr('tas.zarr').tas.map_blocks(lambda block: block + 273)\nprint(float(kelvin.mean()))"
)


def get_results(site):
    site.run_shell(
        """python -c "import xarray; xarray.Dataset({'tas': ('time', [1.0, 2.0, 6.0])}).to_zarr('tas.zarr')" """
    )
    site.require_run(Run(["import xarray as xr", CELL]))
    if not IS_CONTROL:
        site.run_shell("cp -r tas.zarr copy; rm -r tas.zarr; mv copy tas.zarr")
    process = site.run_process("recell", "verify", "analysis.ipynb")
    return "verified", (process.stderr + process.stdout).strip()[-200:] if process.returncode else "verified"


run_in(ReferenceSite, get_results)
