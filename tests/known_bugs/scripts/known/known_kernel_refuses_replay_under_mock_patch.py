"""The Jupyter kernel raises ReplayError inside `mock.patch`, where ipykernel works.

Trigger: after a restart, a new cell reads a generator of a restored cell by a computed name, inside `mock.patch`.
Cause: notebook/replay/interrupted_cell.py `InterruptedCell.check_libraries`.
--control has no patch.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELLS = ["import math\nfrom unittest import mock", "roots_1 = (value for value in [math.sqrt(4)])"]
READER = ("" if IS_CONTROL else "with mock.patch('math.sqrt', abs): ") + "print(list(globals()[f'roots_{1}']))"
compare_with_reference(Run(CELLS, interface="kernel"), Run([*CELLS, READER], interface="kernel"))
