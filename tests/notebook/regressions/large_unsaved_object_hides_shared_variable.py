"""A threshold edit gives the old answer if an unserializable object holds over 200,000 values.

The object has a lock, a list of 300,000 floats, and a dictionary that holds another variable of the notebook.

Symptom: after `limits["threshold"]` is edited from 400 to 300, the cell that calls the object's method is
restored, and prints the count for 400. With --mutation, a method appends to the variable `flagged`. The cell that
prints its length is restored after the edit, and `load_checkpoint` gives an empty list. No notice is printed.
With 100,000 floats, every answer is right.

Trigger: plain use; the size alone. 40,000 records of six fields are as many references. The control has 100,000.

Former cause (verified by the size at which it begins): `search_references` in notebook/variables/value_description.py
finds what an unserializable value shares with other variables. It cuts each level of its search with
`del level[MAX_SEARCHED_OBJECTS:]`, before it has dropped the floats and strings, and stops at MAX_SEARCH_DEPTH.
Neither cut is recorded, so the value counts as sharing nothing with the variables that were not reached.
"""
# cases: default --mutation

import sys

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

VALUE_COUNT = 100_000 if IS_CONTROL else 300_000
DEFINITION = """
import threading

class Series:
    def __init__(self, value_count, options):
        self.lock = threading.Lock()
        self.values = [float(index % 500) for index in range(value_count)]
        self.options = options

    def count_exceedances(self):
        return sum(value > self.options["limits"]["threshold"] for value in self.values)

    def flag_exceedances(self, threshold):
        self.options["flagged"].extend(value for value in self.values if value > threshold)
"""
READING_CELLS = [
    f"limits = {{}}\nseries = Series({VALUE_COUNT}, {{'limits': limits}})",
    "limits['threshold'] = THRESHOLD",
    "print(series.count_exceedances())",
]
MUTATING_CELLS = [
    f"flagged = []\nseries = Series({VALUE_COUNT}, {{'flagged': flagged}})",
    "series.flag_exceedances(THRESHOLD)",
    "print(len(flagged))",
]


def count_exceedances(threshold):
    return sum(index % 500 > threshold for index in range(VALUE_COUNT))


def run_scenario(workspace):
    def run_notebook(threshold):
        cells = MUTATING_CELLS if "--mutation" in sys.argv else READING_CELLS
        sources = [DEFINITION, *(cell.replace("THRESHOLD", str(threshold)) for cell in cells)]
        workspace.write_notebook("analysis.ipynb", sources)
        return int(get_last_line(workspace.require_command("run", "analysis.ipynb")))

    require_equal(run_notebook(400), count_exceedances(400), "the first run's count")
    return count_exceedances(300), run_notebook(300)


run_in(TaskWorkspace, run_scenario)
