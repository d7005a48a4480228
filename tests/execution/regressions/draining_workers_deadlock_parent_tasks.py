"""A worker that receives SIGTERM never exits if its task waits for nested tasks and no other worker takes them.

Promise: on SIGTERM a worker finishes and saves its running tasks, nesting does not deadlock.
Trigger: the only worker receives SIGTERM while a parent task runs, which then submits a nested task.
Cause: a draining worker accepts no lease, not even of the nested tasks for which its own running tasks wait.
Control: the task calls the other function directly.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import os, time, recell
@recell.task
def double_value(value):
    return 2 * value
@recell.task
def run_member(value):
    open("ignored/started", "w").close()
    while not os.path.exists("ignored/released"):  # Stands for a long computation.
        time.sleep(0.1)
    return {call}
print(run_member.submit(21).result())"""


def check_drain(root, is_control):
    cluster = Cluster(root).start_cluster()
    call = "double_value(value)" if is_control else "double_value.submit(value).result()"
    client = cluster.start_client(sys.executable, "-c", SCRIPT.format(call=call))
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "no task started")
    cluster.processes["worker-0"].terminate()
    time.sleep(2)
    (cluster.ignored_directory / "released").touch()
    result = cluster.finish_client(client, timeout=30)
    print(f"worker-0 is running: {cluster.is_running('worker-0')}")
    return get_last_line(result) == "42", "42", get_last_line(result)


run_with_faults(check_drain)
