"""An edit of a cell that only reads a DataFrame reruns the later cells that read the same DataFrame.

Promise: BRIEF-2. Commit 3f4243d reused them.
Trigger: the index (with --columns, the column labels) is built from a numpy array that is also a variable. The
edited cell assigns a derived frame, which shares that index.
Cause: notebook/variables/borrowed_memory.py `link_exposed_indexes` puts every value whose index uses the array in
one group with it. Each cell that derives a frame therefore writes that group, which the next reader depends on.
Control: the labels are a copy of the array.
"""

# cases: default --columns

import sys

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    axis = "columns" if "--columns" in sys.argv else "index"
    labels = "years.copy()" if is_control else "years"
    results = []
    for factor in (1, 2):
        cells = [
            f"import time\nyears = np.arange(2000, 2010)\ntable = pd.DataFrame(np.ones((10, 10)), {axis}={labels})",
            f"scaled = table * {factor}",
            "time.sleep(2)\ntotal = table.cumsum()\nprint('RESULT', time.time())",
        ]
        results += project.run_notebook(cells)
    return "the last cell is reused", "the last cell is reused" if len(set(results)) == 1 else results


run_in(DaskProject, run_scenario, IS_CONTROL)
