"""`recell sweep` gives variants each other's results if they use a scratch file in an ignored directory.

Symptom. A cell writes an intermediate file, and reads it back later. The sweep runs its variants at once, so they
read each other's file. It prints the wrong numbers as `complete`, with no notice, and exits with 0. They are saved: a
later `recell run -p`, alone, restores them.

Trigger. The file's directory is in RECELL_IGNORE_PATHS, which inputs.md recommends "for logs and scratch files". It
says that such writes are not tracked, but no page says that a sweep then runs the variants concurrently. The same
values in a loop of `recell run -p` are right. --control does not ignore the directory.

Cause. notebook/sweep.py found shared paths in the variants' recorded outputs, which omit ignored paths.
"""

import re

import nbformat

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

THRESHOLDS = [1, 2, 3, 4]
CELLS = [
    "import pathlib, time",
    "threshold = 0",
    "path = pathlib.Path('scratch/mask.txt')\n"
    "path.write_text(str(10 * threshold))\n"
    "time.sleep(8)\n"
    "total = int(path.read_text())\n"
    "print(total)",
]


def run_sweep(workspace):
    (scratch_directory := workspace.directory / "scratch").mkdir()
    if not IS_CONTROL:
        workspace.environment["RECELL_IGNORE_PATHS"] = str(scratch_directory)
    notebook = nbformat.read(path := write_notebook(workspace.directory / "analysis.ipynb", CELLS), 4)
    notebook.cells[1].metadata["tags"] = ["parameters"]
    nbformat.write(notebook, path)
    values = ",".join(map(str, THRESHOLDS))
    table = workspace.require_command("sweep", path, "-p", "threshold", values, "--show", "total").stdout
    table_totals = [int(total) for total in re.findall(r"^\d+ +(\d+) +complete", table, re.MULTILINE)]
    later_totals = [
        int(workspace.require_command("run", path, "-p", "threshold", value).stdout) for value in THRESHOLDS
    ]
    expected = [10 * value for value in THRESHOLDS]
    return (expected, expected), (table_totals, later_totals)


run_in(Workspace, run_sweep)
