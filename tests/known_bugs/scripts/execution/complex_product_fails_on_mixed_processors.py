"""A user function of a complex product fails with "its files changed" on workers with two kinds of processor.

Trigger: a user function receives `abs(z * z.T)` of complex blocks. The script runs on one worker. Its threshold is then
    edited, and the script runs on a worker without fused multiply-add (simulated with NPY_DISABLE_CPU_FEATURES). It
    raises InputMismatchError, and again on each repetition, although no file has changed.
Cause (read from the code): client/dask/graph/costs.py lists `mul` and `abs` as EXACT for every dtype, so only the
    block's digest is saved, and `_recompute_block` (client/dask/program.py) gets another one.
Control: the second worker is like the first.
"""

from numpy._core._multiarray_umath import __cpu_dispatch__

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import TaskWorkspace, run_in

BASELINE_VARIABLES = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
WRITE_INPUT = """
import dask.array as da
values = da.random.default_rng(1).random((256, 256), chunks=-1)
(values + 1j * values[::-1]).to_zarr("input.zarr")
"""
SCRIPT = """
import sys, dask.array as da, numpy as np, recell

def count_peaks(block, threshold):
    return np.array([[np.count_nonzero(block > threshold)]])

z = da.from_zarr("input.zarr")
counts = abs(z * z.T).map_blocks(count_peaks, float(sys.argv[1]), chunks=(1, 1), meta=np.empty((0, 0), int))
print(counts.compute(scheduler=recell.dask_get))
"""


def run_scenario(workspace):
    workspace.get_python_output("-c", WRITE_INPUT)
    workspace.write_file("script.py", SCRIPT)
    workspace.start_cluster(1, 0)
    worker = workspace.start_logged_process("worker", "recell", "node", "--slots", 1)
    require_condition(not workspace.run_python("script.py", 0.5).returncode, "the first run failed")
    worker.terminate()
    worker.wait()
    variables = {} if IS_CONTROL else BASELINE_VARIABLES
    workspace.start_logged_process("worker", "recell", "node", "--slots", 1, **variables)
    results = [workspace.run_python("script.py", 0.6) for _ in range(2)]
    errors = [line for result in results for line in result.stderr.splitlines() if "Error: " in line]
    return [0, 0], [*(result.returncode for result in results), *errors[-1:]]


run_in(TaskWorkspace, run_scenario)
