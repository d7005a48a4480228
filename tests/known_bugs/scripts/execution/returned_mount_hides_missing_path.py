"""A task's fallback for a missing file stands if its worker's mount returns before the task ends.

Promise: an outcome that was computed without a path which the client and most workers have is dropped, and
the task runs on another worker (docs/execution.md, "Sick workers").
Trigger: one of three workers lacks a mount for a few seconds, as while an automounter restarts. Its tasks
find a long-existing file absent and use a default. The mount returns while they compute.
By default the file is below RECELL_IGNORE_PATHS. The fallback is saved, and a later run on a healthy cluster
gets it.
With `--uncached`, the file is tracked and the task has `cache=False`. The script gets the fallback.
With `--failure`, the file is tracked, and the task raises at its end. The script gets that exception.
Cause (read): `compare_ignored_paths` (execution/worker/ignored_paths.py) and `WorkerQueries._ask_witnesses`
(execution/worker_queries.py) take a path that the worker has by now for one that was created meanwhile.
Neither compares its change time with the start of the attempt.
Control: the mount stays absent, so the tasks are repeated on other workers.
"""

# cases: default --uncached --failure
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_file

TASK_COUNT = 6
CLIENT = """
import os, pathlib, sys, time, recell

@recell.task(cache="--uncached" not in sys.argv)
def scale_value(index, path, markers, is_required):
    factor = int(pathlib.Path(path).read_text()) if os.path.exists(path) else None
    pathlib.Path(markers, f"started-{index}-{factor}").touch()
    while not pathlib.Path(markers, "released").exists():  # Stands for a long computation.
        time.sleep(0.1)
    if is_required and factor is None:
        raise ValueError("no factor")
    return 10 * (factor or 1)

path, markers, is_required = sys.argv[1], sys.argv[2], "--failure" in sys.argv
refs = scale_value.map(range(6), path=path, markers=markers, is_required=is_required)
print([value if isinstance(value, int) else type(value).__name__ for value in refs.result(errors="return")])
"""


class SickWorkerCluster(Cluster):
    def build_node_command(self, node):
        prefix = ["unshare", "--mount"] if node == "worker-0" else []
        return prefix + super().build_node_command(node)

    def run_on_sick_worker(self, *command):
        self.require_process("nsenter", "--mount", "--target", self.processes["worker-0"].pid, *command)


def check_results(root, is_control):
    options = sorted({"--uncached", "--failure"}.intersection(sys.argv))
    cluster = SickWorkerCluster(root, worker_count=3)
    markers = cluster.ignored_directory
    path = write_file((root if options else markers) / "mount" / "factor.txt", "7")
    cluster.start_cluster()

    def are_workers_up():
        statuses = cluster.get_statuses()
        return all(statuses.get(node, {}).get("state") == "up" for node in cluster.list_nodes("worker"))

    require_condition(wait_until(are_workers_up, 60, 0.5), "the workers did not start")
    cluster.run_on_sick_worker("mount", "-t", "tmpfs", "tmpfs", path.parent)
    command = [write_file(root / "client.py", CLIENT), path.relative_to(root), markers, *options]
    client = cluster.start_client(sys.executable, *command)
    require_condition(
        wait_until(lambda: len(list(markers.glob("started-*"))) >= TASK_COUNT, 90), "the tasks did not start"
    )
    require_condition(list(markers.glob("started-*-None")), "no task ran on worker-0")
    if not is_control:
        cluster.run_on_sick_worker("umount", path.parent)
    (markers / "released").touch()
    actual = cluster.finish_client(client).get_summary()
    if not options:
        cluster.kill_nodes("worker-0")
        actual = cluster.run_process(sys.executable, *command).get_summary()
    expected = str([70] * TASK_COUNT)
    return actual == expected, expected, actual


run_with_faults(check_results)
