"""`invalidate` of a cell without tasks discards the results of the map in the cell above it.

Commit e14c2808 passes.
Trigger: one cell computes a map and writes a file unless it exists. The user splits it into a cell for each step, runs
the notebook and invalidates the second. The next run executes the first cell and all its tasks again.
Cause: `invalidate_file_writers` (notebook/saving/invalidation.py) applies `invalidate_cell` to the unsplit cell of the
earlier run, which discards all its tasks, including those that wrote no file and that other cells now use.
Control: the cells are separate from the first run.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, recell
@recell.task
def simulate_year(year):
    with open("ignored/executions", "a") as file:
        file.write("x")
    return year"""
MAP_CELL = "values = simulate_year.map(range(20)).result()"
OUTPUT_CELL = """path = pathlib.Path("summary.txt")
if not path.exists():
    path.write_text(str(sum(values)))"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    split_sources = [DEFINITIONS, MAP_CELL, OUTPUT_CELL]
    first_sources = split_sources if is_control else [DEFINITIONS, f"{MAP_CELL}\n{OUTPUT_CELL}"]
    for sources in (first_sources, split_sources):
        cluster.require_command("run", write_notebook(root / "analysis.ipynb", sources))
    (log_path := cluster.ignored_directory / "executions").write_text("")
    print(cluster.require_command("invalidate", "analysis", "--cell", 3))
    cluster.require_command("run", root / "analysis.ipynb")
    execution_count = len(log_path.read_text())
    return execution_count == 0, "0 executed tasks", f"{execution_count} executed tasks"


run_with_faults(check_invalidation)
