"""`verify` does not compute a guarded intermediate again, so it passes a stale one or rejects a right one.

Trigger: a cell writes `hot.txt` only if it is absent. The author edits the threshold and runs again, which keeps
the old file. `verify` exits with 0. With `--zarr`, the intermediate is a Zarr store and the notebook runs once:
`verify` exits with 1 for that right checkpoint.
Cause: notebook/verification/files.py, `NotebookFiles.begin_cell`, hides only a path that the checkpoint's own
execution both probed and wrote. It ignores `NotebookSource.guarded_files`, and fails to hide the Zarr store.
Control: the notebook runs once with a text file, and `verify` exits with 0.
"""

# cases: --zarr

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_notebook

TEXT_SOURCES = [
    "import os\nthreshold = 30",
    "if not os.path.exists('hot.txt'):\n"
    "    open('hot.txt', 'w').write(str(sum(value > threshold for value in range(40))))",
    "print('threshold', threshold, 'hot days', open('hot.txt').read())",
]
ZARR_SOURCES = [
    "import os, xarray as xr",
    "if not os.path.exists('mean.zarr'):\n    xr.Dataset({'tasmax': ('day', [30.0, 31.0])}).to_zarr('mean.zarr')",
    "print(float(xr.open_zarr('mean.zarr').tasmax.sum()))",
]


def run_scenario(workspace, is_control):
    site, has_zarr = workspace.start_site("author"), "--zarr" in sys.argv and not is_control
    path = write_notebook(site.directory / "heat.ipynb", ZARR_SOURCES if has_zarr else TEXT_SOURCES)
    site.require_output(path)
    if is_stale := not (has_zarr or is_control):
        replace_text(path, "threshold = 30", "threshold = 35")
        site.require_output(path)
    status = site.run_command("verify", path).returncode
    return f"verify exit status {int(is_stale)}", f"verify exit status {status}", status == is_stale


run_in(Sites, run_scenario, IS_CONTROL)
