"""With a full RECELL_HOME, a run that stops instead of going back keeps no copy of a rewritten input, and does not say so.

Symptom: a cell reads `data.txt` and rewrites it, and the run then exits with 1 instead of going back. The manual tells the user to put
  the input back. No copy exists, although the file's own file system has free space, and no message says that none was kept.
Trigger: the home directory is full or over its quota, and the project is on another file system.
Cause (read from the code; the control confirms the trigger): notebook/rewritten_inputs.py, `RewrittenInputs.prepare_execution`,
  suppresses the OSError of `_create_backups`, so the run has no log of its inputs and keeps none.
--control leaves the space free.
"""

# requires: mounts

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_condition
from tests.support.scenarios.workspace import Workspace, fill_disk, run_in, write_notebook

ORIGINAL_TEXT = "original 273.15"
CELLS = ["import os\nfrom pathlib import Path", "sample = os.urandom(8)\nitems = (item for item in sample)"]
REWRITE = "Path('data.txt').write_text(f\"converted {float(Path('data.txt').read_text().split()[1]) - 273.15:.0f}\")"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"


def check_kept_input(workspace):
    workspace.start_cluster(1, 1)
    workspace.mount_tmpfs(workspace.home, 16)
    path, notebook_path = workspace.directory / "data.txt", workspace.directory / "analysis.ipynb"
    path.write_text(ORIGINAL_TEXT)
    write_notebook(notebook_path, CELLS)
    workspace.require_command("run", notebook_path)
    if not IS_CONTROL:
        fill_disk(workspace.home / "other-data")
    write_notebook(notebook_path, [*CELLS, REWRITE, CONSUMER])
    result = workspace.run_command("run", notebook_path)
    if result.returncode == 0:
        return "converted 0", path.read_text()
    has_original = any(item.read_text() == ORIGINAL_TEXT for item in workspace.root.rglob("data.txt"))
    require_condition(has_original or "cannot go back" in result.stderr, "the run failed for another reason")
    return {"has_original_content": True}, {"has_original_content": has_original}


enter_mount_namespace()
run_in(Workspace, check_kept_input)
