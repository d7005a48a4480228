"""Under `--from-cell 3`, `shifted = smoothed + 1` is computed from other data than `smoothed`.

Symptom: cell 2 maps a function over a Zarr store of ones and computes it. Cell 3 adds 1, and cell 4 prints
  both maxima. The store is rewritten with fives. `--from-cell 3` prints 1 and 6, which no execution gives,
  and exits with 0.
  --purged: the store's chunks are deleted instead, which is what `--from-cell` is for.
Promise: the lazy variables of the earlier cells use the checkpoint's saved blocks.
Trigger: plain use. Cell 3 is not edited, so it is restored from the plain run's record.
Cause: that record's manifest has no `continued_digests`, so `restore_array` (layers/arrays.py) leaves
  the segments that it shares with cell 2 unbound.
Control: cell 3 is edited, so that it executes.
"""

# cases: default --purged
# requires: xarray zarr

import sys

from tests.support.scenarios.checkpoint_values import CheckpointProject
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import replace_text, run_in

WRITE_STORE = (
    "import xarray as xr; xr.Dataset({{'tas': ('x', [{}] * 4)}}).chunk(2).to_zarr('tas.zarr', mode='w')"
)
CELLS = [
    "def smooth_block(block):\n    return np.array(sorted(block))\n"
    "smoothed = xr.open_zarr('tas.zarr').tas.data.map_blocks(smooth_block, meta=np.empty(0))\n"
    "print(smoothed.sum().compute())",
    "shifted = smoothed + 1",
    "print('RESULT', smoothed.max().compute(), shifted.max().compute())",
]


def run_scenario(project):
    project.get_python_output("-c", WRITE_STORE.format(1.0))
    project.commit_notebook(CELLS)
    if "--purged" in sys.argv:
        for path in list((project.directory / "tas.zarr/tas").rglob("[0-9]")):
            path.unlink()
    else:
        project.get_python_output("-c", WRITE_STORE.format(5.0))
    if IS_CONTROL:
        replace_text(project.directory / "analysis.ipynb", "smoothed + 1", "1 + smoothed")
    result = project.run_command("run", "analysis.ipynb", "--name", "analysis", "--from-cell", 3)
    return ["1.0 2.0"], list_results(result) or result.get_summary()


run_in(CheckpointProject, run_scenario)
