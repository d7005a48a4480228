"""`gc` deleted the tasks of a cell's subprocess if a restored cell had copied the environment for it.

The copy named the report file of the first run. --control copies the environment in the cell that starts the process.
"""

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import Workspace, run_in

MODULE = """
import os, recell
@recell.task
def draw_sample(index):
    return os.urandom(3000)
print(b"".join(sample[:2] for sample in draw_sample.map(range(4)).result()).hex())
"""
COPY = "environment = dict(os.environ, OMP_NUM_THREADS='1')\n"
START = "print(subprocess.check_output([sys.executable, 'simulate.py'], env=environment, text=True).strip())"


def check_results(workspace):
    def run_analysis():
        return get_last_line(workspace.require_command("run", "analysis.ipynb"))

    workspace.write_file("simulate.py", MODULE)
    sources = [COPY + START] if IS_CONTROL else [COPY, START]
    workspace.write_notebook("analysis.ipynb", ["import os, subprocess, sys", *sources])
    expected = run_analysis()
    require_equal(run_analysis(), expected, "the result of the second run")
    workspace.require_command("prune", "analysis", "--keep", 1)
    require_within(lambda: not workspace.read_json("gc", "--keep-unused", "0s")["open_sessions"], 300, 3)
    return expected, run_analysis()


run_in(Workspace, check_results)
