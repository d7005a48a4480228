"""A lazy Zarr array from `load_checkpoint` silently gives another store's values after its path is switched.

Trigger: two versions of a dataset, with equal metadata and coordinates, exist before the run. The notebook opens
    `current/tas.zarr` and computes the first time step. Then `current` is switched to the other version: by default
    it is a symbolic link that is retargeted, and with --rename a directory that is replaced by `mv`. A script loads
    the variable and sums the later time steps. It gets the other version's values, with no error.
Cause (read from the code): `_RecordedDirectory.get_replacement` (client/recorded_inputs.py) accepts an unread chunk if
    the change times from the chunk up to the store's root precede the commit. Neither the directories above that
    root nor the links in its path are examined, as they are for an unread file (client/pickled_inputs.py).
Control: the path is not switched.
"""

# cases: default --rename

import sys
import time

from tests.support.scenarios.checkpoint_values import CheckpointProject, judge_outcome
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITE_INPUTS = """
for version in (1, 2):
    tas = da.full((4, 10), float(version), chunks=(1, 10))
    xr.Dataset({"tas": (("time", "x"), tas)}, {"time": np.arange(4)}).to_zarr(f"v{version}/tas.zarr")
"""
CELLS = ['tas = xr.open_zarr("current/tas.zarr").tas', "print(float(tas[0].sum()))"]
READER = 'print_outcome(lambda: recell.load_checkpoint("analysis")["tas"][1:].sum().compute())'


def run_scenario(project):
    project.run_plain([WRITE_INPUTS], project.directory)
    is_rename = "--rename" in sys.argv
    project.require_process("sh", "-c", "mv v1 current" if is_rename else "ln -s v1 current")
    time.sleep(2)
    project.commit_notebook(CELLS)
    if not IS_CONTROL:
        time.sleep(2)
        project.require_process(
            "sh", "-c", "mv current v1 && mv v2 current" if is_rename else "ln -sfn v2 current"
        )
    (outcome,) = project.run_reader(READER)
    return judge_outcome(outcome, 30.0, "tas.zarr", IS_CONTROL)


run_in(CheckpointProject, run_scenario)
