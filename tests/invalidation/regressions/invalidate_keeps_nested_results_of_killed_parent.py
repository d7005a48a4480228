"""`invalidate` keeps the nested tasks of a parent that exceeded its timeout or crashed, so the stale value stays.

Trigger: a nested task reads an unobserved input, whose value makes its parent crash, or with `--timeout` exceed its
timeout. The cell catches the TaskError. The user corrects the input and invalidates the cell.
Cause: only the parent's own process stores its task tree (`record_finished_tasks` in client/session.py), so the
failure of a killed process (`TaskProcess.describe_death`) has none.
Control: the parent raises an exception.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, pathlib, time, recell
@recell.task
def query_database():
    return int(pathlib.Path("ignored/database").read_text())
@recell.task(timeout={timeout})
def check_value():
    if (value := query_database.submit().result()) < 0:
        {statement}
    return value"""
CALL = """try:
    print(check_value.submit().result())
except (ValueError, recell.TaskError):
    print("failed")"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    database = cluster.ignored_directory / "database"
    database.write_text("-999")
    timeout, statement = (15, "time.sleep(-value)") if "--timeout" in sys.argv else (None, "os._exit(1)")
    definitions = DEFINITIONS.format(
        timeout=timeout, statement="raise ValueError" if is_control else statement
    )
    arguments = ["run", write_notebook(root / "analysis.ipynb", [definitions, CALL]), "--name", "analysis"]
    require_condition(cluster.require_command(*arguments).strip() == "failed", "the value was accepted")
    database.write_text("5")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    actual = get_last_line(cluster.run_command(*arguments))
    return actual == "5", "5", actual


run_with_faults(check_invalidation)
