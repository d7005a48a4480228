"""After an input was reverted, invalidating a nested task makes every run of its parent fail.

Promise: a miss means recompute.
Trigger: cell 2 calls a task that reads a file, and cell 3 a parent that nests the same call. The file is changed and
reverted, with a run after each step. The user invalidates cell 2. Each later run fails with "The store keeps losing
the files or inputs that a double_nested task recorded".
Cause: `_fill_selections` (client/matching.py) stops at the outdated entry, so the newer variant of the key is not among
the call's rejected variants. `TaskQueue._answer_from_index` then returns the same entries instead of queueing the task.
Control: the file is not changed.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, recell
@recell.task
def load_value():
    return int(pathlib.Path("input.txt").read_text()) + int(pathlib.Path("ignored/database").read_text())
@recell.task
def double_nested():
    return 2 * load_value.submit().result()"""
SOURCES = [
    DEFINITIONS,
    "value = load_value.submit().result()",
    "print(value, double_nested.submit().result())",
]


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    notebook = write_notebook(root / "analysis.ipynb", SOURCES)
    (cluster.ignored_directory / "database").write_text("1")
    for text in ["10"] if is_control else ["10", "20", "10"]:
        (root / "input.txt").write_text(text)
        cluster.require_command("run", notebook)
    (cluster.ignored_directory / "database").write_text("5")
    cluster.require_command("invalidate", "analysis", "--cell", 2)
    results = [cluster.run_command("run", notebook) for _ in range(2)]
    print(results[-1].stderr)
    actual = [result.stdout.strip() for result in results]
    return actual == ["15 30"] * 2, ["15 30"] * 2, actual


run_with_faults(check_invalidation)
