"""`to_zarr` into a scratch directory executes without an error, and writes no chunk.

Trigger: RECELL_IGNORE_PATHS names a scratch directory, as docs/inputs.md recommends. One cell writes an
intermediate store there with `mode="w"`, reopens it and counts the values above a threshold. After a threshold
edit the cell executes again: it deletes the store and writes its metadata, but the store now has no chunks, so
every value is NaN and the count is 0. The control does not set RECELL_IGNORE_PATHS.

Cause: `client/dask/writes.py:distribute_writes` turns the writes into memoized tasks although their files are not
tracked. The second run reuses the tasks, and has no saved files to put back.
"""

from harness import run_case


def create_cells(threshold):
    return [
        "dataset = xr.Dataset(dict(t=('x', da.arange(100.0, chunks=25))))",
        f"""
        dataset.to_zarr('scratch/intermediate.zarr', mode='w')
        values = xr.open_zarr('scratch/intermediate.zarr').t.compute(scheduler='synchronous')
        print('RESULT', int((values > {threshold}).sum()), 'above', {threshold}, 'of', int(values.count()))
        """,
    ]


def run_scenario(project, is_control):
    project.write_inputs("os.mkdir('scratch')")
    if not is_control:
        project.environment["RECELL_IGNORE_PATHS"] = str(project.recell_directory / "scratch")
    expected, actual = [], []
    for threshold in (49, 79):
        expected += project.run_plain(create_cells(threshold))
        actual += project.run_notebook(create_cells(threshold))
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)
