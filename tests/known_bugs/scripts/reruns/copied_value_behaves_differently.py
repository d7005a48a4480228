"""A restored value, or a task's copy of a value, behaves differently from the original.

--fill-value: restored masked arrays do not share a default fill value. The control's is not the default.
--index-slice: a write to an index's array misses a slice that was saved before. The control slices afterwards.
--resize: a restored array in a container of over 64 MB cannot be resized. The control's array is smaller.
docs/identity.md and docs/tasks.md describe each limit.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

MASKED_ARRAYS = f"""
import numpy as np
values = np.ma.array([1.0, 2.0], mask=[0, 1], fill_value={-999 if IS_CONTROL else 1e20})
scaled = values * 2
"""
SERIES = "import pandas as pd\nfield = pd.Series([1, 2, 3], index=[0.0, 90.0, 270.0])"
SLICE_AND_ARRAY = ["east = field.iloc[1:]", "labels = field.index.array._ndarray"][:: -1 if IS_CONTROL else 1]
CONTAINER = f"import numpy as np\narrays = [np.zeros({10**5 if IS_CONTROL else 10**7})]"
CASES = {
    "--fill-value": [
        Run([MASKED_ARRAYS, f"values.fill_value = {value}\nprint(scaled.filled().sum())"]) for value in (0, 5)
    ],
    "--index-slice": [
        Run([SERIES, *SLICE_AND_ARRAY, f"labels[2] = {label}", "print(east.index.tolist())"])
        for label in (-90, -45)
    ],
    "--resize": [Run([CONTAINER, f"arrays[0].resize({size})\nprint(arrays[0].size)"]) for size in (10, 20)],
}
compare_with_reference(*select_case(CASES))
