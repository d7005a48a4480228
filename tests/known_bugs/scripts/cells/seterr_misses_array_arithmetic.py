"""A cell that computes with array variables, and names no numpy function, does not depend on `np.seterr`.

Adding `np.seterr(all="raise")` to find a division by zero restores `ratio = 1 / counts`, and the run succeeds.
Removing it keeps the fallback value of a cell that had caught FloatingPointError.

Cause (probable): notebook/libraries/cell_libraries.py `_read_warning_settings` and `_capture_process_settings` add
the dependency only if numpy is among the cell's modules or its options were read through a hook.
Control: the cell calls `np.divide`.
"""

import sys

from harness import Run, check_scenarios

DIVIDE = "ratio = np.divide(1, counts)" if "--control" in sys.argv else "ratio = 1 / counts"
CATCH_ERROR = f"try:\n    {DIVIDE}\nexcept FloatingPointError:\n    ratio = counts + 0"
FIRST_CELLS, RAISE_ERRORS = ["import numpy as np", "counts = np.zeros(1)"], "np.seterr(all='raise');"
check_scenarios(
    {
        "added": [Run([*FIRST_CELLS, *cells, DIVIDE]) for cells in ([], [RAISE_ERRORS])],
        "removed": [Run([*FIRST_CELLS, *cells, CATCH_ERROR, "print(ratio)"]) for cells in ([RAISE_ERRORS], [])],
    }
)
