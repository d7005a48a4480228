"""Every pandas task fails with LimitExceededError once an added method reads a large global.

Promise: TASK-1, TASK-3.
Trigger: a cell adds a method to a pandas class, and that method reads a 160 MB array. No task calls it.
The control's array is small.
Cause: `pack_settings` counts the size of a callable as 0, but puts its globals into the `queue.submit` message.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELLS = [
    "import numpy as np, pandas as pd, recell",
    f"weights = np.ones({20 if IS_CONTROL else 20_000_000})",
    "pd.api.typing.SeriesGroupBy.compute_weighted_sum = lambda groups: groups.sum() * weights[0]",
    "print(recell.task(lambda: pd.Series([1]).size).submit().result())",
]
compare_with_reference(Run(CELLS))
