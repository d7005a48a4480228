"""`invalidate` misses a task that outlived its parent, if the task's worker is disconnected.

Promise: `invalidate` discards the results of a cell's tasks (docs/reruns.md).
Trigger: the worker is paused during `invalidate`, and its task finishes afterwards.
Cause: the queue has dropped the silent worker's claim, so `invalidate` does not wait for the task.
Control: the task finishes before `invalidate`.
"""

# requires: faults

import signal
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, pathlib, recell, time
signals = pathlib.Path({!r})
def wait_for_file(name):
    while not (signals / name).exists():
        time.sleep(0.02)
@recell.task
def hold_value():
    value = (signals / 'database').read_text()
    (signals / 'started').touch()
    wait_for_file('gate')
    return value
@recell.task
def abandon_call():
    ref = hold_value.submit()
    if not (signals / 'gate').exists():
        wait_for_file('started')
        recell.task(lambda: 0).submit().result()
        os._exit(1)
    return ref.result()"""
CALL = "try:\n    print(abandon_call.submit().result())\nexcept Exception:\n    print('failed')"


def check_result(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    signals = cluster.ignored_directory
    path = write_notebook(root / "study.ipynb", [DEFINITIONS.format(str(signals)), CALL])
    (signals / "database").write_text("old")
    cluster.require_command("run", path, "--name", "study")
    (signals / "database").write_text("new")
    if is_control:
        (signals / "gate").touch()
    else:
        cluster.signal_nodes(signal.SIGSTOP, "worker-0")
    time.sleep(7)
    cluster.require_command("invalidate", "study", "--cell", 2)
    cluster.signal_nodes(signal.SIGCONT, "worker-0")
    (signals / "gate").touch()
    time.sleep(3)
    actual = cluster.require_command("run", path, "--name", "study").strip()
    return actual == "new", "new", actual


run_with_faults(check_result)
