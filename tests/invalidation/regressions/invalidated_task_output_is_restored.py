"""A cell shows what an invalidated task printed, once another run has recomputed that task with the same return value.

Promise: `invalidate` discards the saved results of a cell's tasks (docs/reruns.md).
Trigger: two notebooks call a task that prints a report from an unobserved input and returns None. That changes, and
the first notebook is invalidated and run. The second then restores the discarded report.
Cause: `_match_candidates` (client/resolver.py) records the digest of a task's effects only if they have files, so
`find_unsaved_tasks` takes the new entry for the one that the cell used.
Control: the second notebook runs before the first has recomputed the task.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import pathlib, recell
@recell.task
def print_report():
    print('trend', pathlib.Path({path!r}).read_text())"""


def check_report(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    input_path = cluster.ignored_directory / "trend.txt"
    definition = DEFINITION.format(path=str(input_path))

    def run_notebook(name):
        path = write_notebook(
            root / f"{name}.ipynb", [definition, f"{name} = print_report.submit().result()"]
        )
        return cluster.require_command("run", path, "--name", name).strip()

    input_path.write_text("old")
    run_notebook("first")
    run_notebook("second")
    input_path.write_text("new")
    cluster.require_command("invalidate", "first", "--cell", 2)
    actual = {
        name: run_notebook(name) for name in (["second", "first"] if is_control else ["first", "second"])
    }
    expected = {"first": "trend new", "second": "trend new"}
    return actual == expected, expected, actual


run_with_faults(check_report)
