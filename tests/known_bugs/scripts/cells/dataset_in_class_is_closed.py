"""A dataset that a class attribute holds is closed, so its removed file cannot be read.

Promise: a run gives the results of a fresh run (docs/reruns.md#what-reruns-and-why).
Trigger: a cell moves a dataset to a class attribute, removes its file and starts a program.
Cause: `ReleasedDatasets._iterate_managers` skips classes and modules, so the dataset counts as released.
Control: the cell starts no program.
"""

import sys

from harness import Run, check_scenarios

SETUP = f""""{sys.executable}" -c "import xarray; xarray.Dataset(dict(t=('i', [1, 2]))).to_netcdf('a.nc')" """
PROGRAM = "" if "--control" in sys.argv else "!true"
CELLS = [
    "import os, xarray\ndataset = xarray.open_dataset('a.nc')",
    f"class Inputs:\n    data = dataset\ndel dataset\nos.remove('a.nc')\n{PROGRAM}\nprint(Inputs.data.t.values)",
]
check_scenarios({"class attribute": [SETUP, Run(CELLS)]})
