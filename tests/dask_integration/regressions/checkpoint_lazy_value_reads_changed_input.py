"""Lazy values from `load_checkpoint` silently give the present content of changed inputs.

Trigger: a notebook holds and computes a Dask dataframe (CSV or Parquet), a bag, a delayed call, a chunked raster
and `da.from_zarr(path)`. The input files are then rewritten. Each value from `recell.load_checkpoint` now gives
7.0, with no error, although the checkpoint recorded 1.0. The control leaves the files unchanged.

Cause: only netCDF and HDF5 handles and Zarr's LocalStore are bound to a checkpoint's inputs
(`fingerprint/input_binding.py`). `client/dask/reducers.py:_reduce_open_file` and `_reduce_parquet_fragment` save
a bare path, `fingerprint/adapters/xarray.py:_reduce_file_manager` skips relative paths, and
`fingerprint/adapters/zarr.py` has no reducer for the FsspecStore that `da.from_zarr` creates. The reads of the
resulting tasks are not compared with the checkpoint's.

"""

# requires: rioxarray

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

WRITER = """
import rioxarray
array = xr.DataArray(np.full((4, 4), {value}), dict(y=np.arange(4.0), x=np.arange(4.0)), name='t')
array.rio.to_raster('data.tif')
np.save('data.npy', array.values)
zarr.open_array('data.zarr', mode='a', shape=(4, 4), chunks=(2, 4), dtype='f8')[:] = array.values
array.to_dataframe().to_csv('data.csv')
array.to_dataframe().reset_index().to_parquet('data.parquet')
open('data.txt', 'w').write('{value}')
"""
VARIABLES = {
    "csv": "dd.read_csv('data.csv').t",
    "parquet": "dd.read_parquet('data.parquet').t",
    "bag": "db.read_text('data.txt').map(float)",
    "delayed": "dask.delayed(np.load)('data.npy')",
    "raster": "rioxarray.open_rasterio('data.tif', chunks=True)",
    "from_zarr": "da.from_zarr('data.zarr')",
}
READER = f"""
import getpass, recell
checkpoint = recell.load_checkpoint(getpass.getuser() + '/analysis')
for name in {list(VARIABLES)}:
    try:
        print('RESULT', float(checkpoint[name].mean().compute()))
    except Exception as error:
        print('RESULT', 'named error' if 'data.' in str(error) else repr(error))
"""
CORRECT = "1.0 or an error"


def run_scenario(project, is_control):
    project.write_inputs(WRITER.format(value=1.0))
    cells = ["import dask.bag as db, dask.dataframe as dd, rioxarray"]
    for name, source in VARIABLES.items():
        cells += [f"{name} = {source}", f"print('RESULT', float({name}.mean().compute()))"]
    if (recorded := project.run_notebook(cells)) != ["1.0"] * len(VARIABLES):
        raise SetupError(recorded)
    if not is_control:
        project.write_inputs(WRITER.format(value=7.0))
    values = project.run_plain([READER], project.directory)
    actual = {
        name: CORRECT if value in ("1.0", "named error") else value
        for name, value in zip(VARIABLES, values, strict=False)
    }
    return dict.fromkeys(VARIABLES, CORRECT), actual


run_in(DaskProject, run_scenario, IS_CONTROL)
