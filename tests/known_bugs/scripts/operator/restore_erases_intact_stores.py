"""After one lost disk, `cluster restore` and `cluster up` erase the data on the intact store nodes.

Trigger: the disk that holds the coordinator (a single etcd member) and store-0 fails. The operator replaces it
  and runs `cluster up`, as "Replace a disk" says. store-1 and store-2 refuse with "run `recell cluster restore`".
  The operator runs `cluster down`, `cluster restore` and `cluster up`. The placement version on the intact disks
  must not exceed the one that store-0 has reached alone, as in a cluster that was never restarted.
Effect: every index entry and some blobs are erased from the two intact disks; the checkpoint is unreadable.
Cause: server/coordinator_backup.py, BackupService.verify_coordinator: a store node with an empty disk accepts
  the empty coordinator and publishes placement version 1 without the other nodes. restore_records keeps that
  map. cluster/replication/tracker.py, PlacementTracker._adopt_snapshot, compares only version numbers, so the
  intact nodes adopt it, and cluster/replication/holdings.py erases all that it does not assign to them.
--control leaves out the `cluster up` before the restore. Needs etcd on PATH, and 127.0.0.11 to 127.0.0.14.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario


def check_restore(cluster):
    disks = [cluster.root / f"disk{index}" for index in range(3)]
    host_options = cluster.write_host_options(
        [
            f"127.0.0.11 store etcd data={disks[0]}",
            f"127.0.0.12 store data={disks[1]}",
            f"127.0.0.13 store data={disks[2]}",
            "127.0.0.14 worker=2",
        ]
    )
    cluster.start_cluster(*host_options)
    digest = cluster.commit_notebook("analysis")
    backup_path = cluster.root / "backup.json"
    cluster.require_command("cluster", "backup", backup_path)
    print("fsck before:", cluster.read_json("fsck"))

    for node_id in ("etcd-0", "store-0"):
        cluster.stop_node(node_id, signal.SIGKILL)
    shutil.rmtree(disks[0])
    if not IS_CONTROL:
        cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 20)
    cluster.require_command("cluster", "down")
    if cluster.run_command("cluster", "restore", backup_path).returncode:
        # A product that refuses this restore is right if the restore into an empty coordinator works.
        cluster.require_command("cluster", "down")
        shutil.rmtree(disks[0] / "etcd-0")
        cluster.require_command("cluster", "restore", backup_path)
    cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 90)
    time.sleep(10)
    cluster.run_command("fsck")
    checkpoint_digest = cluster.read_checkpoint("analysis")
    run_digest, executed_count = cluster.run_notebook("analysis")
    return (
        f"checkpoint={digest} run={digest} executed_count=0",
        f"checkpoint={checkpoint_digest} run={run_digest} executed_count={executed_count}",
    )


run_scenario(check_restore)
