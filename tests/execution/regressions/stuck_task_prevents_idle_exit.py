"""A stuck task of a killed client keeps the embedded cluster and its slot forever, so later runs hang.

Promise: docs/cluster.md#the-embedded-cluster (RECELL_IDLE_TIMEOUT).
Trigger: tasks that never return occupy every slot, and the user kills the script. Another script starts long after
RECELL_IDLE_TIMEOUT.
Cause: `EmbeddedLifetime._is_idle` (server/embedded_lifetime.py) waits for claimed tasks without a limit, and nothing
cancels a running task for which no client waits.
Control: the task returns after 1 s.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

PROGRAM = """import pathlib, recell, sys, time
@recell.task
def run_model(duration):
    pathlib.Path('ignored', 'started').touch()
    time.sleep(duration)
run_model.submit(int(sys.argv[1])).result()"""
LATER_PROGRAM = "import recell; print(recell.task(lambda: 'finished').submit().result())"


def check_progress(root, is_control):
    cluster = Cluster(root)
    del cluster.environment["RECELL_CLUSTER"]
    cluster.environment |= {"RECELL_WORKERS": "1", "RECELL_IDLE_TIMEOUT": "3"}
    try:
        client = cluster.start_client(sys.executable, "-c", PROGRAM, 1 if is_control else 10**6)
        require_condition(
            wait_until((cluster.ignored_directory / "started").exists, 120), "the task did not start"
        )
        client.kill()
        time.sleep(12)
        actual = get_last_line(cluster.run_python(LATER_PROGRAM, timeout=15)) or "timeout"
    finally:
        cluster.run_command("cluster", "down")
    return actual == "finished", "finished", actual


run_with_faults(check_progress)
