"""A store node is paused together with its SQLite child during a transaction, and no failover happens.

Trigger: SIGSTOP for all processes of the controller, at a moment when its child holds the write lock.
Cause: `cluster/coordinator_sqlite_child.py::_run_transaction` holds the lock that the failover needs.
Control: the same pause at a moment when the child holds no write lock.
"""

import signal
from pathlib import Path

import psutil
from harness import Cluster, require_condition, run_scenario, wait_until, write_notebook


def check_failover(root, is_control):
    cluster = Cluster(root, options=["--stores", 3, "--workers", 1]).start_cluster()
    statuses = cluster.get_statuses()
    node = next(node for node in cluster.list_nodes("store") if statuses[node]["metrics"]["store_is_controller"])
    children = psutil.Process(cluster.processes[node].pid).children()
    child = next(child for child in children if "sqlite_child" in " ".join(child.cmdline()))

    def try_pause():
        child.suspend()
        wait_until(lambda: child.status() == psutil.STATUS_STOPPED, 5, 0.0002)
        if (f"WRITE {child.pid} " in Path("/proc/locks").read_text()) != is_control:
            return True
        child.resume()
        return False

    require_condition(wait_until(try_pause, 120, 0.0002), "the child was never stopped in a transaction")
    cluster.signal_nodes(signal.SIGSTOP, node)
    result = cluster.run_command("run", write_notebook(root / "project" / "a.ipynb", ["value = 1"]), timeout=60)
    return result.returncode == 0, "status 0 within 60 s", f"status {result.returncode}"


run_scenario(check_failover)
