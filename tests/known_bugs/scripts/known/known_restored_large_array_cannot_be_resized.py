"""`ndarray.resize` raises ValueError for a restored array of over 64 MB.

Trigger: an edited cell resizes an 80 MB array of a restored cell.
Cause: notebook/variables/live_variables.py copies loaded arrays only up to MAX_COPIED_SIZE, so the array does not
own its data.
--control uses 8 MB.
"""

from harness import IS_CONTROL, Run, compare_with_reference

FIRST_CELL = f"import numpy as np\nvalues = np.arange({10**6 if IS_CONTROL else 10**7})"
compare_with_reference(*(Run([FIRST_CELL, f"values.resize({size})\nprint(values.sum())"]) for size in (10, 20)))
