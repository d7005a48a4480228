"""A Zarr store that is reopened after a rewrite gives its old values, in the first run.

Trigger: a notebook opens a store, persists it, rewrites the store, and reopens it with a cell whose source equals
that of the first. `dataset - before` is 0 instead of 4. The control reopens it with an equivalent cell whose
source differs. Two equal cells that create a `dask.delayed` call collide in the same way.

Cause: the second cell is restored from the first, because the store's metadata is equal, and
`client/dask/layers/arrays.py:restore_array` restores the old layer names. xarray would have derived new names
from the store's modification time. Dask then merges the new array with the persisted blocks of the same name.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

OPEN_CELL = "dataset = xr.open_zarr('data.zarr')"


def run_scenario(project, is_control):
    project.write_inputs(
        "xr.Dataset(dict(t=(('time', 'x'), np.ones((4, 10))))).chunk(time=1).to_zarr('data.zarr')"
    )
    cells = [
        OPEN_CELL,
        "before = dataset.persist()",
        "(before + 4).to_zarr('data.zarr', mode='w');",
        "dataset = xr.open_zarr(store='data.zarr')" if is_control else OPEN_CELL,
        "print('RESULT change', float((dataset.t - before.t).mean()))",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


run_in(DaskProject, run_scenario, IS_CONTROL)
