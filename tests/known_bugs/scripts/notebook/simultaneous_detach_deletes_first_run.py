"""A second `recell run --detach` deletes the directory of the first, if that has not recorded its process yet.

Symptom: the first command fails with a FileNotFoundError traceback for `launch.json`, the second with "Directory not empty" or
  "File exists", and the notebook does not run at all. Exactly one of them should start it.
Trigger: two commands for one name within 0.6 s, with RECELL_HOME on a file system that has 20 ms of latency. Three attempts on a local
  disk did not hit the window. With --submit, it lasts until `sbatch` returns (read from the code, not run).
Cause (read from the code; the control confirms the trigger): cli/detached_runs.py, `_create_directory`, takes a directory without
  `controller.json` for that of an ended run, and nothing makes its check and `RunDirectory.create` atomic.
--control starts the second command after the first has returned.
"""

# requires: mounts mfusepy

import time

from tests.support.network_file_system import mount_network_file_system
from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

DELAYS = (0.0, 0.2, 0.4, 0.6)


def count_starts(workspace):
    workspace.start_cluster(1, 1)
    workspace.home.mkdir(exist_ok=True)
    workspace.cleanup.enter_context(
        mount_network_file_system(workspace.root / "server", workspace.home / "runs", latency=0.02)
    )
    start_counts = []
    for index, delay in enumerate(DELAYS):
        name = f"analysis{index}"
        write_notebook(
            workspace.directory / f"{name}.ipynb",
            [f"import time\nopen('{name}.txt', 'a').write('x')\ntime.sleep(8)"],
        )
        command = ["recell", "run", f"{name}.ipynb", "--detach"]
        first_process = workspace.start_process(*command)
        if IS_CONTROL:
            first_process.wait(60)
        time.sleep(delay)
        workspace.run_process(*command, timeout=60)
        workspace.wait_for_process(first_process, 60)
        workspace.run_command("attach", name)
        time.sleep(2)
        start_counts.append(len(workspace.read_file(f"{name}.txt") or ""))
    return [1] * len(DELAYS), start_counts


enter_mount_namespace()
run_in(Workspace, count_starts)
