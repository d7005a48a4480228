"""A run that goes back to an earlier cell empties a file that the cells above it wrote through one handle.

Promise: after a run, the files are as a fresh run would leave them (docs/outputs.md).
Trigger: one cell opens a report or a log, and later cells write to it. Further down, an edit needs a replay that is
refused, so the run continues from an earlier cell. It exits with 0, and the file is empty.
Cause: notebook/runner.py `_return_to_cell` installs the effects of all remaining steps again. The opening cell's
effect is the empty file, and the later updates in place are no effects.
Control: no cell rewrites the input of the replayed cell, so the replay is not refused.
"""

import sys

from harness import Run, check_scenarios

OUTPUT_NAME = "other.txt" if "--control" in sys.argv else "stations.txt"
CELLS = [
    "report = open('report.txt', 'w')",
    "report.write('mean 14.2')\nreport.close()",
    "with open('stations.txt', 'w') as file:\n    file.write('a b')",
    "with open('stations.txt') as file:\n    names = (name.upper() for name in file.read().split())",
    f"with open({OUTPUT_NAME!r}, 'w') as file:\n    file.write('c d')",
]
check_scenarios({"handle": [Run([*CELLS, "print(1)"]), Run([*CELLS, "print(list(names))"])]})
