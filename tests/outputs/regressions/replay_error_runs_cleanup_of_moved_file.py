"""A refused replay interrupts a cell, whose `finally` block then deletes the only copy of a large input.

Promise: a run that cannot go back keeps the files of its temporary directories (docs/reruns.md#replays).
Trigger: a new cell moves a file of over 16 MB into a TemporaryDirectory, uses a generator whose cell cannot be replayed
by a computed name, and moves the file back. It calls `cleanup` in a `finally` block.
Cause: temporary_names.py guards `TemporaryDirectory.__exit__`, but not `cleanup` or the `rmtree` after a `mkdtemp`.
Control: cell 2 leaves a list, so it needs no replay.
"""

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

VALUES = "[int(text) for text in texts]" if IS_CONTROL else "(int(text) for text in texts)"
READER = f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
CONSUMER = """scratch = tempfile.TemporaryDirectory()
try:
    shutil.move('large', scratch.name)
    print(list(globals()['VALUES'.lower()]))
    shutil.move(scratch.name + '/large', '.')
finally:
    scratch.cleanup()"""
CELLS = ["import shutil, tempfile\nfrom pathlib import Path", READER]
check_scenarios({"cleanup": ["truncate -s 17M large", Run(CELLS), Run([*CELLS, CONSUMER])]})
