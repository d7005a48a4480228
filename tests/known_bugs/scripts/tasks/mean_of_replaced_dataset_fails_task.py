"""A task that updates a netCDF file through a temporary name cannot return the mean that it computed.

Promise: TASK-1 (the API works in scripts).
Trigger: the file has a scalar coordinate, such as CMIP's `height`. The control has none. With --global, the script
makes the update, and a task reads the mean.
Cause: the coordinate keeps its file manager, which `_reduce_file_manager` refuses once the file is replaced. Its
value could be read through the open handle.
"""

import sys

from harness import IS_CONTROL, run_case

SOURCE = """
import os, recell, xarray
xarray.Dataset(dict(tas=('x', [1.0, 2.0])), {coordinates}).to_netcdf('a.nc')

@recell.task
def convert_units():
    converted = xarray.open_dataset('a.nc') + 273
    converted.to_netcdf('new.nc')
    os.replace('new.nc', 'a.nc')
    return converted.tas.mean()
"""


def run_scenario(workspace):
    source = SOURCE.format(coordinates={} if IS_CONTROL else {"height": 2.0})
    if "--global" in sys.argv:
        source += "mean = convert_units()\nprint(recell.task(lambda: float(mean)).submit().result())"
    else:
        source += "print(float(convert_units.submit().result()))"
    workspace.write_file("main.py", source)
    return "274.5", workspace.run_python("main.py", may_fail=True)


run_case(run_scenario)
