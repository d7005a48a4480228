"""After every copy of some results is lost, one run uses the old and the new value of the same tasks.

Trigger: two of eight store nodes are lost and removed. A new cell then makes the same nondeterministic calls as
an earlier cell. The lost tasks execute again, the earlier cell is restored, and the run exits with 0.
Cause: `client/lost_results.py::SupersededResults` knows only tasks whose entry survived and was flagged. A task
whose entry is lost is an ordinary miss, so `CellIndex.load_cell` accepts cells that used its former result.
Control: one node is lost.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """
import os, recell

@recell.task
def draw_sample(study, index):
    return os.urandom(8)
"""
CALLS = "draw_sample.map([{0}] * 100, range(100)).result()"


def check_values(root, is_control):
    cluster = Cluster(root, store_count=8).start_cluster()

    def run_study(study, *later_sources):
        sources = [DEFINITION, f"samples = {CALLS.format(study)}", *later_sources]
        return cluster.run_command("run", write_notebook(root / "project" / f"study-{study}.ipynb", sources))

    studies = range(5)  # The records of a cell may be lost too, and it then executes.
    for study in studies:
        run_study(study).check_returncode()
    nodes = ["store-0"] if is_control else ["store-0", "store-1"]
    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.require_command("cluster", "drain", node, "--force")
    cluster.start_cluster()
    actual = [
        get_last_line(run_study(study, f"print(sum(a != b for a, b in zip(samples, {CALLS.format(study)})))"))
        for study in studies
    ]
    expected = ["0"] * len(studies)
    return actual == expected, f"tasks with two values: {expected}", f"tasks with two values: {actual}"


run_with_faults(check_values)
