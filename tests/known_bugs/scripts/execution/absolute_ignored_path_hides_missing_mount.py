"""A task's fallback for an ignored file is saved although only its worker lacks the mount.

Promise: if a task finds a file absent, also below RECELL_IGNORE_PATHS, and the client and most other workers
have it, the outcome is dropped (docs/execution.md, "Sick workers").
Trigger: one of three workers lacks a mount. A task looks up a file on it by its absolute path, before it has
used any tracked path, and returns a default. Every later run gets that value, also without that worker.
Cause (read): `Supervisor._needs_handler` (tracing/seccomp/supervisor.py) starts no handler for a call on an
untracked absolute path, so `SyscallHandler._record_ignored_lookup` never adds its note.
Control: the task uses a relative path for the same file, as the test of this rule does.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_file

TASK_COUNT = 6
CLIENT = """
import pathlib, sys, time, recell

@recell.task
def scale_value(index, path, markers):
    try:
        factor = int(pathlib.Path(path).read_text())
    except FileNotFoundError:
        factor = 1
    pathlib.Path(markers, f"started-{index}-{factor}").touch()
    while not pathlib.Path(markers, "released").exists():  # Gives every slot a task.
        time.sleep(0.1)
    return 10 * factor

print(scale_value.map(range(6), path=sys.argv[1], markers=sys.argv[2]).result())
"""


class SickWorkerCluster(Cluster):
    def build_node_command(self, node):
        prefix = ["unshare", "--mount"] if node == "worker-0" else []
        return prefix + super().build_node_command(node)


def check_saved_results(root, is_control):
    cluster = SickWorkerCluster(root, worker_count=3)
    markers = cluster.ignored_directory
    path = write_file(markers / "mount" / "factor.txt", "7")
    cluster.start_cluster()

    def are_workers_up():
        statuses = cluster.get_statuses()
        return all(statuses.get(node, {}).get("state") == "up" for node in cluster.list_nodes("worker"))

    require_condition(wait_until(are_workers_up, 60, 0.5), "the workers did not start")
    namespace_command = ["nsenter", "--mount", "--target", cluster.processes["worker-0"].pid]
    cluster.require_process(*namespace_command, "mount", "-t", "tmpfs", "tmpfs", path.parent)
    script = write_file(root / "client.py", CLIENT)
    command = [sys.executable, script, path.relative_to(root) if is_control else path, markers]
    client = cluster.start_client(*command)
    require_condition(
        wait_until(lambda: len(list(markers.glob("started-*"))) >= TASK_COUNT, 90), "the tasks did not start"
    )
    require_condition(list(markers.glob("started-*-1")), "no task ran on worker-0")
    (markers / "released").touch()
    cluster.finish_client(client)
    cluster.kill_nodes("worker-0")
    expected, actual = str([70] * TASK_COUNT), cluster.run_process(*command).get_summary()
    return actual == expected, expected, actual


run_with_faults(check_saved_results)
