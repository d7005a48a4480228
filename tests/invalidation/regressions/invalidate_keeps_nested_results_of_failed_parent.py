"""`invalidate` keeps the tasks that a failed parent task submitted, so the parent fails on a stale value forever.

Trigger: a nested task reads an unobserved input, and its parent raises an error about the value, which the cell
catches. The user corrects the input and invalidates the cell.
Cause: a TaskFailure carries no task tree (execution/worker/results.py), so the cell's tree lacks the nested tasks.
Control: the parent returns the message instead of raising it.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import recell
@recell.task
def query_database():
    return int(open({path!r}).read())
@recell.task
def check_value():
    if (value := query_database.submit().result()) < 0:
        {statement} ValueError('negative value')
    return value"""
CALL = """try:
    print(check_value.submit().result())
except ValueError as error:
    print(error)"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    database = cluster.ignored_directory / "database"
    database.write_text("-999")
    definition = DEFINITION.format(path=str(database), statement="return" if is_control else "raise")
    arguments = ["run", write_notebook(root / "analysis.ipynb", [definition, CALL]), "--name", "analysis"]
    require_condition(
        cluster.require_command(*arguments).strip() == "negative value", "the value was accepted"
    )
    database.write_text("5")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    actual = get_last_line(cluster.run_command(*arguments))
    return actual == "5", "5", actual


run_with_faults(check_invalidation)
