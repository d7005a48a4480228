"""Importing a bundle again, under any name, undoes an `invalidate` in the first import.

Trigger: a user imports a bundle, invalidates a stale cell and recomputes it. A colleague imports the same bundle
under another name. The user's next edit gets the invalidated task results, beside the recomputed ones in one run.
With --second-name: the colleague's first run restores the first user's values, not the author's, with 0 executed.
Cause: the namespace is the bundle's digest, so both imports share it. `Importer._try_commit` publishes the
discarded task entries again, and they precede the recomputed ones of the shared namespace. The recomputed cell
entry is in the import's namespace, so `EntryLists.add_entry` ignores the author's.
Control: the colleague imports and runs before `invalidate`.
"""

# cases: default --second-name
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import recell
@recell.task
def query_database():
    return open({path!r}).read()"""


def check_imports(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    database = author.ignored_directory / "database"
    database.write_text("author")
    sources = [
        DEFINITION.format(path=str(database)),
        "value = query_database.submit().result()",
        "print(value)",
    ]
    author.require_command(
        "run", write_notebook(root / "author" / "analysis.ipynb", sources), "--name", "analysis"
    )
    author.require_command("export", "analysis", root / "bundle")
    database.write_text("corrected")

    def run_notebook(name):
        return partner.require_command("run", root / name / "analysis.ipynb", "--name", name).strip()

    def import_and_run(name):
        partner.require_command("import", root / "bundle", "--name", name, "-o", root / name)
        return run_notebook(name)

    require_condition(import_and_run("first") == "author", "the first import differs")
    second_output = import_and_run("second") if is_control else None
    partner.require_command("invalidate", "first", "--cell", 2)
    require_condition(run_notebook("first") == "corrected", "invalidate had no effect")
    partner.collect_garbage()  # The record of the invalidation must outlive the retention.
    second_output = second_output or import_and_run("second")
    if "--second-name" in sys.argv:
        return second_output == "author", "author", second_output
    sources[2] = "print(value, query_database.submit().result())"
    write_notebook(root / "first" / "analysis.ipynb", sources)
    actual = run_notebook("first")
    return actual == "corrected corrected", "corrected corrected", actual


run_with_faults(check_imports)
