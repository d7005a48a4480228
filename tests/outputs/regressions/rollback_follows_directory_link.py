"""A run that goes back moves the user's original files to its backup directory if a directory has become a link.

Promise: a run gives the results and files of a fresh run (docs/reruns.md#replays).
Trigger: a new cell moves a directory and leaves a link in its place. The next uses a generator whose cell cannot be
replayed. The run exits with 0 and an empty directory. With `--copy`, the cell replaces a link by a copy of its target,
which ends up empty. With `--temporary`, the cell puts the link back, and the rollback fails with FileExistsError.
Cause: FileJournal and FileRollback examine and remove a path through a parent that has become a link. They also remove
the entries of a directory whose own path they cannot restore.
Control: cell 2 leaves a list, so it needs no replay.
"""

# cases: default --copy --temporary

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

VALUES = "[int(text) for text in texts]" if IS_CONTROL else "(int(text) for text in texts)"
READER = f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
if "--copy" in sys.argv:
    WRITER = "if os.path.islink('link'):\n    os.unlink('link')\n    shutil.copytree('data', 'link')"
elif "--temporary" in sys.argv:
    WRITER = (
        "os.unlink('link')\nos.mkdir('link')\nPath('link/a').write_text('test')\n"
        "shutil.rmtree('link')\nos.symlink('data', 'link')"
    )
else:
    WRITER = (
        "if not os.path.islink('data'):\n    os.rename('data', 'archive')\n    os.symlink('archive', 'data')"
    )
CELLS = ["import os, shutil\nfrom pathlib import Path", READER]
SETUP = "mkdir data; echo original > data/a; ln -s data link"
check_scenarios({"link": [SETUP, Run(CELLS), Run([*CELLS, WRITER, "print(list(values))"])]})
