"""Starting a program opens the file of a restored array that never had it open, so a rewrite leaves 0 bytes.

Promise: a run gives the results and files of a fresh run ().
Trigger: a task returns a lazy selection from inside `with open_dataset`. A new cell, which does not use that variable,
starts a program that rewrites the file. HDF5 truncates it, and then fails to lock it. With `--first-run`, no cell
is restored.
Cause: `_reduce_file_manager` marks every manager outside `closed_managers` as open, including an unpickled one.
FileHolders loads such variables before any program starts, and `open_loaded_datasets` opens their files.
`_open_before_program` also opens every manager that was deserialized from a task's result.
Control: the task loads the selection.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

SETUP = f"""
"{sys.executable}" -c "import xarray; xarray.Dataset(dict(depth=('x', [1, 2]))).to_netcdf('survey.nc')"
echo "import xarray; (xarray.load_dataset('survey.nc') * 2).to_netcdf('survey.nc')" > convert.py
"""
CONVERSION = "subprocess.check_call([sys.executable, 'convert.py'])"
READER = f"""def select_depths():
    with xarray.open_dataset('survey.nc') as dataset:
        return dataset.depth.isel(x=[0]){".load()" if IS_CONTROL else ""}
is_recell = 'recell' in type(get_ipython()).__module__
depths = recell.task(select_depths).submit().result() if is_recell else select_depths()"""
CELLS = ["import recell, subprocess, sys, xarray", READER]
check_scenarios(
    {"task": [SETUP, Run(CELLS[:1] if "--first-run" in sys.argv else CELLS), Run([*CELLS, CONVERSION])]}
)
