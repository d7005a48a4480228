"""A run that begins after `invalidate` joins a running parent task that has read the discarded nested result.

Promise: the rule `discarded-result` of docs/promise-check.md.
Trigger: cell 2 calls a task, and cell 3 calls a long parent that nests the same call. The run is killed during the
parent, which continues. The user corrects an unobserved input, invalidates cell 2 and runs the notebook again.
That run prints and commits the new value beside a result of the discarded one.
Cause: `Candidate.list_unconfirmed_trees` (client/matching.py) skips the check of the nested results if the candidate
`is_executed`, which is also true for a call that merged into an execution that began before it.
Control: the parent ends before the next run begins.
"""

# requires: faults

import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import pathlib, time, recell
DIRECTORY = {directory!r}
@recell.task
def query_database():
    return int(pathlib.Path(DIRECTORY, "database").read_text())
@recell.task
def double_nested():
    value = query_database.submit().result()
    pathlib.Path(DIRECTORY, "started").touch()
    while not pathlib.Path(DIRECTORY, "released").exists():  # Stands for a long computation.
        time.sleep(0.1)
    return 2 * value"""
PARENT_CELL = """ref = double_nested.submit()
pathlib.Path(DIRECTORY, f"submitted-{value}").touch()
print(value, ref.result())"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 2]).start_cluster()
    directory = cluster.ignored_directory
    (directory / "database").write_text("1")
    sources = [DEFINITION.format(directory=str(directory)), "value = query_database.submit().result()"]
    arguments = ["run", write_notebook(root / "analysis.ipynb", sources), "--name", "analysis"]
    cluster.require_command(*arguments)
    write_notebook(root / "analysis.ipynb", [*sources, PARENT_CELL])
    client = cluster.start_client("recell", *arguments)
    require_condition(wait_until((directory / "started").exists, 60), "the parent did not start")
    cluster.finish_client(client, timeout=2)
    (directory / "database").write_text("5")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    if is_control:
        (directory / "released").touch()
        time.sleep(2)
    client = cluster.start_client("recell", *arguments)
    require_condition(
        wait_until((directory / "submitted-5").exists, 60), "cell 3 did not execute with value=5"
    )
    time.sleep(2)
    (directory / "released").touch()
    result = cluster.finish_client(client)
    print(result.stderr)
    return get_last_line(result) == "5 10", "5 10", get_last_line(result)


run_with_faults(check_invalidation)
