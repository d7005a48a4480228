"""After `invalidate` and the deletion of its output, a guarded cell is restored with the discarded content.

Trigger: a cell writes a file from an unobserved input unless the file exists, and the notebook has run twice. The user
corrects the input, invalidates the cell, deletes the file and runs again. With `--task`, a task has the guard.
With `--other-name`, the run that wrote the file had another notebook name.
Cause: the two runs saved two variants, for the absent and the present file. `invalidate_cell`
(notebook/saving/invalidation.py) discards only that of the last checkpoint, and not the one that wrote the file.
Control: the notebook has run once.
"""

# cases: default --task --other-name
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, recell
@recell.task
def load_value():
    path = pathlib.Path("extract.txt")
    if not path.exists():
        path.write_text(pathlib.Path("ignored/database").read_text())
    return path.read_text()"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    call = "print(load_value.submit().result())" if "--task" in sys.argv else "print(load_value())"
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS, call])
    (cluster.ignored_directory / "database").write_text("1")
    if not is_control:
        cluster.require_command("run", notebook, *(["--name", "other"] if "--other-name" in sys.argv else []))
    cluster.require_command("run", notebook)
    (cluster.ignored_directory / "database").write_text("5")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    (root / "extract.txt").unlink()
    result = cluster.run_command("run", notebook)
    print(result.stderr)
    return get_last_line(result) == "5", "5", get_last_line(result)


run_with_faults(check_invalidation)
