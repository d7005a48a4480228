"""A run fails if it has to go back to a cell whose input it has already rewritten.

Promise: a run gives the results and files of a fresh run. It undoes the appends that it repeats, and names the
updates that it cannot undo (docs/reruns.md#replays).
Trigger: cell 1 reads a file and leaves a generator. A new cell rewrites that file, and the next uses the generator.
The replay is refused, because this run has changed the file. The run exits with 1, and names the file.
Cause: notebook/runner.py `_return_to_cell` undoes only the cells' own appends. The rewrites, moves and deletions of
the discarded cells cannot be undone, because the earlier content is not saved.
Control: cell 1 leaves a list, so it needs no replay.
"""

import sys

from harness import Run, check_scenarios

VALUES = "[int(text) for text in texts]" if "--control" in sys.argv else "(int(text) for text in texts)"
READER = f"from pathlib import Path\ntexts = Path('depths.txt').read_text().split()\nvalues = {VALUES}"
CONVERTER = "path = Path('depths.txt')\npath.write_text(str(int(path.read_text()) * 100));"
APPENDER = """import recell
def append_row():
    with open('rows.txt', 'a') as file:
        file.write('row;')
is_recell = 'recell' in type(get_ipython()).__module__
recell.task(append_row).submit().result() if is_recell else append_row()"""
STEPS = ["echo 3 > depths.txt", Run([READER]), Run([READER, CONVERTER, APPENDER, "print(list(values))"])]
check_scenarios({"rewrite": STEPS})
