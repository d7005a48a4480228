"""With Zarr 2, a reused write of fill values leaves another run's chunks in the store.

Needs Zarr 2. Trigger: `to_zarr(region=..., write_empty_chunks=False)` writes a masked field to an existing store. The
threshold is lowered, and then set back. The third run is restored, but the chunks that the first threshold masks
entirely keep the second run's values. The control uses `write_empty_chunks=True`.

Cause: Zarr 2's `DirectoryStore.__delitem__` tests for the chunk, and deletes nothing if it is absent. `write_chunks`
in client/dask/writes.py hides that test with `ignore_reads`, so the task has neither an input nor a deletion.
"""

# requires: zarr<3

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    project.write_inputs(
        "xr.Dataset({'hot': ('x', da.zeros(4, chunks=2))}).to_zarr('out.zarr', compute=False)"
    )
    expected, actual = [], []
    for threshold in (2, 0, 2):
        cells = [
            f"""
            dataset = xr.Dataset({{'hot': ('x', np.arange(1.0, 5.0))}}).chunk(x=2)
            dataset.where(dataset > {threshold}).to_zarr(
                'out.zarr', region={{'x': slice(0, 4)}}, write_empty_chunks={is_control}
            )
            """,
            "print('RESULT', xr.open_zarr('out.zarr').hot.values)",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)
