"""A threshold edit executes work that uses a process pool and never reads the threshold.

Promise: BRIEF-2.
Trigger: the threshold is a script's argument, and the task uses `joblib.Parallel`. The control uses no process.
Cause: loky and `spawn` pickle `sys.argv` for their children, which `_ObservedArguments` records as a read.
--cell: the first cell assigns `sys.argv`, and an edit of the last cell executes the cell that submits the task.
  Cause: that cell inherits the task's observation, which is checked before the first cell is replayed.
"""

import sys

from harness import IS_CONTROL, SLEEP, check_cell_is_restored, run_scenario

IMPORTS = "import os, sys, time, joblib, recell"
TASK = f"""
@recell.task
def fit_model():
    return joblib.Parallel({1 if IS_CONTROL else 2})(map(joblib.delayed(abs), range(3))), os.urandom(4).hex()
"""


def get_results(site):
    (site.project / "fit.py").write_text(f"{IMPORTS}{TASK}print(fit_model.submit().result())")
    return [site.require_command(sys.executable, "fit.py", threshold) for threshold in (30, 35)]


if "--cell" in sys.argv:
    cells = [f"{IMPORTS}\nsys.argv = ['fit', '--verbose']", TASK, f"result = fit_model.submit().result(){SLEEP}"]
    check_cell_is_restored([*cells, "print(sum(result[0]) > 1)"], "print(sum(result[0]) > 5)", 3)
run_scenario(get_results)
