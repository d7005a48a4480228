"""A restart of the store nodes fails a running parent task, or saves its fallback value for every later run.

Trigger: all store nodes are down for 6 s, during which a running task makes its first nested submit. The task has
`except Exception: return None`, and None is saved. With `--uncaught`, the run fails instead of waiting for 120 s.
Cause: the first submit of a task opens a new Session (client/session.py), whose `discover_routes` raises after
REFUSAL_TIMEOUT (3 s). Nothing marks the task volatile for an error of `get_session`, or repeats it.
Control: the store nodes restart in the same way, but before the task submits.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

PROGRAM = """import pathlib, recell, time
directory = pathlib.Path({directory!r})
@recell.task
def fit_trend():
    return 42
@recell.task
def process_station():
    (directory / 'started').touch()
    while not (directory / 'resumed').exists():
        time.sleep(0.05)
    try:
        return fit_trend.submit().result()
    except {exception}:
        return None
print(process_station.submit().result())"""


def check_result(root, is_control):
    cluster = Cluster(root).start_cluster()
    directory, stores = cluster.ignored_directory, cluster.list_nodes("store")
    source = PROGRAM.format(
        directory=str(directory), exception="KeyError" if "--uncaught" in sys.argv else "Exception"
    )
    client = cluster.start_client(sys.executable, "-c", source)
    require_condition(wait_until((directory / "started").exists, 120), "the parent task did not start")
    cluster.kill_nodes(*stores)
    if not is_control:
        (directory / "resumed").touch()
    time.sleep(6)
    cluster.start_cluster()
    (directory / "resumed").touch()
    actual = [get_last_line(cluster.finish_client(client)), get_last_line(cluster.run_python(source))]
    expected = ["42", "42"]
    return actual == expected, expected, actual


run_with_faults(check_result)
