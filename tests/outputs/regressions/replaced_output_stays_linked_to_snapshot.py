"""An output that the work replaces keeps its hard links, so a later write destroys the user's snapshot.

Promise: reused work leaves the files that a fresh run would, and work that "only replaces the name, by a
rename or after an unlink" replaces it (docs/outputs.md). No run may change a file that plain Python leaves.

Trigger: the user keeps a snapshot of the results with `cp -al`, as rsnapshot does. The
notebook is safe for that, because its second cell empties the output directory. The user edits the threshold
in the third cell, which rewrites a file there. The snapshot now has the new result, and its own is gone, with
no notice and no backup. With `--rename`, the second cell renames a new file into place instead.
With `--task`, an edited task that executes does the renaming, and no saved work is involved.

Cause: tracing/outputs/publisher.py skipped a path that had the effect's content, also if the work had replaced
that entry. The path therefore kept the inode that it shared with the snapshot.

Control: the same history in plain Python, without recell.
"""

# cases: default --rename --task

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

IMPORTS = "import os, pathlib, shutil, recell\nvalues = [3, 12, 25]"
CREATE_DIRECTORY = """
shutil.rmtree("results", ignore_errors=True)
os.mkdir("results")
pathlib.Path("results/table.csv").write_text("value\\n3\\n12\\n25\\n")
"""
RENAME_FILE = """
os.makedirs("results", exist_ok=True)
pathlib.Path("results/table.tmp").write_text("value\\n3\\n12\\n25\\n")
os.replace("results/table.tmp", "results/table.csv")
"""
RENAME_IN_TASK = """
def write_table(threshold):
    os.makedirs("results", exist_ok=True)
    pathlib.Path("results/table.tmp").write_text("value\\n3\\n12\\n25\\n")
    os.replace("results/table.tmp", "results/table.csv")
"""
REWRITE_FILE = """
kept = "".join(f"{value}\\n" for value in values if value > THRESHOLD)
pathlib.Path("results/table.csv").write_text("value\\n" + kept)
"""


def run_analysis(workspace, threshold):
    if "--task" in sys.argv:
        call = (
            "write_table(THRESHOLD)" if IS_CONTROL else "recell.task(write_table).submit(THRESHOLD).result()"
        )
        first_source = RENAME_IN_TASK + call
    else:
        first_source = RENAME_FILE if "--rename" in sys.argv else CREATE_DIRECTORY
    cells = [source.replace("THRESHOLD", str(threshold)) for source in (IMPORTS, first_source, REWRITE_FILE)]
    if IS_CONTROL:
        workspace.get_python_output("-c", "\n".join(cells))
    else:
        write_notebook(workspace.directory / "analysis.ipynb", cells)
        workspace.require_command("run", "analysis.ipynb")


def check_snapshot(workspace):
    run_analysis(workspace, 0)
    workspace.require_process("cp", "-al", "results", "snapshot")
    expected = workspace.read_file("snapshot/table.csv")
    run_analysis(workspace, 20)
    return expected, workspace.read_file("snapshot/table.csv")


if __name__ == "__main__":
    run_in(Workspace, check_snapshot)
