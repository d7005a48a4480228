"""Two different Zarr stores become one array, so their difference is 0.

Trigger: the directories `baseline` and `experiment` each have a notebook and an `output.zarr` with equal
metadata and different values. The baseline notebook runs first. The experiment notebook has the same cell
`run = xr.open_mfdataset("*.zarr")`, then opens `../baseline/*.zarr` and subtracts the two. The difference is
0 instead of 2, and `xr.concat` has one store's values twice. The control never runs the baseline notebook.

Cause: `client/dask/layers/arrays.py:restore_array` restores the layer names of the first execution. xarray
derived them from the absolute path `baseline/output.zarr`, while the restored store points to
`experiment/output.zarr`. Opening the baseline gives layers with the same names, which Dask merges.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

OPEN_CELL = "run = xr.open_mfdataset('*.zarr', engine='zarr')"
COMPARISON_CELLS = [
    OPEN_CELL,
    "baseline = xr.open_mfdataset('../baseline/*.zarr', engine='zarr')",
    """
    print('RESULT warming', float((run.t - baseline.t).mean()))
    print('RESULT means', xr.concat([baseline.t, run.t], 'run').mean(['time', 'x']).values.tolist())
    """,
]


def run_scenario(project, is_control):
    project.write_inputs(
        """
        for name, value in dict(baseline=288.0, experiment=290.0).items():
            xr.Dataset(dict(t=(('time', 'x'), np.full((4, 100), value)))).chunk(time=1).to_zarr(f'{name}/output.zarr')
        """
    )
    expected = project.run_plain(COMPARISON_CELLS, project.plain_directory / "experiment")
    if not is_control:
        project.run_notebook([OPEN_CELL, "print('RESULT', float(run.t.mean()))"], "baseline/summary")
    return expected, project.run_notebook(COMPARISON_CELLS, "experiment/comparison")


run_in(DaskProject, run_scenario, IS_CONTROL)
