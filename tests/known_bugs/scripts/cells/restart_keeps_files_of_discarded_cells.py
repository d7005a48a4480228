"""A run that goes back to an earlier cell repeats the later cells on the files that they have already created.

Promise: a run gives the results and files of a fresh run, and names the changes that it cannot undo
(docs/reruns.md#replays).
Trigger: cell 2 leaves a generator and cannot be replayed. A new cell adds a numbered file to a directory, and the
next uses the generator. The run exits with 0, two files, and no notice. With `--mkdir`, the cell calls `os.mkdir`,
and the run fails. With `--move`, the cell moves a user's file into a TemporaryDirectory, and the next would move it
back. The run refuses to go back, and removes the directory with the only copy of that file when it exits.
Cause: notebook/runner.py `_return_to_cell` does not remove the entries that the discarded cells created, and
`_handle_failure` leaves a moved input where it is.
Control: cell 2 leaves a list, so it needs no replay.
"""

import sys

from harness import Run, check_scenarios

PREPARATION = "import os, shutil, tempfile\nfrom pathlib import Path\nscratch = tempfile.TemporaryDirectory()"
VALUES = "[int(text) for text in texts]" if "--control" in sys.argv else "(int(text) for text in texts)"
READER = (
    f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
)
if "--move" in sys.argv:
    WRITER = "shutil.move('notes.txt', scratch.name);"
    CONSUMER = "print(list(values))\nshutil.move(scratch.name + '/notes.txt', 'notes.txt');"
elif "--mkdir" in sys.argv:
    WRITER, CONSUMER = "os.mkdir('figures')", "print(list(values))"
else:
    WRITER = "Path('parts', str(len(os.listdir('parts')))).write_text('5');"
    CONSUMER = "print(list(values), sum(int(path.read_text()) for path in Path('parts').iterdir()))"
CELLS = [PREPARATION, READER]
check_scenarios({"restart": ["mkdir parts; echo original > notes.txt", Run(CELLS), Run([*CELLS, WRITER, CONSUMER])]})
