"""After `invalidate`, a cell's subprocess that cannot read the kernel's RECELL_HOME reuses the tasks that should be forced.

Symptom: a cell runs a script in a container, and the script submits a random task. After `recell invalidate`, the cell executes,
  but the task does not, and the invalidated value is printed and saved again. No message says so.
Trigger: the subprocess does not see RECELL_HOME, as in a container or under another account. Here a mount namespace hides it.
Cause (read from the code; the control confirms the trigger): execution/force_ids.py, `get_shared_force_id`, takes every OSError for
  "not forced", and the file's absence also means that.
--control hides another directory.
"""

# requires: mounts

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

SCRIPT = "import os, recell\nprint(recell.task(lambda: os.urandom(8).hex()).submit().result())"


def check_forced_task(workspace):
    workspace.start_cluster(1, 1)
    workspace.write_file("sample.py", SCRIPT)
    (hidden_directory := workspace.root / "unused" if IS_CONTROL else workspace.home).mkdir(exist_ok=True)
    command = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f"mount -t tmpfs none {hidden_directory} && {sys.executable} sample.py",
    ]
    cell = f"import subprocess\nprint(subprocess.check_output({command}, text=True))"
    write_notebook(workspace.directory / "analysis.ipynb", [cell])
    first_sample = workspace.require_command("run", "analysis.ipynb").stdout.strip()
    workspace.require_command("invalidate", "analysis", "--cell", 1)
    result = workspace.run_command("run", "analysis.ipynb")
    return {"is_reused": False}, {"is_reused": result.stdout.strip() == first_sample}


run_in(Workspace, check_forced_task)
