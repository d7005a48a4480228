"""A cell that wrote a file is restored for a colleague who may not write it, so its fallback never runs.

Trigger: a cell tries to write a marker in a shared directory, and chooses a local directory on PermissionError.
  Alice may write there, and Bob may not. With --task, a task does it under a service account.
Effect: Bob gets Alice's choice, "shared". His own process would choose "local".
Cause: tracing/outputs/effects.py skips a file whose content already matches, without a test of write permission.
  Only the inputs of saved work are checked for access.
--control runs Bob's notebook first. Needs root and setpriv.
"""

# requires: accounts

import os
import sys

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCE = """import pathlib, recell
@recell.task
def choose_directory():
    try:
        pathlib.Path({path!r}).write_text("writable")
        return "shared"
    except PermissionError:
        return "local"
print(choose_directory{call})"""


def check_fallback(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 0)
    if is_task := "--task" in sys.argv:
        Account(cluster, "service", 61001).start_worker()
    alice, bob = Account(cluster, "alice", 61002), Account(cluster, "bob", 61003)
    (directory := cluster.root / "shared").mkdir(0o755)
    os.chown(directory, 61002, 61002)
    cells = [SOURCE.format(path=str(directory / "marker"), call=".submit().result()" if is_task else "()")]
    results = {
        account: account.run_cells("heat", cells)
        for account in ([bob, alice] if IS_CONTROL else [alice, bob])
    }
    return ["shared", "local"], [get_last_line(results[alice]), get_last_line(results[bob])]


run_in(Deployment, check_fallback)
