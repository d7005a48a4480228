"""A restored cell writes or deletes in the wrong directory if it changed a symbolic link after using it.

Symptom: a cell writes `current/summary.txt` and then points `current` from `run1` to `run2`. When it is restored,
the summary goes to `run2`, where it replaces the user's own file, and `run1` gets none. With --delete, the
restored cell deletes `run2/restart.txt` instead of `run1/restart.txt`. The exit status is 0. The only hint is a
backup notice, and there is none if the store has the replaced content.

Trigger: the link exists before the cell, here from an earlier cell, and the cell replaces or removes it after a
write or deletion through it. `ln -sfn` and `os.replace` act alike. --control changes the link in its own cell.

Cause (read from the code): `OutputSet.list_writes` (tracing/outputs/output_set.py) saves each output under the
path that the work used, and `PathNormalizer.follow_own_links` resolves only links that the work has already made.
The effects then have the new link and a path through it, and the publisher installs the link first.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

CHANGE = (
    'Path("current/restart.txt").unlink(missing_ok=True)'
    if "--delete" in sys.argv
    else '_ = Path("current/summary.txt").write_text("summary of run 1")'
)
SELECT_RUN = 'Path("current").unlink(missing_ok=True)\nos.symlink("{}", "current")'
CELLS = [
    "import os\nfrom pathlib import Path",
    SELECT_RUN.format("run1"),
    *([CHANGE, SELECT_RUN.format("run2")] if IS_CONTROL else [f"{CHANGE}\n{SELECT_RUN.format('run2')}"]),
]
CREATE_INPUTS = """
mkdir -p run1 run2
rm -f run1/summary.txt
echo restart 1 > run1/restart.txt
echo restart 2 > run2/restart.txt
echo summary of run 2 > run2/summary.txt
"""

check_scenarios({"retargeted link": [CREATE_INPUTS, Run(CELLS), CREATE_INPUTS, Run(CELLS)]})
