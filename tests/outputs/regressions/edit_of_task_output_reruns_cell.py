"""A cell that changes its task's file in a directory that it cleared, and then reads it, runs every time.

Promise: an unchanged notebook executes nothing. No other process exists.
Trigger: a cell empties `work/`, its task writes a file there, and the cell overwrites that file and reads it.
  With --append it appends, and with --rename it replaces the file, as `z[0] = 5` after `to_zarr` does.
Symptom: "runs every time: wrote work/part.txt, which another process then changed".
Cause, at the time: the path stays in `ForeignEntries.paths` after the cell's own write, so `Recorder.record_read`
  hashes the cell's version. `WrittenFiles._find_unrecorded_mismatches` compares that with the task's content,
  whether or not the cell changed the path between the publication and the read.
Control: the cell reads the task's file unchanged.
"""

# cases: default --append --rename

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import Workspace, run_in

DEFINITIONS = """
import os, shutil, recell
from pathlib import Path

@recell.task
def write_part():
    Path('work/part.txt').write_text('10')
"""
SOURCE = """
shutil.rmtree('work', ignore_errors=True)
os.mkdir('work')
write_part.submit().result()
{change}
print(Path('work/part.txt').read_text())
"""


def select_change():
    if IS_CONTROL:
        return ""
    if "--append" in sys.argv:
        return "with open('work/part.txt', 'a') as file: file.write('0')"
    if "--rename" in sys.argv:
        return "Path('new.txt').write_text('20')\nos.replace('new.txt', 'work/part.txt')"
    return "Path('work/part.txt').write_text('20')"


def check_reuse(workspace):
    workspace.write_notebook("analysis.ipynb", [DEFINITIONS, SOURCE.format(change=select_change())])
    for _ in range(3):
        result = workspace.run_with_report("analysis.ipynb")
        require_equal(result.returncode, 0, "the exit status")
    return "restored", result.cells[1]["status"]


run_in(Workspace, check_reuse)
