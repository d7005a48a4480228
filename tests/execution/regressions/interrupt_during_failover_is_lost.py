"""An interrupt during a store node's failover kills none of the tasks that the node had leased.

Trigger: the store node that leased a task is paused, and the user interrupts the run. The node then resumes. The task
keeps its slot until it ends by itself.
Cause: `QueueClient._withdraw_batches` (execution/queue_client.py) sends CANCEL once, to the old primary. The worker
reclaims the task at the new one, which takes it for that of a disconnected client.
Control: no node is paused.
"""

# requires: faults

import signal
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

SOURCE = """import time, recell
@recell.task
def run_model():
    while True:
        with open("ignored/steps", "a") as file:
            file.write("x")
        time.sleep(0.1)
run_model.submit().result()"""


def check_cancellation(root, is_control):
    cluster = Cluster(root).start_cluster()
    notebook = write_notebook(root / "analysis.ipynb", [SOURCE])
    client = cluster.start_client("env", "--default-signal=INT", "recell", "run", notebook)
    log_path = cluster.ignored_directory / "steps"
    require_condition(wait_until(log_path.exists, 120), "no task started")
    statuses = cluster.get_statuses()
    nodes = [
        node for node in cluster.list_nodes("store") if statuses[node]["metrics"].get("queue_claimed_tasks")
    ]
    if not is_control:
        cluster.signal_nodes(signal.SIGSTOP, *nodes)
    client.send_signal(signal.SIGINT)
    time.sleep(8)
    cluster.signal_nodes(signal.SIGCONT, *nodes)
    require_condition(cluster.finish_client(client).returncode == 1, "the interrupt did not end the run")
    cluster.require_recovery()
    time.sleep(3)
    step_count = log_path.stat().st_size
    time.sleep(3)
    actual = "killed" if log_path.stat().st_size == step_count else "running"
    return actual == "killed", "killed", actual


run_with_faults(check_cancellation)
