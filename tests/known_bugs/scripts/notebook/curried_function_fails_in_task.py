"""A task fails if it receives or calls a function that the notebook decorated with `toolz.curry`.

Symptom. "SerializationError: Cannot load a saved value: AttributeError: module '__main__' has no attribute 'scale'".
It shows for a global of a `recell.task`, and for an argument. Dask's `map_blocks` is right.

Trigger. `@toolz.curry` on a function of the notebook. --control uses `functools.partial`.

Cause (read from the traceback and toolz). `curry.__reduce__` refers to a decorated function by module and name, and
`_restore_curry` looks that name up in `__main__`. A task's `__main__` lacks it.

"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

DEFINITION = "def scale(factor, values):\n    return values[:] * factor\n"
CELLS = [
    "import functools, toolz, numpy as np, recell",
    DEFINITION + "double = functools.partial(scale, 2)"
    if IS_CONTROL
    else f"@toolz.curry\n{DEFINITION}double = scale(2)",
    "@recell.task\ndef convert(size):\n    return double(np.arange(size))",
    "print(convert.submit(4).result())",
]

compare_with_reference(Run(CELLS))
