"""After `invalidate`, other saved work puts the discarded file of a task back over the recomputed one.

Promise: VERIFY-3, OUT-1, BRIEF-3, BRIEF-10.
Trigger: a task writes a file and returns its path. Cells 2 and 3 both call it. The user corrects an unobserved input,
invalidates cell 2 and runs the unedited notebook twice. Cell 4 reads the discarded bytes in both runs.
With `--nested`, cell 3 calls the task through a parent task.
Cause: a task tree has only each task's fingerprint, variant and return value, and `find_unsaved_tasks`
(client/lost_results.py) compares only those. A cell or parent keeps its own copy of the task's file effects, and is
confirmed again as soon as the new execution has returned an equal value.
Control: the task also returns the text that it wrote.
"""

import sys

from harness import Cluster, require_condition, run_scenario, write_notebook

DEFINITION = """import pathlib, recell
@recell.task
def export_table():
    text = pathlib.Path({path!r}).read_text()
    pathlib.Path("table.csv").write_text(text)
    return "table.csv", {second_item}
@recell.task
def prepare_report():
    return export_table.submit().result()"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    database = cluster.ignored_directory / "database"
    database.write_text("old")
    function_name = "prepare_report" if "--nested" in sys.argv else "export_table"
    sources = [
        DEFINITION.format(path=str(database), second_item="text" if is_control else "None"),
        "exported = export_table.submit().result()",
        f"table_path = {function_name}.submit().result()[0]",
        "print(pathlib.Path(table_path).read_text())",
    ]
    path = write_notebook(root / "project" / "analysis.ipynb", sources)

    def run_notebook():
        result = cluster.run_command("run", path, "--name", "analysis")
        require_condition(result.returncode == 0, result.stderr)
        print(result.stderr)
        return result.stdout.strip(), (path.parent / "table.csv").read_text()

    require_condition(run_notebook() == ("old", "old"), "the first run did not print and write 'old'")
    database.write_text("new")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    expected, actual = [("new", "new")] * 2, [run_notebook(), run_notebook()]
    return actual == expected, expected, actual


run_scenario(check_invalidation)
