"""After `invalidate` under an import, a parent task's stale result is reused from a second entry.

Promise: `invalidate` makes a cell's tasks execute again.
Trigger: a parent task reads an unobserved source and nests a task of the import. The imported notebook calls it, and
then a local one. The source changes, and the imported notebook's cell is invalidated. Its next run executes nothing
and prints the old value. With `--thin`, no other notebook runs: the parent is in a thin bundle, and an edit has
recomputed its result.
Cause: under an import, a parent's variant includes its task tree (execution/worker/results.py), so one call has two
entries. `invalidate` discards only the variant that the cell recorded.
Control: the local notebook does not run, or the bundle is not thin.
"""

# cases: default --thin
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

IS_THIN = "--thin" in sys.argv
DEFINITIONS = """import recell
@recell.task
def get_row_count():
    return 9000
@recell.task
def query_database():
    return open({path!r}).read() * get_row_count.submit().result()
@recell.task
def take_prefix(text, length):
    return text[:length]"""
QUERY = "print(take_prefix.submit(query_database.submit(), {}).result())"


def check_invalidation(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    database = author.ignored_directory / "database"
    database.write_text("old")

    def run_notebook(cluster, name, *sources):
        path = write_notebook(
            root / name / "analysis.ipynb", [DEFINITIONS.format(path=str(database)), *sources]
        )
        return cluster.require_command("run", path, "--name", name).strip()

    sources = [QUERY.format(3)] if IS_THIN else ["row_count = get_row_count.submit().result()"]
    run_notebook(author, "author", *sources)
    author.require_command(
        "export", "author", root / "bundle", *(["--thin"] if IS_THIN and not is_control else [])
    )
    partner.require_command("import", root / "bundle", "--name", "imported")
    sources.append(QUERY.format(6))
    require_condition(run_notebook(partner, "imported", *sources).endswith("oldold"), "the first run differs")
    if not (IS_THIN or is_control):
        run_notebook(partner, "local", QUERY.format(9))
    database.write_text("new")
    partner.require_command("invalidate", "imported", "--cell", 2 if IS_THIN else 3)
    actual = run_notebook(partner, "imported", *sources).split()
    expected = ["new", "newnew"] if IS_THIN else ["newnew"]
    return actual == expected, expected, actual


run_with_faults(check_invalidation)
