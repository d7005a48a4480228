"""Restored masked arrays no longer share their `fill_value`.

Trigger: `scaled = values * 2` shares the fill value of `values`. An edited cell sets it and sums `scaled.filled()`.
Cause: fingerprint/adapters/numpy.py saves `_fill_value` as `Unaliased`.
--control sets the fill value on `scaled` itself.
"""

from harness import IS_CONTROL, Run, compare_with_reference

FIRST_CELL = "import numpy as np\nvalues = np.ma.array([1.0, 2.0], mask=[0, 1], fill_value=-999)\nscaled = values * 2"
TARGET = "scaled" if IS_CONTROL else "values"
compare_with_reference(
    *(Run([FIRST_CELL, f"{TARGET}.fill_value = {value}\nprint(scaled.filled().sum())"]) for value in (0, 5))
)
