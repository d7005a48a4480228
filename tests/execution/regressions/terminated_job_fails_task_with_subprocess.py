"""SIGTERM to all of a worker's processes fails a task that runs a program, although another worker is available.

Trigger: every process of a worker receives SIGTERM, as at a machine's shutdown or a batch job's preemption, while a
task waits for a subprocess. With `--unchecked`, the task ignores the exit status, and the run commits a wrong value.
Cause: the task process survives the signal, so that the worker can drain, but its subprocess dies. The worker reports
the attempt's outcome as the task's own (`ResultWriter._resolve_attempt`), instead of releasing the claim.
Control: the signal is SIGKILL.
"""

# cases: default --unchecked
# requires: faults

import signal
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import subprocess, recell
COMMAND = "echo 1; touch ignored/started; until test -e ignored/released; do sleep 0.1; done; echo 2"
@recell.task
def count_rows(is_checked):
    return len(subprocess.run(COMMAND, shell=True, capture_output=True, check=is_checked).stdout.split())"""


def check_termination(root, is_control):
    cluster = Cluster(root, worker_count=2).start_cluster()
    cluster.kill_nodes("worker-1")
    call = f"print(count_rows.submit({'--unchecked' not in sys.argv}).result())"
    client = cluster.start_client(
        "recell", "run", write_notebook(root / "analysis.ipynb", [DEFINITIONS, call])
    )
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "no task started")
    cluster.start_nodes("worker-1")
    cluster.signal_nodes(signal.SIGKILL if is_control else signal.SIGTERM, "worker-0")
    (cluster.ignored_directory / "released").touch()
    result = cluster.finish_client(client)
    print(result.stdout[-500:], result.stderr[-1000:])
    return get_last_line(result) == "2", "2", get_last_line(result)


run_with_faults(check_termination)
