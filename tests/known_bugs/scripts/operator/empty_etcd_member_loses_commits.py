"""An etcd member with a replaced disk votes with an empty log, and a committed notebook disappears.

Trigger: etcd-2 is down while a notebook is committed. The cluster is stopped, and the disk of etcd-0 is replaced
  by an empty one, as documented. etcd-0 starts first, then etcd-2, and etcd-1 a few seconds later. Only one disk
  is lost, and no old copy of a disk is used.
Effect: etcd-0 and etcd-2 form a quorum without the commit. The store nodes accept that coordinator, `recell list`
  lacks the notebook, and GC deletes its results. etcd-1 either stays unhealthy or runs with a diverged log.
Cause: server/etcd_member.py, _replace_member: if no peer answers at the first attempt, it assumes that the cluster
  is being created, so the member starts with its old id and `--initial-cluster-state=new`.
--control keeps the disk of etcd-0. Needs etcd on PATH.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario


def check_commits(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1, "--etcd")
    cluster.commit_notebook("first")
    cluster.stop_node("etcd-2", signal.SIGKILL)
    digest = cluster.commit_notebook("second")
    cluster.require_command("cluster", "down")
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "data" / "etcd-0")
    cluster.start_node("etcd-0")
    time.sleep(3)
    cluster.start_node("etcd-2")
    time.sleep(8)
    for _ in range(2):
        if not cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 20).returncode:
            break
    cluster.run_command("gc", "--keep-unused", "0s")
    return (
        f"notebooks={['first', 'second']} second={digest}",
        f"notebooks={cluster.list_notebooks()} second={cluster.read_checkpoint('second')}",
    )


run_scenario(check_commits)
