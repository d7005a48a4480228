"""`cluster drain` waits for a store node that is down, and `cluster up` cannot start that node: a deadlock.

Trigger: one of three store nodes has crashed. The operator drains another node, sees the drain wait, and runs
  `cluster up` in a second terminal to start the crashed node.
Effect: `up` blocks without any output and ignores `--timeout`; so do `down` and `credential issue`. The drain reports
  "0 need a store node that is down" for ever.
Cause: cli/commands/cluster.py, drain_node, holds the launcher lock during the unbounded
  server/administration.py, _wait_for_partitions. hold_lock has no timeout and prints nothing.
--control leaves out the crash.
"""

import signal
import subprocess
import time

from harness import IS_CONTROL, run_scenario, wait_until


def check_drain(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    cluster.commit_notebook("analysis")
    if not IS_CONTROL:
        cluster.stop_node("store-1", signal.SIGKILL)
    with open(cluster.root / "drain.log", "w") as log:
        drain = subprocess.Popen(
            ["recell", "cluster", "drain", "store-2"], env=cluster.environment, stdout=log, stderr=log
        )
    cluster.processes.append(drain)
    time.sleep(12)
    result = cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 20, timeout=100)
    has_drain_exited = wait_until(lambda: drain.poll() is not None, 30)
    print("drain output:", (cluster.root / "drain.log").read_text().splitlines()[-1:])
    return (
        "has_up_exited=True has_drain_exited=True",
        f"has_up_exited={result.returncode != 124} has_drain_exited={has_drain_exited}",
    )


run_scenario(check_drain)
