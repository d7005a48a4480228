"""Attempts that began after an `invalidate` are dropped as if they had begun before it.

Promise: a task's outcome survives the loss of its queue's store node.
Trigger: a cell is invalidated and runs again. Its client is suspended, a store node dies, and the tasks finish. When
the client resumes, the tasks of that node's queue execute a second time.
Cause: `QueueService._drop_invalidated_results` drops every result that no call awaits if its key has a retired
entry, however old that is.
Control: the first execution is of other tasks, so none of those that run has been invalidated.
"""

# requires: faults

import os
import signal
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import os, recell, time
@recell.task
def simulate_member(index):
    with open({directory!r} + '/executions', 'a') as log:
        log.write('x')
    time.sleep(10 if os.path.exists({directory!r} + '/slow') else 0)"""
TASK_COUNT = 12


def check_attempts(root, is_control):
    cluster = Cluster(root, store_count=3, worker_count=TASK_COUNT // 2).start_cluster()
    directory = cluster.ignored_directory

    def write_map(start):
        source = f"results = simulate_member.map(range({start}, {start + TASK_COUNT})).result()"
        return write_notebook(root / "analysis.ipynb", [DEFINITION.format(directory=str(directory)), source])

    cluster.require_command("run", write_map(100 if is_control else 0), "--name", "analysis")
    cluster.require_command("invalidate", "analysis", "--cell", 2)
    (directory / "slow").touch()
    (log := directory / "executions").write_text("")
    client = cluster.start_client("recell", "run", write_map(0), "--name", "analysis")
    require_condition(
        wait_until(lambda: len(log.read_text()) == TASK_COUNT, 8), "the tasks did not start together"
    )
    os.killpg(client.pid, signal.SIGSTOP)
    cluster.kill_nodes("store-0")
    time.sleep(20)
    os.killpg(client.pid, signal.SIGCONT)
    require_condition(cluster.finish_client(client).returncode == 0, "the run failed")
    execution_count = len(log.read_text())
    return execution_count == TASK_COUNT, f"{TASK_COUNT} executions", f"{execution_count} executions"


run_with_faults(check_attempts)
