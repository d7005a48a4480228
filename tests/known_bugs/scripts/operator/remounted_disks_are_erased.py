"""Store nodes erase the index on their intact disks after they have once started with those disks unmounted.

Trigger: after a reboot, the data disks of two of three store nodes are not mounted. `cluster up` reports a ready
  cluster. The operator mounts the disks and restarts the two nodes in turn, waiting for full replication between
  them, as docs/cluster.md#maintenance says. Renaming a data directory stands in for unmounting it.
Effect: the entries that only those two nodes held are erased from both intact disks. Saved tasks execute again
  and return other values. `recell fsck` finds no problem.
Cause: server/node_description.py, create_data_directory, creates the missing directory.
  cluster/replication/planner.py, _EpochPlanner._remove_lost_disks, continues a partition as empty when all of its
  replicas return empty, without `drain --force`. FailureDetector.assess_members then counts each original disk
  as lost, and Holdings erases its records in favour of the empty replica.
--control leaves the disks mounted.
--together mounts both before either node restarts, and loses the same entries.
"""

import shutil
import sys

from harness import IS_CONTROL, run_scenario, wait_until

NODE_IDS = ["store-0", "store-1"]


def start_stopped_nodes(cluster):
    """A product that refuses to start, or waits for the disks, is right too."""
    if not cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 30).returncode:
        wait_until(cluster.is_replicated, 30, 0.5)


def check_remount(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    digests = cluster.map_samples()
    print("fsck before:", cluster.read_json("fsck"))
    cluster.require_command("cluster", "down")
    data_directory = cluster.directory / "data"
    for node_id in [] if IS_CONTROL else NODE_IDS:
        (data_directory / node_id).rename(cluster.root / node_id)
    start_stopped_nodes(cluster)
    for group in [NODE_IDS] if "--together" in sys.argv else [[node_id] for node_id in NODE_IDS]:
        for node_id in group:
            cluster.stop_node(node_id)
            if not IS_CONTROL:
                shutil.rmtree(data_directory / node_id, ignore_errors=True)
                (cluster.root / node_id).rename(data_directory / node_id)
        start_stopped_nodes(cluster)
    cluster.wait_for_replication()
    print("fsck after:", " ".join(cluster.run_command("fsck", "--json", is_quiet=True).stdout.split()))
    changed_count = sum(old != new for old, new in zip(digests, cluster.map_samples(), strict=True))
    return (
        f"0 of {len(digests)} saved results changed",
        f"{changed_count} of {len(digests)} saved results changed",
    )


run_scenario(check_remount)
