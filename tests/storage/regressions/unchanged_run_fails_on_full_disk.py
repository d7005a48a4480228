"""An unchanged notebook exits with 1 once another program has filled the store's disk completely.

Symptom: every cell is restored, and then `recell run` fails with "The change is not confirmed, because no store node could
  save a copy". Each such attempt still adds a run to `recell log`. Before commits waited for a change copy, the run succeeded.
Trigger: an ordinary fault. No byte is free on the disks of the nodes that keep change copies; one machine's nodes share a disk.
Cause: an unchanged run commits a new run record, whose change copy is a new file.
--control leaves 4 MiB free.
Needs `unshare` and permission to mount a tmpfs of 340 MiB in a private mount namespace.
"""

# requires: mounts

import os

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_within
from tests.support.scenarios.workspace import Workspace, fill_disk, run_in


def check_unchanged_run(workspace):
    data_directory = workspace.cluster_directory / "data" / "store-0"
    workspace.mount_tmpfs(data_directory, 340)
    workspace.start_cluster(1, 1)
    workspace.write_notebook(
        "analysis.ipynb",
        ["import os, recell\nref = recell.put(os.urandom(5000))", "print(len(ref.result()))"],
    )
    for _ in range(2):
        workspace.require_command("run", "analysis.ipynb")
    # The next backup deletes these files, which would free space.
    require_within(lambda: not any(data_directory.glob("coordinator-changes/*")), 60)
    fill_disk(filler_path := data_directory / "filler")
    if IS_CONTROL:
        os.truncate(filler_path, filler_path.stat().st_size - (4 << 20))
    return "5000", workspace.run_command("run", "analysis.ipynb").get_summary()


enter_mount_namespace()
run_in(Workspace, check_unchanged_run)
