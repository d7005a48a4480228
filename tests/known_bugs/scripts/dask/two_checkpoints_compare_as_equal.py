"""The lazy variables of two checkpoints silently take each other's values.

Trigger: a notebook applies a function to a Zarr store. The store's chunks are corrected, and the notebook runs
again. `load_checkpoint("analysis")` and `load_checkpoint("analysis~1")` each give the recorded mean alone, but
their difference is 0, and computing both together gives one value twice. The control also changes an unused
keyword argument in the second run, which gives the layer another name.

Cause: `client/dask/layers/arrays.py:restore_array` gives both variables their original layer names, which do not
depend on the checkpoint or on its input versions, so Dask merges the two graphs.
"""

from harness import SetupError, run_case

READER = """
import recell
before, after = (recell.load_checkpoint(name)['scaled'] for name in ('analysis~1', 'analysis'))
print('RESULT alone', float(before.mean()), float(after.mean()))
print('RESULT together', *(float(item) for item in dask.compute(before.mean(), after.mean())))
print('RESULT difference', float((after - before).mean()))
"""


def run_scenario(project, is_control):
    project.write_inputs("xr.Dataset(dict(t=('x', np.zeros(8)))).chunk(x=4).to_zarr('data.zarr')")
    for value in (1, 4):
        project.write_inputs(f"zarr.open_array('data.zarr/t', mode='r+')[:] = {value}")
        cells = [
            "def scale_block(block, label):\n    return block[...] * 2",
            "data = xr.open_zarr('data.zarr').t",
            f"scaled = xr.apply_ufunc(scale_block, data, kwargs=dict(label={value * is_control}), dask='parallelized')",
            "print('RESULT', float(scaled.mean()))",
        ]
        if (recorded := project.run_notebook(cells)) != [f"{2 * value}.0"]:
            raise SetupError(recorded)
    actual = project.run_plain([READER], project.recell_directory)
    return ["alone 2.0 8.0", "together 2.0 8.0", "difference 6.0"], actual


if __name__ == "__main__":
    run_case(run_scenario)
