"""An in-place change of an array in `dask.config` is not seen, so the cell that reads it is restored or executes with the old value.

Symptom: cell 2 puts an array into `dask.config`, cell 3 assigns an element of it, and cell 4 prints it. After the element is edited
  from 2 to 3, the run prints 2. After cell 4 is edited too, it prints 1, which no version of the notebook gives. Both exit with 0.
Trigger: the option's value is mutable, and is no dictionary, list or set.
Cause: only the options that can be saved were compared by content.
--control sets the option again instead.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CHANGE = "dask.config.set(weights=np.array([{}.0]));" if IS_CONTROL else "dask.config.get('weights')[0] = {}"


def create_run(weight, label):
    return Run(
        [
            "import dask, numpy as np",
            "dask.config.set(weights=np.array([1.0]));",
            CHANGE.format(weight),
            f"print('{label}', dask.config.get('weights'))",
        ]
    )


compare_with_reference(create_run(2, "weights"), create_run(3, "weights"), create_run(3, "the weights"))
