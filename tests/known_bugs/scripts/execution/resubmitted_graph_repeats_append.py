"""When `compute()` submits its graph once more, a function that has appended to a file silently appends again.

Trigger: a transient value is recomputed with another digest (docs/dask.md, "Transient values"). Here the first
    run has one worker, and the second another, whose `np.exp` rounds differently (NPY_DISABLE_CPU_FEATURES stands for
    an older processor). The second graph also has a `delayed` function that appends one row to a file. The script
    exits with 0 and prints no notice, and the file has two rows.
Cause (read from the code): after ResultDivergedError, `_evaluate_graph` (client/dask/evaluation.py) calls
    `withdraw_batches` and submits everything again. Volatile tasks have no saved result, so they execute again.
    `_withdraw_task` (client/dask/local/fallback.py) checks for lasting effects, but this path does not use it.
Control: the second worker is like the first.
"""

from numpy._core._multiarray_umath import __cpu_dispatch__

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import TaskWorkspace, run_in

BASELINE_VARIABLES = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
HASH_EXPONENTIALS = "import numpy as np, zlib; print(zlib.crc32(np.exp(np.arange(100, dtype='f4') / 50)))"
WRITE_INPUT = """
import dask.array as da
da.random.default_rng(1).integers(0, 100, (512, 512), chunks=-1).astype("f4").to_zarr("input.zarr")
"""
SCRIPT = """
import sys, dask, dask.array as da, numpy as np, recell
dask.config.set(scheduler=recell.dask_get)

def append_row(q):
    with open("experiments.csv", "a") as file:
        file.write(f"{q}\\n")

q = float(sys.argv[1])
quantiles = da.quantile(np.exp(da.from_zarr("input.zarr") / 50), q, axis=1)
print(dask.compute(dask.delayed(append_row)(q), quantiles.mean()))
"""


def run_scenario(workspace):
    digests = {
        workspace.get_python_output("-c", HASH_EXPONENTIALS, **item) for item in ({}, BASELINE_VARIABLES)
    }
    require_condition(len(digests) == 2, "NPY_DISABLE_CPU_FEATURES does not change np.exp on this processor")
    workspace.get_python_output("-c", WRITE_INPUT)
    workspace.write_file("script.py", SCRIPT)
    workspace.write_file("experiments.csv", "")
    workspace.start_cluster(1, 0)
    for q, variables in ((0.9, {}), (0.8, {} if IS_CONTROL else BASELINE_VARIABLES)):
        worker = workspace.start_logged_process("worker", "recell", "node", "--slots", 1, **variables)
        result = workspace.run_python("script.py", q)
        require_condition(
            not result.returncode or (q == 0.8 and not IS_CONTROL), f"the run with q={q} failed"
        )
        worker.terminate()
        worker.wait()
    return ["0.9", "0.8"], workspace.read_file("experiments.csv").split()


run_in(TaskWorkspace, run_scenario)
