"""After the upgrade, a partner's edit silently combines the author's cell results with new executions of the same tasks.

Symptom: a bundle of 0.3.0 lacks its input files. Cell 3 defines a lazy ensemble from a stochastic model, cell 4 computes its
  mean, which saves its blocks, and cell 5 uses both. After the upgrade, the partner edits the threshold of cell 5. Cell 4
  is reused, but the model executes again for cell 5, so `ensemble` is no longer the array whose mean is `mean`. The run
  exits with 0 and commits, and the mean of the anomalies is far from 0. It is 0 for the author, in any fresh run, for the
  partner under 0.3.0, and with `--from-cell 5`.
  With --task, no Dask is involved: two cells make the same call of a random task, and get two values. No edit is needed for that.
Trigger: plain use. A nondeterministic task that can execute at the partner, because its arguments are in the bundle,
  belongs to a cell that cannot.
Cause (read from the code; the status line shows the executions): notebook/cell_sequence.py, `find_cell`, reuses a cell of
  0.3.0 whole if it used an absent input, whereas client/legacy_results.py offers the old results only to the calls that
  cannot execute. Nothing compares the new results of the other calls with those that the reused cell consumed.
--control makes the bundle with the present release. --no-upgrade stays at 0.3.0, and also exits with 0.
"""

# cases: default --task
# requires: history xarray zarr

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.upgrades import UpgradedDeployment
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

CREATE_INPUT = """
import numpy as np, xarray as xr
dataset = xr.Dataset({"tas": (("time", "x"), np.arange(1000.0).reshape(20, 50))})
dataset.chunk(time=5).to_zarr("data/tas.zarr")
"""
LAZY_CELLS = [
    "import subprocess, xarray as xr",
    "dataset = xr.open_zarr('data/tas.zarr')",
    "def run_model(block):\n"
    "    return block + int(subprocess.check_output(['shuf', '-i', '1-1000000', '-n', '1']))\n"
    "ensemble = xr.apply_ufunc(run_model, dataset.tas, dask='parallelized', output_dtypes=[float])",
    "mean = float(ensemble.mean())",
    "threshold = 30\nprint(round(abs(float((ensemble - mean).mean())), 3))",
]
TASK_CELLS = [
    "import random, recell\n@recell.task\ndef draw_weight(member):\n    return random.randrange(1, 1000000)",
    "with open('data/total.txt') as file:\n    weighted_total = int(file.read()) * draw_weight.submit(1).result()",
    "threshold = 30\nprint(abs(weighted_total / draw_weight.submit(1).result() - 7))",
]


def check_partner_edit(cluster):
    if IS_CONTROL:
        cluster.install_release()
    write_file(cluster.notebook_directory / "data" / "total.txt", "7")
    if "--task" not in sys.argv:
        cluster.get_python_output("-c", CREATE_INPUT)
    write_notebook(
        cluster.notebook_directory / "analysis.ipynb", TASK_CELLS if "--task" in sys.argv else LAZY_CELLS
    )
    require_equal(cluster.hand_over_notebook(), "0.0", "the author's output")
    if "--no-upgrade" not in sys.argv:
        cluster.upgrade_cluster()
    replace_text(cluster.working_directory / "analysis.ipynb", "threshold = 30", "threshold = 32")
    result = cluster.run_command("run", "analysis.ipynb", "--name", "imported")
    is_refused = result.returncode == 1 and "AbsentInputError" in result.stderr
    return "0.0", result.get_summary(), is_refused or result.get_summary() == "0.0"


run_in(UpgradedDeployment, check_partner_edit)
