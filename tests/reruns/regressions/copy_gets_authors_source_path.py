"""In a colleague's copy, a task's `encoding["source"]` is the author's path, so the author's file is read.

Trigger: a task returns a dataset's `encoding`. A cell reads the calibration file beside its "source". The copy has an
  equal netCDF file and another calibration file.
Cause: execution/child/file_references.py `observe_file_references` searches the result for the notebook's directory
only if   an argument had such a path, and `_asks_for_paths` needs the constant "source" in the task's code.
--control reads the calibration file by its relative path.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

PATH = "'tas.nc'" if IS_CONTROL else "metadata['source']"
CELLS = [
    "import recell, xarray as xr",
    "metadata = recell.task(lambda path: xr.load_dataset(path).encoding).submit('tas.nc').result()",
    f"print(10 * int(open({PATH} + '.scale').read()))",
]
compare_with_reference(
    """mkdir alice; python -c "import xarray; xarray.Dataset({'tas': 10.0}).to_netcdf('alice/tas.nc')" """,
    "cp -r alice bob; echo 2 > alice/tas.nc.scale; echo 3 > bob/tas.nc.scale",
    Run(CELLS, directory="alice"),
    Run(CELLS, directory="bob"),
)
