"""A result of `xarray.map_blocks` from `load_checkpoint` raises KeyError, although nothing has changed.

Symptom: "'ones_like-...' is not a key in the Dask graph".
Promise: such a value gives its recorded values, or an error that names a changed input.
Trigger: plain use of `DataArray.map_blocks` on an array with a dimension.
Cause: the DataArray's name, which is that of its Dask layer, was renamed as if it were a key.
Control: Dask's `map_blocks` in place of xarray's.
"""

# requires: xarray zarr

from tests.support.scenarios.checkpoint_values import CheckpointProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCE = "da.ones(4, chunks=2)" if IS_CONTROL else "xr.DataArray(da.ones(4, chunks=2), dims='time')"
READER = "print_outcome(recell.load_checkpoint('analysis')['doubled'].sum().compute)"


def run_scenario(project):
    project.commit_notebook([f"doubled = {SOURCE}.map_blocks(lambda block: block * 2)"])
    return ["8.0"], project.run_reader(READER)


run_in(CheckpointProject, run_scenario)
