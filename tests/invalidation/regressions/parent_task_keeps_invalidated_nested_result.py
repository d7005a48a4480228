"""After `invalidate`, a saved parent task still returns what it computed from the discarded nested result.

`invalidate --help`: "every result that depends on a value that then differs".
Trigger: cell 2 calls a task, and cell 3 calls a parent that nests the same call. The user corrects an unobserved
input, invalidates cell 2 and runs the unedited notebook. Cell 3 reads a variable of cell 2, so its fingerprint changes.
With `--script`, a script calls both tasks instead.
Cause: only `confirm_task_tree` (client/lost_results.py) checks a parent's nested results, and only when a saved cell
is found. `Resolver._match_candidates` accepts an entry without checking `entry.tasks`.
Control: the task is not nested: cell 3 passes its Ref as an argument.
"""

# cases: default --script
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import recell
@recell.task
def query_database():
    return int(open({path!r}).read())
@recell.task
def double_nested():
    return 2 * query_database.submit().result()
@recell.task
def double_argument(value):
    return 2 * value"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    database = cluster.ignored_directory / "database"
    database.write_text("1")
    call = "double_argument.submit(query_database.submit())" if is_control else "double_nested.submit()"
    sources = [
        DEFINITION.format(path=str(database)),
        "value = query_database.submit().result()",
        f"print(value, {call}.result())",
    ]
    path = write_notebook(root / "analysis.ipynb", sources)
    output = cluster.require_command("run", path, "--name", "analysis")
    require_condition(output.strip() == "1 2", f"the first run printed {output!r}")
    database.write_text("5")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    if "--script" in sys.argv:
        result = cluster.run_python("\n".join(sources))
    else:
        result = cluster.run_command("run", path, "--name", "analysis")
    print(result.stderr)
    return get_last_line(result) == "5 10", "5 10", get_last_line(result)


run_with_faults(check_invalidation)
