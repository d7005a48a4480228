"""A store node that is below its reserve copies no blob to an empty node, although it would write nothing itself.

Symptom: two store nodes are full, and new work fails with "run `recell gc`, free disk space or add a store node". The operator
  adds a third node with ample space. It is not filled, its partitions stay "recovering" for good, the full nodes give up
  nothing, and new work still fails. With --replaced-disk, one node instead returns with a new, larger disk. It is never
  refilled, so every result keeps a single copy.
Trigger: plain use. The store has filled its disks to the reserve of 256 MiB. With --replaced-disk, also one lost disk.
Cause: the backfill checked the space of every replica, and not only of those that lack the blobs.
--control leaves the old nodes 280 MiB free.
Needs `unshare` and permission to mount tmpfs of 1.6 GiB in all, of which 0.5 GiB are used, in a private mount namespace.
"""

# cases: default --replaced-disk
# requires: mounts

import sys

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_condition, wait_until
from tests.support.scenarios.workspace import Workspace, run_in

DEFINITION = "import os, recell\n@recell.task\ndef draw_block(index):\n    return os.urandom(1_000_000)"
OLD_DISK_MIB, NEW_DISK_MIB = 400, 800


def run_map(workspace, name, indexes):
    workspace.write_notebook(
        f"{name}.ipynb", [DEFINITION, f"blocks = draw_block.map({indexes})\nblocks.result()\nprint('saved')"]
    )
    return workspace.run_command("run", f"{name}.ipynb")


def count_recovering_partitions(workspace):
    stores = [node for node in workspace.read_json("cluster", "status")["nodes"] if "store" in node["roles"]]
    if not all(node["state"] == "up" and node["metrics"]["store_primary_partitions"] for node in stores):
        return -1
    return int(max(node["metrics"]["store_recovering_partitions"] for node in stores))


def check_backfill(workspace):
    data_directory = workspace.cluster_directory / "data"
    for name in ("store-0", "store-1"):
        workspace.mount_tmpfs(data_directory / name, OLD_DISK_MIB)
    workspace.start_cluster(2, 1)
    for index in range(3 if IS_CONTROL else 30):
        size = 40 if index < 3 else 4
        if (result := run_map(workspace, f"part-{index}", range(100 * index, 100 * index + size))).returncode:
            break
    require_condition(IS_CONTROL or "add a store node" in result.stderr, "the store is not full")
    if "--replaced-disk" in sys.argv:
        workspace.require_command("cluster", "down")
        workspace.mount_tmpfs(data_directory / "store-1", NEW_DISK_MIB)
        workspace.start_cluster(2, 1)
    else:
        workspace.mount_tmpfs(data_directory / "store-2", NEW_DISK_MIB)
        workspace.start_cluster(3, 1)
    wait_until(lambda: count_recovering_partitions(workspace) == 0, 120, 1)
    workspace.require_command("gc")
    is_recovered = wait_until(lambda: count_recovering_partitions(workspace) == 0, 120, 1)
    print(
        workspace.run_command("cluster", "status").stdout,
        *workspace.find_log_lines("backfill")[-2:],
        sep="\n",
    )
    actual = [0 if is_recovered else count_recovering_partitions(workspace)]
    if "--replaced-disk" in sys.argv:
        return [0], actual
    return [0, "saved"], [*actual, run_map(workspace, "new", range(-4, 0)).get_summary()]


enter_mount_namespace()
run_in(Workspace, check_backfill)
