"""A running parent task is killed instead of saved when its client dies, if a nested task writes a file.

Promise: running tasks are saved, and the next run that uses them installs their files.
Trigger: the client is killed during a long parent task, which then calls a task that writes a file.
Cause: `authorize_nested_publication` (client/private_worker.py) asks `Claims.authorize_update`, which revokes an
attempt for which no call waits.
Control: the nested task writes no file.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import os, pathlib, time, recell
@recell.task
def write_report():
    {statement}
@recell.task
def run_model():
    with open("ignored/executions", "a") as file:
        file.write("x")
    while not os.path.exists("ignored/released"):  # Stands for a long computation.
        time.sleep(0.1)
    return write_report.submit().result()
run_model.submit().result()"""


def check_reuse(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    script = SCRIPT.format(
        statement="pass" if is_control else "pathlib.Path('report.txt').write_text('report')"
    )
    client = cluster.start_client(sys.executable, "-c", script)
    log_path = cluster.ignored_directory / "executions"
    require_condition(wait_until(log_path.exists, 120), "no task started")
    cluster.finish_client(client, timeout=1)
    (cluster.ignored_directory / "released").touch()
    time.sleep(5)
    cluster.require_python(script)
    execution_count = len(log_path.read_text())
    return execution_count == 1, "1 execution(s)", f"{execution_count} execution(s)"


run_with_faults(check_reuse)
