"""An edit below a user function executes every call of that function again.

Trigger: monthly files are rechunked to years and passed to `apply_ufunc` in the cell that also applies a
threshold. The edit changes `smoothed > 0.5` to `smoothed > yearly`. All 6 calls execute again on identical
blocks. The control changes the threshold to 0.6.

Cause: `client/dask/planning/saved_nodes.py:plan_graph` saves the input block once it has a second consumer.
`planning/stages.py:_get_operand_source` then identifies the call by the saved block instead of its BlockDigest,
which changes the call's fingerprint.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in


def create_cells(threshold):
    return [
        """
        def smooth_block(block):
            descriptor = os.open('log/calls', os.O_APPEND | os.O_CREAT | os.O_WRONLY)
            os.write(descriptor, b'.')
            os.close(descriptor)
            return (block + np.roll(block, 1, axis=0)) / 2
        """,
        "yearly = xr.open_mfdataset('month-*.nc').t.chunk(time=360)",
        f"""
        smoothed = xr.apply_ufunc(smooth_block, yearly, dask='parallelized', output_dtypes=[float])
        print('RESULT', int((smoothed > {threshold}).sum()))
        """,
    ]


def run_scenario(project, is_control):
    project.write_inputs(
        """
        os.mkdir('log')
        for index in range(72):
            values = np.random.default_rng(index).random((30, 16, 16))
            times = np.arange(30) + 30 * index
            xr.Dataset(dict(t=(('time', 'y', 'x'), values)), dict(time=times)).to_netcdf(f'month-{index:02}.nc')
        """
    )
    log_path = project.directory / "log" / "calls"
    project.environment["RECELL_IGNORE_PATHS"] = str(log_path.parent)
    call_counts = []
    for threshold in ("0.5", "0.6" if is_control else "yearly"):
        log_path.write_bytes(b"")
        cells = create_cells(threshold)
        if (results := project.run_notebook(cells)) != project.run_plain(cells):
            raise SetupError(results)
        call_counts.append(log_path.stat().st_size)
    return "calls per run: [6, 0]", f"calls per run: {call_counts}"


run_in(DaskProject, run_scenario, IS_CONTROL)
