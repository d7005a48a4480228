"""Each retry of a parent that timed out starts its running nested task again, so every attempt fails.

Promise: a running task is not started again while its worker is alive. Commit e14c2808 passes.
Trigger: a parent with `timeout=5, retries=3` waits for a nested task of 7 s, which has no timeout.
Cause: `LeaseRun` (execution/worker/lease_run.py) calls `cancel_nested_calls` after any `kill_reason`, even if the call
has retries left. The next attempt would have joined the running task.
Control: the parent has no timeout.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

SCRIPT = """import time, recell
@recell.task
def simulate_year():
    with open("ignored/executions", "a") as file:
        file.write("x")
    time.sleep(7)
    return 42
@recell.task(timeout={timeout}, retries=3)
def run_parent():
    return simulate_year.submit().result()
print(run_parent.submit().result())"""


def check_retries(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    result = cluster.run_python(SCRIPT.format(timeout=None if is_control else 5))
    actual = (get_last_line(result), len((cluster.ignored_directory / "executions").read_text()))
    return actual == ("42", 1), ("42", 1), actual


run_with_faults(check_retries)
