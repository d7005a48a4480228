"""A run that stops instead of going back keeps no copy of a rewritten input whose modification time is in the future.

Symptom: a cell reads `data.txt` and rewrites it. The run then has to go back over that cell, exits with 1, and the manual tells the
  user to put the input back and run again. No copy exists and no message says so. The next run applies the update a second time.
Trigger: the input's mtime is later than the run's start: it was unpacked from a ZIP archive of an eastern time zone, was copied with
  `cp -p` or `rsync -a` from a machine whose clock is ahead, or is on a file server whose clock is ahead.
Cause (read from the code; the control confirms the trigger): tracing/outputs/input_backups.py, `InputBackups.save_file`, takes
  `st_mtime_ns > _start_time_ns` for "written by this run". An mtime is settable, and may come from another clock.
--control dates the file one hour back.
"""

import os
import time

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

ORIGINAL_TEXT = "original 273.15"
CELLS = ["import os\nfrom pathlib import Path", "sample = os.urandom(8)\nitems = (item for item in sample)"]
REWRITE = "Path('data.txt').write_text(f\"converted {float(Path('data.txt').read_text().split()[1]) - 273.15:.0f}\")"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"


def check_kept_input(workspace):
    path, notebook_path = workspace.directory / "data.txt", workspace.directory / "analysis.ipynb"
    path.write_text(ORIGINAL_TEXT)
    modification_time = time.time() + (-3600 if IS_CONTROL else 3600)
    os.utime(path, (modification_time, modification_time))
    write_notebook(notebook_path, CELLS)
    workspace.require_command("run", notebook_path)
    write_notebook(notebook_path, [*CELLS, REWRITE, CONSUMER])
    result = workspace.run_command("run", notebook_path)
    if result.returncode == 0:
        return "converted 0", path.read_text()
    require_equal("cannot go back" in result.stderr, True, "whether the run stopped instead of going back")
    copies = [item for item in workspace.root.rglob("data.txt") if item.read_text() == ORIGINAL_TEXT]
    return {"has_original_content": True}, {"has_original_content": bool(copies)}


run_in(Workspace, check_kept_input)
