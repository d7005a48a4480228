"""A cell that moves a tree with a symbolic link from another file system runs every time, and blames another process.

Promise: an unchanged notebook executes nothing. No other process exists.
Trigger: a cell builds a directory with a link in a scratch file system, and `shutil.move` puts it into the project.
Cause, at the time: `Recorder.record_rename` calls `ForeignEntries.add_link` before the rename, which fails with EXDEV. The copy that follows
  finds the link absent, which `check_entry` takes for a foreign change.
Control: the scratch directory is on the same file system.
"""

# requires: mounts

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_equal
from tests.support.scenarios.workspace import Workspace, run_in

SOURCE = """
import os, pathlib, shutil
shutil.rmtree('results', ignore_errors=True)
os.mkdir('../scratch/results')
pathlib.Path('../scratch/results/step-1.txt').write_text('1')
os.symlink('step-1.txt', '../scratch/results/last.txt')
shutil.move('../scratch/results', 'results')
"""


def check_reuse(workspace):
    (scratch_directory := workspace.root / "scratch").mkdir()
    if not IS_CONTROL:
        workspace.mount_tmpfs(scratch_directory, 16)
    workspace.write_notebook("analysis.ipynb", [SOURCE])
    for _ in range(3):
        result = workspace.run_with_report("analysis.ipynb")
        require_equal(result.returncode, 0, "the exit status")
    return "restored", result.cells[0]["status"]


enter_mount_namespace()
run_in(Workspace, check_reuse)
