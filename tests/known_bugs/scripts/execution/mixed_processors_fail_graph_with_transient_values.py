"""On workers with two kinds of processor, a graph with inexact transient values fails, or reruns saved cells.

Trigger: two workers whose `np.exp` rounds differently, as on nodes with and without AVX-512. The script selects
    numpy's baseline code on one worker with NPY_DISABLE_CPU_FEATURES. `da.quantile(np.exp(x), q, axis=1)` makes
    each block of `np.exp(x)` transient, and a later graph with another `q` needs those blocks again.
    default: a script is run with q=0.9, 0.8 and 0.7. `compute()` raises ResultDivergedError.
    --jupyter: the same statements are cells of a kernel. A cell fails with ResultDivergedError.
    --earlier-cell: under `recell run`, a saved cell adds unseeded noise to the quantiles in a user function. A cell
        with another `q` is appended. The run goes back, executes the saved cell again, and draws another sample.
Cause (read from the code): `Lineage._recompute_tasks` (client/lineage.py) discards only the producers of the
    first recovery that differs, and `_evaluate_graph` (client/dask/evaluation.py) then cancels the rest and allows
    one resubmission. That one meets the next producer. Discarding also invalidates every saved cell, of any user,
    that used the producer, and the new digest changes the fingerprints of the calls below it.
Control: both workers use the same code.
"""

# cases: default --jupyter --earlier-cell

import sys

from numpy._core._multiarray_umath import __cpu_dispatch__

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import run_in

BASELINE_VARIABLES = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
HASH_EXPONENTIALS = "import numpy as np, zlib; print(zlib.crc32(np.exp(np.arange(100, dtype='f4') / 50)))"
WRITE_INPUT = """
import dask.array as da
da.random.default_rng(1).integers(0, 100, (96, 256, 256), chunks=(1, 256, 256)).astype("f4").to_zarr("input.zarr")
"""
FIRST_CELL = """
import dask, dask.array as da, numpy as np, recell
dask.config.set(scheduler=recell.dask_get)
x = da.from_zarr("input.zarr")
"""
CELLS = [f"print(round(float(da.quantile(np.exp(x / 50), {q}, axis=1).mean()), 2))" for q in (0.9, 0.8, 0.7)]
SAMPLE_CELL = """
def add_noise(block):
    return block + np.random.default_rng().normal(size=block.shape)
print(da.quantile(np.exp(x / 50), 0.9, axis=1).map_blocks(add_noise, dtype=float).sum().compute())
"""


class MixedSite(ReferenceSite):
    timeout = 280


def run_scenario(site):
    digests = {site.get_python_output("-c", HASH_EXPONENTIALS, **item) for item in ({}, BASELINE_VARIABLES)}
    require_condition(len(digests) == 2, "NPY_DISABLE_CPU_FEATURES does not change np.exp on this processor")
    site.get_python_output("-c", WRITE_INPUT)
    site.start_cluster(1, 0)
    for variables in ({}, {} if IS_CONTROL else BASELINE_VARIABLES):
        site.start_process(
            "sh", "-c", 'exec recell node --slots 1 2>> "$0"', site.root / "workers.log", **variables
        )
    if "--earlier-cell" in sys.argv:
        first = site.require_run(Run([FIRST_CELL, SAMPLE_CELL]))
        second = site.require_run(Run([FIRST_CELL, SAMPLE_CELL, CELLS[1]]))
        return ("restored", first.cell_outputs["cell 2"]), (
            second.cell_statuses[1],
            second.cell_outputs["cell 2"],
        )
    if "--jupyter" in sys.argv:
        results = [site.execute_run(Run([FIRST_CELL, *CELLS], interface="kernel"))]
    else:
        results = [site.execute_run(Run([FIRST_CELL, cell], interface="script")) for cell in CELLS]
    return [], [result.error[:200] for result in results if result.exit_status]


run_in(MixedSite, run_scenario)
