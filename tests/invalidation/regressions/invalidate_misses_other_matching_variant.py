"""After `invalidate`, a run reuses a task result that was saved before the command.

Trigger: two notebooks share a task that uses Dask. The second forces it, an ignored database changes, and the
first notebook's cell is invalidated. The command reports one discarded task, but the next run prints "old".
Cause: the first execution on a new worker records another LIBRARIES observation than later ones, although both
hold. `_find_entries` (notebook/saving/invalidation.py) selects only the variant in the checkpoint, so the forced
entry stays and answers the call.
Control: the second notebook does not force the task.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import dask, dask.array, pathlib, recell
def query_database():
    return pathlib.Path('ignored/database').read_text()
@recell.task
def build_report():
    return dask.delayed(str)(dask.delayed(query_database)()).compute()"""
CALL = "print(build_report.submit().result())"


def check_result(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    first = write_notebook(root / "first.ipynb", [DEFINITIONS, CALL])
    second = write_notebook(
        root / "second.ipynb", [DEFINITIONS, ("" if is_control else "%%recell force\n") + CALL]
    )
    database = cluster.ignored_directory / "database"
    database.write_text("old")
    cluster.require_command("run", first, "--name", "first")
    cluster.require_command("run", second, "--name", "second")
    database.write_text("new")
    cluster.require_command("invalidate", "first", "--cell", 2)
    actual = cluster.require_command("run", first, "--name", "first").strip()
    return actual == "new", "new", actual


run_with_faults(check_result)
