"""A restored value, or a task's copy of a value, behaves differently from the original.

--resize: a restored array in a container of over 64 MB cannot be resized. The control's array is smaller.
docs/identity.md and docs/tasks.md describe each limit.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CONTAINER = f"import numpy as np\narrays = [np.zeros({10**5 if IS_CONTROL else 10**7})]"
CASES = {
    "--resize": [Run([CONTAINER, f"arrays[0].resize({size})\nprint(arrays[0].size)"]) for size in (10, 20)],
}
compare_with_reference(*select_case(CASES))
