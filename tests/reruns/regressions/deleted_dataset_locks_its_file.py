"""A dataset that a cell reads and then deletes keeps its file open, so a program's rewrite leaves 0 bytes.

Promise: a run gives the results and files of a fresh run.
Trigger: in a first run, a cell reads an earlier cell's dataset, deletes the variable and starts a program that rewrites
the file. HDF5 truncates it, and then fails to lock it. With `--assignment`, the cell rebinds the variable and calls
`to_netcdf`, which raises PermissionError.
Cause: presumably the reference that the engine keeps to each value that a cell has read, until it captures the cell.
Control: the cell closes the dataset first.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

SETUP = f"""
"{sys.executable}" -c "import xarray; xarray.Dataset(dict(depth=('x', [1, 2]))).to_netcdf('survey.nc')"
echo "import xarray; (xarray.load_dataset('survey.nc') * 2).to_netcdf('survey.nc')" > convert.py
"""
CONVERSION = "subprocess.check_call([sys.executable, 'convert.py'])"
SOURCE = "depths = dataset.depth.values" + ("\ndataset.close()" if IS_CONTROL else "")
if "--assignment" in sys.argv:
    SOURCE += "\ndataset = xarray.Dataset(dict(depth=('x', depths * 2)))\ndataset.to_netcdf('survey.nc')"
else:
    SOURCE += f"\ndel dataset\n{CONVERSION}"
CELLS = ["import subprocess, sys, xarray", "dataset = xarray.open_dataset('survey.nc')", SOURCE]
check_scenarios({"deletion": [SETUP, Run(CELLS)]})
