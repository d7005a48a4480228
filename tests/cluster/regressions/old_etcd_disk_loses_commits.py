"""An etcd member votes with an old copy of its disk. A committed name is lost.

Trigger: etcd-2 is down while a notebook commits. After a power loss, etcd-0 starts from a copy of its disk that
precedes the commit, and etcd-1 boots last.
Cause: `server/etcd_member.py::prepare_member` accepts any WAL, and Raft assumes that a disk never goes back.
The store nodes must detect the rollback, and the recovery that they name must return the commit, even from a
backup that precedes it.
Control: etcd-0 keeps its present disk.
"""

# requires: faults

import shutil
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

LOAD = "import recell; print(recell.load_checkpoint('second')['value'][:4].hex())"


def check_commits(root, is_control):
    cluster = Cluster(root).start_cluster()
    cluster.require_command(
        "run", write_notebook(root / "project" / "a.ipynb", ["value = 1"]), "--name", "first"
    )
    cluster.require_command("cluster", "backup", root / "old.json")
    cluster.kill_nodes("etcd-0", "etcd-2")
    shutil.copytree(cluster.get_data_directory("etcd-0"), root / "old-disk")
    cluster.start_nodes("etcd-0")
    path = write_notebook(root / "project" / "b.ipynb", ["import os\nvalue = os.urandom(100_000)"])
    cluster.require_command("run", path, "--name", "second")
    expected = (cluster.list_notebooks(), cluster.require_python(LOAD))
    cluster.kill_nodes(*cluster.list_nodes())
    if not is_control:
        shutil.rmtree(cluster.get_data_directory("etcd-0"))
        (root / "old-disk").rename(cluster.get_data_directory("etcd-0"))
    cluster.start_nodes("etcd-0")
    time.sleep(8)
    cluster.start_nodes(*(node for node in cluster.list_nodes() if node != "etcd-1"))
    time.sleep(15)

    def restart_and_poll():
        cluster.start_nodes()  # As systemd does with Restart=always.
        return cluster.is_recovered()

    def is_refused():
        return any("has lost changes" in cluster.read_log(node) for node in cluster.list_nodes("store"))

    require_condition(
        wait_until(lambda: restart_and_poll() or is_refused(), 120, 2), "the cluster did not recover"
    )
    if is_refused():
        cluster.kill_nodes(*cluster.list_nodes())
        for node in cluster.list_nodes("etcd"):
            cluster.get_data_directory(node).rename(root / node)
        cluster.start_nodes(*cluster.list_nodes("etcd"))
        require_condition(
            wait_until(lambda: cluster.get_statuses().get("etcd-0", {}).get("state") == "up", 120),
            "etcd did not start",
        )
        cluster.require_command("cluster", "restore", root / "old.json")
        cluster.start_cluster()
    time.sleep(8)
    print({node: status["state"] for node, status in cluster.get_statuses().items()})
    print(cluster.collect_garbage())
    actual = (cluster.list_notebooks(), get_last_line(cluster.run_python(LOAD)))
    return actual == expected, expected, actual


run_with_faults(check_commits)
