"""On a nearly full disk, `gc` uses up the last free space itself, and then no `gc` can free anything.

Symptom: 20 MiB are free. `recell gc` fails with "No space left on device" and leaves 0 bytes free. The user then deletes every
  notebook, so that over 250 MB are garbage in packs that need no copying, but each further `gc` fails too. That lasts
  until another program's files are deleted or the node is restarted, which drops the partly written group.
  The automatic cycle of a nearly full disk runs the same compaction.
Trigger: an ordinary fault. Another program leaves less free space than the emptiest pack has live bytes (up to 58 MiB), and
  the packs are partly dead, as they are after one of two interleaved sets of results was dropped.
Cause: compaction copied without checking the free space. After ENOSPC its group stayed ahead of every later write,
  so not even a deletion could become durable.
--control leaves 100 MiB free.
Needs `unshare` and permission to mount a tmpfs of 700 MiB in a private mount namespace.
"""

# requires: mounts

import os
import shutil

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.workspace import Workspace, run_in

FREE_SIZE = (100 if IS_CONTROL else 20) << 20
DEFINITION = "import os, recell\n@recell.task\ndef draw_block(index):\n    return os.urandom(1_000_000)"


def check_collection(workspace):
    data_directory = workspace.cluster_directory / "data" / "store-0"
    workspace.mount_tmpfs(data_directory, 700)
    workspace.start_cluster(1, 1)
    for name, indexes in {
        "all": "range(256)",
        "most": "[index for index in range(256) if index % 4]",
    }.items():
        workspace.write_notebook(
            f"{name}.ipynb", [DEFINITION, f"blocks = draw_block.map({indexes})\nblocks.wait()"]
        )
        workspace.require_command("run", f"{name}.ipynb", "--name", name)
    workspace.require_command("gc")
    with open(data_directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_directory).free - FREE_SIZE)
    for name in ("all", "most"):
        workspace.require_command("delete", name)
        result = workspace.run_command("gc", "--keep-unused", "0s")
        print(f"{shutil.disk_usage(data_directory).free >> 20} MiB are free after deleting {name}")
    free_mib = shutil.disk_usage(data_directory).free >> 20
    return "over 200 MiB free", f"{free_mib} MiB free; {result.get_summary()}", free_mib > 200


enter_mount_namespace()
run_in(Workspace, check_collection)
