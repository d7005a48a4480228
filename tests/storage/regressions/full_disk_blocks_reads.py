"""On a completely full disk, no checkpoint of the embedded cluster can be read.

Trigger: another program fills the disk of RECELL_HOME. `recell list`, `recell show` and `load_checkpoint` each
wait for 120 s and fail. With --stopped, the embedded cluster has exited before, and they fail at once with a
traceback of OSError.
Cause: `Session.__init__` (client/session.py) opens a GC session even for reading, which is a write to the SQLite
coordinator on the same disk. `_start_embedded_cluster` (cluster/embedded.py) rewrites cluster.toml at each start.
Control: the disk is not filled.
Needs `unshare` and permission to mount a tmpfs of 400 MiB in a private mount namespace.
"""

# cases: default --stopped
# requires: mounts

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.workspace import Workspace, fill_disk, run_in

READERS = {
    "list": ["recell", "list"],
    "show": ["recell", "show", "analysis"],
    "load_checkpoint": [
        sys.executable,
        "-c",
        "import recell; print(recell.load_checkpoint('analysis')['total'])",
    ],
}


def compare_outcomes(workspace):
    workspace.mount_tmpfs(workspace.home, 400)
    workspace.write_notebook("analysis.ipynb", ["total = sum(range(1000))"])
    workspace.require_command("run", "analysis.ipynb")
    time.sleep(8)  # The index is flushed after 3 idle seconds.
    if "--stopped" in sys.argv:
        workspace.require_command("cluster", "down")
    if not IS_CONTROL:
        fill_disk(workspace.home / "filler")
    with ThreadPoolExecutor() as executor:
        results = dict(
            zip(
                READERS,
                executor.map(lambda command: workspace.run_process(*command), READERS.values()),
                strict=False,
            )
        )
    (workspace.home / "filler").unlink(missing_ok=True)
    for name, result in results.items():
        print(f"{name}: {get_last_line(result)}")
    return dict.fromkeys(READERS, 0), {name: result.returncode for name, result in results.items()}


enter_mount_namespace()
run_in(Workspace, compare_outcomes)
