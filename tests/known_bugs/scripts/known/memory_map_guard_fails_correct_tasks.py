"""A task that only reads a `numpy.memmap` of over 64 MB fails in compiled code.

Promise: TASK-3, TASK-4.
Trigger: the map has numpy's default mode "r+", and a numba function with an explicit signature sums it.
The control's map is smaller.
With `--result`, a task subtracts the mean in place from the result of another, which used a map as scratch space.
That control returns `numpy.array(values)`.
Cause: `restore_mapped_copy` makes a large copy read-only, and also guards the results of tasks.
"""

import sys

from harness import IS_CONTROL, Run, compare_with_reference

READER = f"""
import numba, numpy as np, recell
np.ones({9 if IS_CONTROL else 9_000_000}).tofile("values.bin")

@numba.njit("f8(f8[:])")
def sum_values(values):
    return values.sum()

print(recell.task(lambda values: sum_values(values)).submit(np.memmap("values.bin", "f8")).result())
"""
PIPELINE = f"""
import numpy as np, recell

@recell.task
def load_values():
    values = np.memmap("scratch.bin", "f8", "w+", shape=4)
    values[:] = range(4)
    return {"np.array(values)" if IS_CONTROL else "values"}

@recell.task
def get_largest_anomaly(values):
    values -= values.mean()
    return float(values.max())

reference = load_values.submit()
print(get_largest_anomaly.submit(reference if hasattr(recell, "Ref") else reference.result()).result())
"""
compare_with_reference(Run([PIPELINE if "--result" in sys.argv else READER]))
