"""A commit is confirmed without any change copy if the store nodes' disks take over 1 s, and is lost with the coordinator's disk.

Symptom: `recell run` prints its checkpoint and exits with 0. The nodes then crash, and the coordinator's database is lost. After the
  documented restore the notebook is absent, no message says so, and `gc` deletes its results.
Trigger: three faults together: renames on the store nodes stall, the nodes crash within that stall, and the coordinator's disk is lost.
Cause: a commit waited 1 s for its copies, and was then confirmed in any case.
--control leaves the stall out, and keeps the other two faults.
"""

# requires: faults

import os
import signal
import time

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import run_in

STORE_NODES = ("store-0", "store-1")
RENAME_CALLS = "?rename,?renameat,?renameat2"


def check_commit(cluster):
    cluster.start_cluster("--stores", len(STORE_NODES), "--workers", 1)
    cluster.commit_notebook("first")
    cluster.require_command("cluster", "backup", cluster.root / "backup.json")
    tracers = [
        cluster.start_process(
            *("strace", "-f", "-qq", "-o", os.devnull, "-p", cluster.get_node_pid(node)),
            *("-e", f"trace={RENAME_CALLS}", "-e", f"inject={RENAME_CALLS}:delay_enter=4000000"),
        )
        for node in (() if IS_CONTROL else STORE_NODES)
    ]
    time.sleep(1)
    require_condition(all(tracer.poll() is None for tracer in tracers), "strace could not attach")
    digest = cluster.commit_notebook("second")
    cluster.kill_nodes()
    for tracer in tracers:
        tracer.send_signal(signal.SIGKILL)
    time.sleep(2)
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", cluster.root / "backup.json")
    cluster.start_cluster()
    cluster.wait_for_replication()
    cluster.run_command("fsck")
    cluster.require_command("gc", "--keep-unused", "0s")
    return (["first", "second"], digest), (cluster.list_notebooks(), cluster.read_checkpoint("second"))


run_in(Deployment, check_commit)
