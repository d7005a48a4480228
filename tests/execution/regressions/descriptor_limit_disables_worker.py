"""Under `ulimit -n 1024`, one deeply recursive task leaves the worker unusable, or ends it.

Trigger: the worker's soft and hard descriptor limits are 1,024, and a task recurses 160 levels deep. That
task may fail with EMFILE. But 45 s later the idle worker still fails every task with EMFILE, or has exited.
Cause: each blocked task keeps 7 descriptors in the worker. execution/worker/task_process.py
`TaskProcess.__init__` leaks its pipe and anonymous files if a later allocation fails, so each failed fork
consumes the descriptors that were just freed. server/process_resources.py `get_metrics` then raises EMFILE,
which ends the node.
Control: 100 levels.
"""

import time

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = """
import sys
import recell

@recell.task
def count_steps(count, offset):
    return count_steps.submit(count - 1, offset).result() + 1 if count else offset

try:
    print(count_steps.submit(int(sys.argv[1]), int(sys.argv[2])).result())
except recell.RecellError as error:
    print(str(error).splitlines()[0])
"""


def run_scenario(workspace):
    workspace.start_cluster(store_count=2, worker_count=0)
    cluster_file = workspace.cluster_directory / "cluster.toml"
    worker = workspace.start_logged_process(
        "worker", "prlimit", "--nofile=1024", "recell", "node", cluster_file, "--slots", 2
    )
    workspace.write_file("client.py", SCRIPT)
    print("deep call:", workspace.run_python("client.py", 100 if IS_CONTROL else 160, 0).get_summary())
    time.sleep(45)
    output = workspace.run_python("client.py", 1, 5, timeout=40).get_summary()
    if worker.poll() is not None:
        outcome = workspace.wait_for_process(worker)
        print(f"the worker exited with status {outcome.returncode}:", workspace.read_log("worker")[-100:])
    return "6", output


run_in(LoadWorkspace, run_scenario)
