"""The embedded cluster exits as idle while a task is running, so the task of a killed client is never saved.

Trigger: a client is killed while its task needs longer than RECELL_IDLE_TIMEOUT (600 s by default) to finish.
Cause: `EmbeddedLifetime._is_idle` (server/embedded_lifetime.py) counts users, but not claimed tasks. The store
exits, and the worker then stops without draining.
Control: the idle timeout exceeds the task's duration.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until

PROGRAM = """import pathlib, recell, time
@recell.task
def run_model():
    marker = pathlib.Path('ignored', 'started')
    if marker.exists():
        return 'second execution'
    marker.touch()
    time.sleep(15)
    return 'first execution'
print(run_model.submit().result())"""


def check_reuse(root, is_control):
    cluster = Cluster(root)
    del cluster.environment["RECELL_CLUSTER"]
    cluster.environment |= {"RECELL_WORKERS": "1", "RECELL_IDLE_TIMEOUT": "60" if is_control else "10"}
    try:
        client = cluster.start_client(sys.executable, "-c", PROGRAM)
        require_condition(
            wait_until((cluster.ignored_directory / "started").exists, 120), "the task did not start"
        )
        client.kill()
        time.sleep(20)
        actual = cluster.require_python(PROGRAM)
    finally:
        cluster.run_command("cluster", "down")
    return actual == "first execution", "first execution", actual


run_with_faults(check_reuse)
