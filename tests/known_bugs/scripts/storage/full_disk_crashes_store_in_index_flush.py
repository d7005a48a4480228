"""A store node exits if its disk fills between a run and the index flush that follows 3 s later.

Trigger: another program fills the disk, leaving less space than the next index flush needs. Here all three store
nodes of a one-machine cluster share the disk. The first to flush exits, and stays down after space is freed.
Cause: LMDB reports a short write as EIO, which py-lmdb raises as `lmdb.Error`. `LmdbIndex._open_environment`
(storage/index.py) translates only `lmdb.DiskError`, so the error ends `AsyncStorage._maintain_index`.
Control: the disk is not filled.
Needs `unshare` and permission to mount a tmpfs of 400 MiB in a private mount namespace.
"""

import json
import time

from harness import IS_CONTROL, enter_mount_namespace, fill_disk, mount_tmpfs, run_case

SOURCE = """
import os
import recell

@recell.task
def simulate_member(member):
    return os.urandom(1000)

member_count = len(simulate_member.map(range(10_000)).result())
"""


def compare_outcomes(workspace):
    data_directory = workspace.root / "cluster" / "data"
    mount_tmpfs(workspace, data_directory, 400)
    workspace.start_cluster()
    workspace.require_notebook("analysis", [SOURCE])
    if not IS_CONTROL:
        fill_disk(data_directory / "filler", free_bytes=512 << 10)
    time.sleep(15)
    (data_directory / "filler").unlink(missing_ok=True)
    time.sleep(5)
    for path in sorted((workspace.cluster_directory / "logs").glob("store-*.log")):
        print(path.name, path.read_text().splitlines()[-1][-150:])
    nodes = json.loads(workspace.require_command("cluster", "status", "--json").stdout)["nodes"]
    states = {node["id"]: node["state"] for node in nodes if "store" in node["roles"]}
    return dict.fromkeys(states, "up"), states


enter_mount_namespace()
run_case(compare_outcomes)
