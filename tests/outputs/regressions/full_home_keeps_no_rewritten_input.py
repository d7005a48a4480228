"""With a full RECELL_HOME, a run that stops instead of going back keeps no copy of a rewritten input, and does not say so.

Symptom: a cell reads `data.txt` and rewrites it, and the run then exits with 1 instead of going back. The manual tells the user to put
  the input back. No copy exists, although the file's own file system has free space, and no message says that none was kept.
Trigger: the home directory is full or over its quota, and the project is on another file system.
Cause: `RewrittenInputs.prepare_execution` suppressed the OSError of creating the run's directory, so the run had no log of its
  inputs. With --later, the disk fills during the run, and the log and the copy cannot be written.
--control leaves the space free.
"""

# cases: default --later
# requires: mounts

import re
import shutil
import sys
from pathlib import Path

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_condition
from tests.support.scenarios.workspace import Workspace, fill_disk, run_in, write_notebook

ORIGINAL_TEXT = "original 273.15"
CELLS = ["import os\nfrom pathlib import Path", "sample = os.urandom(8)\nitems = (item for item in sample)"]
REWRITE = "Path('data.txt').write_text(f\"converted {float(Path('data.txt').read_text().split()[1]) - 273.15:.0f}\")"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"
FILL_HOME = "_ = os.system('cat /dev/zero > $RECELL_HOME/other-data')"


def check_kept_input(workspace):
    workspace.start_cluster(1, 1)
    workspace.mount_tmpfs(workspace.home, 16)
    path, notebook_path = workspace.directory / "data.txt", workspace.directory / "analysis.ipynb"
    path.write_text(ORIGINAL_TEXT)
    write_notebook(notebook_path, CELLS)
    workspace.require_command("run", notebook_path)
    cells = [*CELLS, REWRITE, CONSUMER]
    if "--later" in sys.argv and not IS_CONTROL:
        cells.insert(2, FILL_HOME)
    elif not IS_CONTROL:
        fill_disk(workspace.home / "other-data")
    write_notebook(notebook_path, cells)
    result = workspace.run_command("run", notebook_path)
    if result.returncode == 0:
        return "converted 0", path.read_text()
    directories = re.findall(r"replaced or removed is in (\S+),", result.stderr)
    has_original = any(Path(f"{item}{path}").read_text() == ORIGINAL_TEXT for item in directories)
    for directory in directories:
        shutil.rmtree(directory)
    require_condition(has_original or "cannot go back" in result.stderr, "the run failed for another reason")
    return {"has_original_content": True}, {"has_original_content": has_original}


enter_mount_namespace()
run_in(Workspace, check_kept_input)
