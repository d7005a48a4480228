"""A user function inside a `flox.Aggregation` counts as a library step, so its random draws are shared.

Trigger: the `finalize` function of a custom aggregation draws unseeded numbers, and the reduction is computed four
    times. Dask gives four samples, and recell the same one four times.
Cause: only callables were searched for user code, and the Aggregation object is not callable.
Control: the same function is applied with `map_blocks`.
"""

# requires: flox

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DEFINITIONS = """
import flox
def add_noise(totals):
    return totals + np.random.default_rng().random(totals.shape)
noisy_sum = flox.Aggregation(
    "noisy_sum", numpy="sum", chunk="sum", combine="sum", finalize=add_noise, fill_value=0, final_fill_value=0
)
values, labels = da.ones((4, 400), chunks=200), np.arange(400) % 4
"""
EXPRESSION = (
    'flox.groupby_reduce(values, labels, func="sum")[0].map_blocks(add_noise)'
    if IS_CONTROL
    else "flox.groupby_reduce(values, labels, func=noisy_sum)[0]"
)
CELLS = [
    DEFINITIONS,
    f'print("RESULT", len({{float({EXPRESSION}.sum().compute()) for _ in range(4)}}), "samples")',
]

run_in(DaskProject, lambda project: (project.run_plain(CELLS), project.run_notebook(CELLS)))
