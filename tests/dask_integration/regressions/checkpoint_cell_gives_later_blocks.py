"""`load_checkpoint(name, cell=N)` gives blocks that a later cell computed from other data.

Trigger: cell 4 computes a lazy variable over a Zarr store (mean 2.0). Cell 5 updates the store, and cell 6
computes the variable again (10.0). The variable as of cell 4 loads with the mean 10.0. The control omits cell 6.

Cause: `client/dask/summaries/index.py:load_summaries` takes the last summary of the whole run, and
`client/recorded_inputs.py:CheckpointInputs.task_tables` includes the cells after N. `summaries/tables.py:
find_invalid_tasks` does not compare a checkpoint's observations with the file versions of cell N.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

READER = """
import recell
checkpoint = recell.load_checkpoint('analysis', cell=4)
for scheduler in ('threads', recell.dask_get):
    try:
        print('RESULT', float(checkpoint['scaled'].mean().compute(scheduler=scheduler)))
    except Exception as error:
        print('RESULT', 'named error' if 'data.zarr' in str(error) else repr(error))
"""
CORRECT = "2.0 or an error that names the store"


def run_scenario(project, is_control):
    cells = [
        "xr.Dataset(dict(t=('x', np.ones(8)))).chunk(x=4).to_zarr('data.zarr', mode='w');",
        """
        def scale_block(block):
            return block[...] * 2

        scaled = xr.apply_ufunc(scale_block, xr.open_zarr('data.zarr').t, dask='parallelized')
        """,
        "print('RESULT', float(scaled.mean()))",
        "zarr.open_array('data.zarr/t', mode='r+')[:] = 5",
        "pass" if is_control else "print('RESULT', float(scaled.max()))",
    ]
    if (recorded := project.run_notebook(cells)) != ["2.0", "10.0"][: 1 if is_control else 2]:
        raise SetupError(recorded)
    values = project.run_plain([READER], project.directory)
    return [CORRECT] * 2, [CORRECT if value in ("2.0", "named error") else value for value in values]


run_in(DaskProject, run_scenario, IS_CONTROL)
