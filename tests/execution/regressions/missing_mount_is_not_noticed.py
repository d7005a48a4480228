"""The outcome of a task stands although its worker lacks a mount that the client and all other workers have.

Promise: such an outcome is dropped and the task runs elsewhere. If it has changed a real file, it fails with
an error that names the path and the worker (docs/execution.md, "Sick workers").
Trigger: one of three workers has an empty, writable directory in place of the mount `data`.

| Case | The task | Result | Cause (read) |
| --- | --- | --- | --- |
| default | Globs `data` and writes into `data/out` | It finds no input, and its wrong file is installed | 1 |
| `--append` | Appends to an existing file | It succeeds, and the line is lost | 2 |
| `--sqlite` | Queries an existing database | It sees an empty one | 2 |
| `--nested` | Is uncached, and its nested task tests for a file | It gets the fallback | 3 |
| `--program` | Runs an optional program below RECELL_IGNORE_PATHS | The fallback is saved | 4 |
| `--paused` | Tests for an ignored file while the other workers pause for 3.5 s | The fallback is saved | 5 |

Only cause 5 remains.

1. The client accepted any difference in the listing of an ancestor of an output, also of entries that were
   older than the call.
2. An outcome had no entry for a file that O_CREAT had created.
3. It omitted the absent inputs of nested results, which the parent's process had validated.
4. Only probes and opens of ignored paths were noted, and no `execve`, `chdir` or `readlink`.
5. `WorkerQueries._ask_witnesses` (execution/worker_queries.py) reports no missing path if no witness answers
   in 2 s.

Control: that worker has the mount.
"""

# cases: default --append --sqlite --nested --program
# requires: faults

import contextlib
import os
import signal
import sqlite3
import sys
import textwrap
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_file

TASK_COUNT = 6
PAUSE_DURATION = 3.5
# Each body gives 1 with the mount.
BODIES = {
    "default": """
        result = len(glob.glob("data/*.txt"))
        os.makedirs("data/out", exist_ok=True)
        pathlib.Path(f"data/out/{index}").write_text(str(result))
    """,
    "--append": """
        with open(f"data/{index}.csv", "a") as file:
            file.write("row")
        result = 1
    """,
    "--sqlite": """
        with contextlib.closing(sqlite3.connect("data/runs.sqlite")) as connection:
            result = len(connection.execute("select name from sqlite_master").fetchall())
    """,
    "--nested": "result = has_input.submit(index).result()",
    "--program": """
        try:
            result = int(subprocess.check_output(["ignored/data/program"]))
        except FileNotFoundError:
            result = 0
    """,
    "--paused": 'result = int(os.path.exists("ignored/data/input.txt"))',
}
CLIENT = """
import contextlib, glob, os, pathlib, sqlite3, subprocess, time, recell

@recell.task
def has_input(index):
    return int(os.path.exists("data/input.txt"))

@recell.task(cache={is_cached})
def compute_value(index):
    namespace = os.readlink("/proc/self/ns/mnt")[5:-1]
    pathlib.Path(f"ignored/started-{{index}}-{{namespace}}").touch()
    while not (os.path.exists("ignored/released") or os.path.exists(f"ignored/released-{{namespace}}")):
        time.sleep(0.1)
{body}
    pathlib.Path(f"ignored/finished-{{index}}").touch()
    return result

values = compute_value.map(range(6)).result(errors="return")
print(*("refused" if "worker-0" in str(value) else value for value in values))
"""


class SickWorkerCluster(Cluster):
    def build_node_command(self, node):
        prefix = ["unshare", "--mount"] if node == "worker-0" else []
        return prefix + super().build_node_command(node)


def create_inputs(directory):
    write_file(directory / "input.txt", "7")
    write_file(directory / "program", "#!/bin/sh\necho 1").chmod(0o755)
    for index in range(TASK_COUNT):
        write_file(directory / f"{index}.csv", "header\n")
    with contextlib.closing(sqlite3.connect(directory / "runs.sqlite")) as connection:
        connection.execute("create table runs (name)")


def check_outcomes(root, is_control):
    case = next(filter(BODIES.__contains__, sys.argv), "default")
    cluster = SickWorkerCluster(root, worker_count=3)
    markers = cluster.ignored_directory
    is_ignored = case in ("--program", "--paused")
    create_inputs(directory := (markers if is_ignored else root) / "data")
    cluster.start_cluster()

    def are_workers_up():
        statuses = cluster.get_statuses()
        return all(statuses.get(node, {}).get("state") == "up" for node in cluster.list_nodes("worker"))

    def wait_for_markers(pattern, count):
        require_condition(
            wait_until(lambda: len(list(markers.glob(pattern))) >= count, 90), f"under {count} of {pattern}"
        )

    require_condition(wait_until(are_workers_up, 60, 0.5), "the workers did not start")
    process_id = cluster.processes["worker-0"].pid
    if not is_control:
        mount_command = ["mount", "-t", "tmpfs", "tmpfs", directory]
        cluster.require_process("nsenter", "--mount", "--target", process_id, *mount_command)
    body = textwrap.indent(textwrap.dedent(BODIES[case]), "    ")
    script = write_file(root / "client.py", CLIENT.format(is_cached=case != "--nested", body=body))
    client = cluster.start_client(sys.executable, script)
    wait_for_markers("started-*", TASK_COUNT)
    if case == "--paused":
        cluster.signal_nodes(signal.SIGSTOP, "worker-1", "worker-2")
    # The other workers stay busy, so a nested task runs on worker-0 too.
    (markers / f"released-{os.readlink(f'/proc/{process_id}/ns/mnt')[5:-1]}").touch()
    wait_until(lambda: list(markers.glob("finished-*")), 20)
    if case == "--paused":
        time.sleep(PAUSE_DURATION)
        cluster.signal_nodes(signal.SIGCONT, "worker-1", "worker-2")
    (markers / "released").touch()
    values = cluster.finish_client(client).get_summary().split()
    if case == "--append":
        values = [
            "lost" if value == "1" and (directory / f"{index}.csv").read_text() == "header\n" else value
            for index, value in enumerate(values)
        ]
    elif is_ignored:
        cluster.kill_nodes("worker-0")
        values = cluster.run_process(sys.executable, script).get_summary().split()
    is_correct = len(values) == TASK_COUNT and set(values) <= {"1", "refused"}
    return is_correct, "1 or an error that names worker-0, for each task", values


run_with_faults(check_outcomes)
