"""An in-place change of a persisted masked array is silently lost.

Trigger: without a Client, a `map_blocks` function runs `block += 1` on a persisted masked array. Under Dask's
threads the array changes; under recell it does not, and there is no notice. The same holds for a plain array
with xarray's `map_blocks`, and for a formula with a positional output (`np.add(block, 1, block)`). The control
changes a plain array with `block += 1`.

Cause: `client/dask/local/mutation.py:call_watched` hashes an operand only if its class is named ndarray,
DataFrame or Series, which omits MaskedArray, Dataset and DataArray. `graph/array_formulas.py:_analyze_code`
recognizes an output argument only as the keyword `out`.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DEFINITIONS = """
def increment_block(block):
    block += 1
    return block

def create_array(start):
    return da.arange(start, start + 4.0, chunks=2)
"""
TRIGGERS = [
    ("da.ma.masked_less(create_array(0), 1)", "increment_block"),
    ("xr.DataArray(create_array(10))", "increment_block"),
    ("create_array(20)", "lambda block: np.add(block, 1, block)"),
]
CONTROLS = [("create_array(30)", "increment_block")]


def run_scenario(project, is_control):
    cells = [DEFINITIONS]
    for array, function in CONTROLS if is_control else TRIGGERS:
        cells += [
            f"persisted = {array}.persist()",
            f"persisted.map_blocks({function}).compute();",
            "print('RESULT', float(persisted.sum().compute()))",
        ]
    return project.run_plain(cells), project.run_notebook(cells)


run_in(DaskProject, run_scenario, IS_CONTROL)
