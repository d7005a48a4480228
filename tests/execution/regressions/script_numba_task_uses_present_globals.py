"""In a script, a numba function gives another value in a task than in the script.

Trigger: a global array changes after the function was compiled. numba keeps the old content; the task uses the new one.
Cause: fingerprint/adapters/numba.py `compile_with_frozen_globals` is not hooked in a script.
--control leaves the array unchanged.
"""

# requires: numba

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

SCRIPT = f"""
import numba, numpy as np, recell
WEIGHTS = np.ones(3)

@numba.njit
def weigh(value):
    return value * WEIGHTS.sum()

weigh(1.0)
{"" if IS_CONTROL else "WEIGHTS[:] = 2"}
print("script", weigh(1.0), "task", recell.task(lambda value: weigh(value)).submit(1.0).result())
"""
compare_with_reference(Run([SCRIPT], interface="script"), refusal_pattern="numba|weigh")
