"""An etcd member with an empty disk votes under its old identity, and acknowledged commits are lost.

Trigger: etcd-2 is down while a notebook commits. All machines lose power, and the disk of etcd-0 is replaced.
etcd-0 boots first, then etcd-2 and the store nodes, and etcd-1 last.
Cause: `server/etcd_member.py::_replace_member` returns False if no peer answers its first request, so the member
starts with `--initial-cluster-state=new` and gets its former member id. It forms a quorum with the outdated
member, and their log replaces that of etcd-1. `BackupService.verify_coordinator` does not notice a rollback.
Control: the same faults and boot order, but etcd-0 keeps its disk.
"""

import shutil
import time

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until, write_notebook

LOAD = "import recell; print(recell.load_checkpoint('second')['value'][:4].hex())"


def check_commits(root, is_control):
    cluster = Cluster(root).start_cluster()
    cluster.require_command("run", write_notebook(root / "project" / "a.ipynb", ["value = 1"]), "--name", "first")
    cluster.kill_nodes("etcd-2")
    path = write_notebook(root / "project" / "b.ipynb", ["import os\nvalue = os.urandom(100_000)"])
    cluster.require_command("run", path, "--name", "second")
    expected = (cluster.list_notebooks(), cluster.require_python(LOAD))
    cluster.kill_nodes(*cluster.list_nodes())
    if not is_control:
        shutil.rmtree(cluster.get_data_directory("etcd-0"))
    cluster.start_nodes("etcd-0")
    time.sleep(8)
    cluster.start_nodes(*(node for node in cluster.list_nodes() if node != "etcd-1"))
    time.sleep(15)

    def restart_and_poll():
        cluster.start_nodes()  # As systemd does with Restart=always.
        return cluster.is_recovered()

    require_condition(wait_until(restart_and_poll, 120, 2), "the cluster did not recover")
    time.sleep(8)
    print({node: status["state"] for node, status in cluster.get_statuses().items()})
    print(cluster.collect_garbage())
    actual = (cluster.list_notebooks(), get_last_line(cluster.run_python(LOAD)))
    return actual == expected, expected, actual


run_scenario(check_commits)
