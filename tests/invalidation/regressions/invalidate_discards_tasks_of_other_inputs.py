"""`invalidate` discards the task results of another notebook, whose input file has other content.

Trigger: two directories have the same notebook and different `input.txt`. The first notebook's cell is invalidated.
Effect: `--from-cell` on the second executes its tasks again and fails with ReplayError. With --edit, an edit of its
  cell executes them again. With --export, its bundle lacks them.
Cause: discarding every variant of a call, whatever files it read.
--control omits `invalidate`.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, pathlib, sqlite3, recell
@recell.task
def draw_sample(index):
    return pathlib.Path("input.txt").read_text() + os.urandom(3).hex()"""
CELLS = [
    DEFINITIONS,
    "values = draw_sample.map(range(3)).result()\ndatabase = sqlite3.connect(':memory:')",
    "print(values, bool(database))",
]


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    cells = list(CELLS)
    for name in "ab":
        path = write_notebook(root / name / f"{name}.ipynb", cells)
        path.with_name("input.txt").write_text(name)
        expected = cluster.require_command("run", path).strip()
    if not is_control:
        cluster.require_command("invalidate", "a", "--cell", 2)
    if "--export" in sys.argv:
        result = cluster.run_command("export", "b", root / "bundle")
        print(result.returncode, result.stdout, result.stderr)
        cluster.stop_cluster()
        cluster = Cluster(root, "partner", options=["--stores", 1, "--workers", 1]).start_cluster()
        cluster.require_command("import", root / "bundle")
    edits_map = "--edit" in sys.argv or "--export" in sys.argv
    cells[1 if edits_map else 2] += "\nis_edited = True"
    result = cluster.run_command(
        "run", write_notebook(path, cells), *([] if edits_map else ["--from-cell", 3])
    )
    print(result.stderr)
    return get_last_line(result) == expected, expected, get_last_line(result)


run_with_faults(check_invalidation)
