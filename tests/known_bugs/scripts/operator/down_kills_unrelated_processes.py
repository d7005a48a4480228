"""`cluster down` on another login node or container kills unrelated processes there, and never returns.

Trigger: the cluster directory is shared, like the documented `--dir ~/cluster` in an NFS home or a container's bind
  mount. `cluster up` ran on one machine, and `cluster down` runs on another. Two PID namespaces stand in for them;
  NFS itself was not run.
Effect: the local processes that have the workers' pids receive SIGTERM. The command then loops without output, and
  after 30 s sends SIGKILL to such a pid every 10 ms. The cluster keeps running.
Cause: cluster/deployment/locks.py, read_pid_file: a held lock is taken to mean a local process, and the file names no
  host or PID namespace. cluster/deployment/processes.py, stop_nodes, has no exit while the lock is held.
--control runs `down` in the PID namespace of the nodes. Needs root, `unshare` and `nsenter`.
"""

import json
import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, SetupError, run_scenario, wait_until

NEW_NAMESPACE = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
STOP_CLUSTER = """
import json, subprocess
processes = [subprocess.Popen(["sleep", "120"]) for _ in range(60)]
try:
    subprocess.run(["recell", "cluster", "down"], timeout=75, capture_output=True)
    has_exited = True
except subprocess.TimeoutExpired:
    has_exited = False
print(json.dumps([has_exited, sum(process.poll() is not None for process in processes)]))
for process in processes:
    process.kill()
"""


def check_down(cluster):
    ready_path = cluster.root / "ready"
    script = 'recell cluster up --dir "$0" --stores 3 --workers 1 && touch "$1" && sleep 200'
    first_machine = subprocess.Popen(
        [*NEW_NAMESPACE, "sh", "-c", script, cluster.directory, ready_path], env=cluster.environment
    )
    cluster.processes.append(first_machine)
    if not wait_until(ready_path.exists, 90):
        raise SetupError("the cluster did not start within 90 s")
    init_pid = Path(f"/proc/{first_machine.pid}/task/{first_machine.pid}/children").read_text().split()[0]
    prefix = ["nsenter", "--target", init_pid, "--pid", "--mount"] if IS_CONTROL else NEW_NAMESPACE
    has_exited, killed_count = json.loads(cluster.run_process([*prefix, sys.executable, "-c", STOP_CLUSTER]).stdout)
    return (
        "has_exited=True unrelated_processes_killed=0",
        f"has_exited={has_exited} unrelated_processes_killed={killed_count}",
    )


run_scenario(check_down)
