"""Two removed store hosts start again, evict their replacements, and saved results are erased.

Trigger: two store hosts are replaced in turn: `cluster drain`, then `cluster up` with a new host in the list. The
  old hosts later reboot together with their units still enabled. docs/cluster.md says only that such a node
  "rejoins". After `drain --force` of an unreachable host (--force here), its unit cannot be disabled at all.
Effect: both replacements exit with "replaced by another process". Their common partitions continue empty, and the
  replacements erase their intact index entries when they are started again. Saved tasks execute again and get second
  values, although no disk was lost. `fsck` reports no problem.
Cause: cluster/deployment/topology.py, `_choose_node_id`, gives a new host the id of a removed node.
  cluster/replication/failure_detector.py lets any new boot of an id replace a member that is up, also from another
  address and disk, and counts that as a lost disk. Nothing records that a node was removed. A repair of
  `_remove_lost_disks` alone (family S1) still lets one removed host stop a healthy node.
--control adds the new hosts before the drains, so that they get ids of their own. The old hosts then rejoin.
Needs etcd.
"""

import shutil
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, run_scenario, wait_until

KEPT_HOSTS = ["127.0.71.1 store worker etcd", "127.0.71.2 store"]
OLD_HOSTS = {"store-2": "127.0.71.3", "store-3": "127.0.71.4"}
NEW_HOSTS = ["127.0.71.5", "127.0.71.6"]


def check_replacement(cluster):
    def format_lines(hosts):
        return [*KEPT_HOSTS, *(f"{host} store data={cluster.root / host}" for host in hosts)]

    def start_hosts(hosts):
        (cluster.root / "hosts.txt").write_text("\n".join(format_lines(hosts)))
        cluster.start_cluster(*options)
        cluster.wait_for_replication()

    hosts = list(OLD_HOSTS.values())
    options = cluster.write_host_options(format_lines(hosts + NEW_HOSTS))
    start_hosts(hosts)
    samples = cluster.map_samples()
    # Each real host keeps the copy of its node file that `up` sent it.
    old_files = shutil.copytree(cluster.directory / "nodes", cluster.directory / "nodes-on-old-hosts")
    if IS_CONTROL:
        hosts += NEW_HOSTS
        start_hosts(hosts)
    for (node_id, old_host), new_host in zip(OLD_HOSTS.items(), NEW_HOSTS, strict=False):
        cluster.require_command("cluster", "drain", node_id, *(["--force"] if "--force" in sys.argv else []))
        hosts = [host for host in hosts if host not in (old_host, new_host)] + [new_host]
        start_hosts(hosts)
    cluster.require_command("fsck")

    running_ids = [path.stem for path in (cluster.directory / "nodes").glob("store-*.toml")]
    old_nodes = [
        subprocess.Popen(
            ["recell", "node", old_files / f"{node_id}.toml"], env=cluster.environment, stderr=subprocess.DEVNULL
        )
        for node_id in OLD_HOSTS
    ]
    cluster.processes += old_nodes
    wait_until(lambda: sum(cluster.get_node_pid(item) is None for item in running_ids) == 2, 8)
    time.sleep(3)
    evicted_ids = sorted(item for item in running_ids if cluster.get_node_pid(item) is None)

    # The operator stops the old hosts, one at a time, and starts every configured node.
    for process in old_nodes:
        process.send_signal(signal.SIGTERM)
        process.wait(60)
        time.sleep(4)
    start_hosts(hosts)
    changed_count = sum(before != after for before, after in zip(samples, cluster.map_samples(), strict=False))
    return "evicted [], 0 saved results changed", f"evicted {evicted_ids}, {changed_count} saved results changed"


run_scenario(check_replacement)
