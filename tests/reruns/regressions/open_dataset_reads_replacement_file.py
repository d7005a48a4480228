"""An open chunked dataset silently reads the file that replaced its own.

Trigger: a notebook updates a netCDF file in the usual safe way (write a temporary file, then `os.replace`), and
goes on to use the lazy result. Dask's threads read through the kernel's open handle, so the conversion from
kelvin to Celsius is applied once. recell's tasks open the path again, so it is applied twice. The control moves
the new file to another path.

Cause: `fingerprint/adapters/xarray.py:_reduce_file_manager` sends only the path, and
`client/dask/planning/constants.py:ConstantTable` omits the file's state. Nothing compares the file that a task
opens with the one whose metadata the kernel has read and still holds open.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    project.write_inputs("xr.Dataset(dict(t=(('time', 'x'), np.full((4, 100), 300.0)))).to_netcdf('data.nc')")
    cells = [
        "celsius = xr.open_dataset('data.nc', chunks=dict(time=1)) - 273",
        f"""
        celsius.to_netcdf('partial.nc')
        os.replace('partial.nc', {"'celsius.nc'" if is_control else "'data.nc'"})
        """,
        "print('RESULT', float(celsius.t.mean()))",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


run_in(DaskProject, run_scenario, IS_CONTROL)
