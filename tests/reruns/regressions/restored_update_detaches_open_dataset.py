"""An open xarray dataset misses a restored update in place, because that is published as a new inode.

Cell 3 opens a netCDF 3 file lazily, cell 4 fills its variable with `mode="r+"`, and cell 5 reads it. After an edit
of cell 4, the run goes back to cell 3, executes it, restores cell 4 and prints the template's 0.0 instead of 35.0.

Cause: tracing/outputs/publisher.py `Publisher._publish_file` renames a new file over the one that the process has
open. hooks/libraries.py `_acquire_file` notices the outdated handle, but only makes the reading cell volatile.
Control: the dataset is opened after the update.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios

SETUP = f"""{sys.executable} - <<'END'
import netCDF4
with netCDF4.Dataset("template.nc", "w", format="NETCDF3_CLASSIC") as dataset:
    dataset.createDimension("x", 1_000_000)
    dataset.createVariable("field", "f4", "x")[:] = 0
END"""


def build_run(value: int) -> Run:
    cells = [
        "dataset = xarray.open_dataset('work.nc')",
        f"with netCDF4.Dataset('work.nc', 'r+') as writer:\n    writer['field'][:] = {value}\ndel writer",
    ]
    return Run(
        [
            "import netCDF4, shutil, xarray",
            "shutil.copy('template.nc', 'work.nc');",
            *(reversed(cells) if "--control" in sys.argv else cells),
            "print(dataset.field[-1].values)",
        ]
    )


check_scenarios({"xarray": [SETUP, build_run(30), build_run(35)]})
