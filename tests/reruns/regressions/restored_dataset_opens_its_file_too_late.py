"""The second run of an unchanged notebook deletes a netCDF file and fails.

Promise: a run gives the results and files of a fresh run (docs/outputs.md: a graph whose open file was replaced
runs on the old file).
Trigger: a cell opens a dataset. A later one removes the file and writes a new version from that dataset.
Cause: a restored dataset has no open file. xarray opens it at the first read, after the removal.
Control: the dataset is loaded into memory when it is opened.
"""

# cases: --replace
# marks: full_environment

import sys

from tests.support.scenarios.reference import Run, check_scenarios

CREATE = (
    """python -c "import xarray; xarray.Dataset({'depth': ('x', [1.0, 2.0, 3.0])}).to_netcdf('survey.nc')" """
)
LOAD = ".load()" if "--control" in sys.argv else ""
CELLS = [
    f"import os, xarray\ndataset = xarray.open_dataset('survey.nc'){LOAD}",
    "os.remove('survey.nc')\n(dataset * 2).to_netcdf('survey.nc')",
]
check_scenarios({"dataset": [CREATE, Run(CELLS), CREATE, Run(CELLS)]})
