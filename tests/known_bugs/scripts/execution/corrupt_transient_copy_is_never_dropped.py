"""A worker keeps offering a damaged transient value, so its producer executes again and again, or the graph fails.

Trigger: once, while the slices of a rechunk wait for their consumers, the files in the workers' caches are deleted,
    as by a cleaner of TMPDIR. The script's `compute()` raises ContentMissingError ("The store lacks an input of a
    dask:summarize task") after it has executed the producer 15 more times. Flipped bits have the same effect. Under
    `recell run` the run goes back instead. The outcome depends on scheduling, so there are up to 4 trials.
Cause (read from the code, and consistent with the execution counts): `TransientValues.get_values`
    (execution/worker/transient_values.py) prefers the worker's own entry, and nothing removes that entry when
    `_read_copy` (client/dask/transient_blocks.py) rejects it. The consumer's affinity sends it back to that
    worker, whereas `Lineage._rerun_tasks` gives the producer no affinity. Each round therefore fails the same way,
    until the producer happens to run on that worker or MAX_TRANSIENT_RETRY_COUNT is reached. More workers make
    that less likely.
Control: no file is deleted.
"""

import sys
import time

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import Workspace, run_in

TRIAL_COUNT, WORKER_COUNT = 4, 10
WRITE_INPUT = """
import sys, dask.array as da
values = da.random.default_rng(int(sys.argv[1])).integers(0, 100, (32, 256, 512), chunks=(2, 256, 512))
values.astype(float).to_zarr(f"input-{sys.argv[1]}.zarr")
"""
SCRIPT = """
import os, sys, time, dask, dask.array as da, numpy as np, recell

def wait_for_gate(directory):
    while not os.path.exists(directory + "/open"):
        time.sleep(0.05)
    return 1.0

def summarize(block, weight):
    return np.full((1, 1, 1), np.median(block) * weight)

weight = dask.delayed(wait_for_gate)(sys.argv[2])
series = da.from_zarr(f"input-{sys.argv[1]}.zarr").rechunk((-1, 16, -1))
medians = series.map_blocks(summarize, weight, chunks=(1, 1, 1), meta=np.empty((0, 0, 0)))
print(medians.sum().compute(scheduler=recell.dask_get))
"""


def count_transient_values(workspace):
    nodes = workspace.read_json("cluster", "status")["nodes"]
    return sum(node["metrics"].get("worker_transient_values", 0) for node in nodes)


def run_scenario(workspace):
    workspace.start_cluster(3, WORKER_COUNT)
    workspace.write_file("script.py", SCRIPT)
    for trial in range(1 if IS_CONTROL else TRIAL_COUNT):
        (gate := workspace.ignored_directory / str(trial)).mkdir()
        workspace.get_python_output("-c", WRITE_INPUT, trial)
        initial_count = count_transient_values(workspace)
        process = workspace.start_process(sys.executable, "script.py", trial, gate)
        require_within(lambda: count_transient_values(workspace) > initial_count, 60, 0.5)  # noqa: B023
        time.sleep(3)
        for path in () if IS_CONTROL else (workspace.root / "tmp").glob("recell-scratch-*/*.recell-content"):
            path.unlink(missing_ok=True)
        (gate / "open").touch()
        if (result := workspace.wait_for_process(process)).returncode:
            return "exit status 0", result.get_summary()
    return "exit status 0", "exit status 0"


run_in(Workspace, run_scenario)
