"""A restored chunked dataset still reads its replaced file after `close()`. A plain run reopens the new file.

Trigger: a cell replaces the file and then closes the dataset. With --append, it renames the file, closes the dataset,
and cannot append to the renamed file. The control closes the dataset first.
Cause: `FileCloser` calls `close_read_only_files`, which skips each manager that holds a replaced file.
"""

# cases: default --append
# marks: full_environment
# The bug showed only with the optional libraries installed.

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

OPENING_SOURCES = ["import os, pathlib, netCDF4, xarray", "data = xarray.open_mfdataset(['a.nc'])"]


def run_scenario(workspace):
    workspace.get_python_output(
        "-c", "import xarray; xarray.Dataset({'t': ('x', [1, 2])}, {'x': [0, 1]}).to_netcdf('a.nc')"
    )
    workspace.write_notebook("analysis.ipynb", OPENING_SOURCES)
    workspace.get_output("recell", "run", "analysis.ipynb")
    if "--append" in sys.argv:
        change = "os.rename('a.nc', 'old.nc')"
        reader = "with netCDF4.Dataset('old.nc', 'a') as file:\n    result = 2 * int(file['t'][1])"
    else:
        change, reader = "os.replace('new.nc', 'a.nc')", "result = int(data.t.max())"
    statements = f"data.close()\n{change}" if IS_CONTROL else f"{change}\ndata.close()"
    sources = [
        *OPENING_SOURCES,
        f"(data * 2).to_netcdf('new.nc')\n{statements}",
        f"{reader}\npathlib.Path('result.txt').write_text(str(result))",
    ]
    workspace.write_notebook("analysis.ipynb", sources)
    workspace.get_output("recell", "run", "analysis.ipynb", may_fail=True)
    return "4", workspace.read_file("result.txt")


run_in(TaskWorkspace, run_scenario)
