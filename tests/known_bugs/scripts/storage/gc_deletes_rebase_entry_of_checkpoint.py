"""GC deletes the second index key of a checkpoint's cell, so an unrelated edit executes that cell again.

Trigger: a cell builds a value that holds an earlier variable, as a model holds its configuration. After a GC cycle,
the user adds another name for that variable above the cell. Without the cycle the cell is restored. After it the
cell executes, and gives a second value, although its checkpoint was never pruned.
Cause: `CellPublication._list_entries` (notebook/saving/cell_publication.py) also publishes the entry under the
rebase fingerprint, but `_find_winner` leaves that key out of `index_entries`, from which GC marks.
Control: no `gc`.
"""

from harness import IS_CONTROL, get_last_line, run_case

CONFIGURATION = "import random\nyears = [1990, 1991]"
MODEL = "model = {'years': years, 'weight': random.random()}\nprint(model)"


def compare_outcomes(workspace):
    expected = get_last_line(workspace.require_notebook("analysis", [CONFIGURATION, MODEL]))
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())
    run = workspace.require_notebook("analysis", [f"{CONFIGURATION}\nplot_years = years", MODEL])
    return ("restored", expected), (run.cells[1]["status"], get_last_line(run))


run_case(compare_outcomes)
