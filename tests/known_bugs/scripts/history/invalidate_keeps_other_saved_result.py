"""`invalidate` reports discarded task results, but the next run reuses a stale one and executes no task.

Trigger: two notebooks share a task. A colleague has invalidated and recomputed it since this notebook last ran.
The unobserved input changes again, and the user runs `invalidate` and `run`.
With --import: the notebook is an import, and the cluster had its own older result for the same task.
Cause: `find_entries` (client/lost_results.py) and `CellIndex.discard_cell` remove only entries that equal the
checkpoint's. Another result under the same key stays, and the command prints the checkpoint's task count.
Control: no other result was saved.
"""

import sys

from harness import Cluster, run_scenario, write_notebook

DEFINITION = """import recell
@recell.task
def query_database():
    return open({path!r}).read()"""


def check_invalidation(root, is_control):
    options = ["--stores", 1, "--workers", 1]
    cluster = Cluster(root, options=options).start_cluster()
    database = cluster.ignored_directory / "database"
    sources = [DEFINITION.format(path=str(database)), "print(query_database.submit().result())"]

    def run_notebook(target, name):
        return target.require_command("run", write_notebook(root / name / "n.ipynb", sources), "--name", name).strip()

    database.write_text("monday")
    if "--import" in sys.argv:
        author = Cluster(root, "author", options=options).start_cluster()
        run_notebook(author, "user")
        author.require_command("export", "user", root / "bundle")
        cluster.require_command("import", root / "bundle", "--name", "user")
    else:
        run_notebook(cluster, "user")
    if not is_control:
        database.write_text("tuesday")
        if "--import" not in sys.argv:
            run_notebook(cluster, "colleague")
            cluster.require_command("invalidate", "colleague", "--cell", 2)
        run_notebook(cluster, "colleague")
    database.write_text("wednesday")
    print(cluster.require_command("invalidate", "user", "--cell", 2))
    actual = run_notebook(cluster, "user")
    return actual == "wednesday", "wednesday", actual


run_scenario(check_invalidation)
