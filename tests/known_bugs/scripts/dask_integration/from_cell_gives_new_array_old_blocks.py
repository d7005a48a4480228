"""Under `--from-cell 3`, an array that cell 3 creates gets the old blocks of an equal array of cell 2.

Symptom: cell 2 maps a function that reads `scale.txt` over an array, and computes it. Cell 3 builds the same
  expression. After the file changes, `--from-cell 3` gives 8 for the new array alone, but 4 when one graph
  also has the array of cell 2, so `new - old` is 0. The run exits with 0.
Promise: a change is never missed. Only the values of cells 1 and 2 are the checkpoint's.
Trigger: plain use: comparing a checkpoint's array with the same expression on the present inputs.
Cause (read): the layers of both arrays have the same Dask names, so the graph has only one of them.
  `load_checkpoint` renames its layers, but `--from-cell` does not.
Control: the two arrays are computed separately.
"""

# requires: xarray zarr

from tests.support.scenarios.checkpoint_values import CheckpointProject
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

FUNCTION = "def calibrate(block):\n    return block * float(open('scale.txt').read())"
EXPRESSION = "da.ones(4, chunks=2).map_blocks(calibrate, meta=np.empty(0))"
SUMS = "old.sum().compute(), new.sum().compute()" if IS_CONTROL else "dask.compute(old.sum(), new.sum())"
CELLS = [
    f"{FUNCTION}\nold = {EXPRESSION}\nprint(old.sum().compute())",
    f"new = {EXPRESSION}",
    f"sums = {SUMS}\nprint('RESULT', float(sums[1]))",
]


def run_scenario(project):
    project.write_file("scale.txt", "1")
    project.commit_notebook(CELLS)
    project.write_file("scale.txt", "2")
    result = project.run_command("run", "analysis.ipynb", "--name", "analysis", "--from-cell", 3)
    names_input = bool(result.returncode) and "scale.txt" in result.stderr and not IS_CONTROL
    return ["8.0"], list_results(result), names_input or list_results(result) == ["8.0"]


run_in(CheckpointProject, run_scenario)
