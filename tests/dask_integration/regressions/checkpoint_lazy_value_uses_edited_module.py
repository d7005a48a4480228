"""A checkpoint's lazy array is silently recomputed with a local module's new code.

Trigger: a notebook applies `model.scale_block` with `apply_ufunc`, and saves every block. `model.py` is then
edited. `load_checkpoint("analysis")["scaled"]` now gives 5.0, although the checkpoint recorded 2.0 and its blocks
are in the store. The control leaves the module unchanged.

Cause: the function is restored by reference. `client/dask/summaries/index.py:_hash_exposed_objects` hashes the
present code, so `load_summaries` finds none of the checkpoint's summaries, and the graph runs the new code.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

MODULE = "def scale_block(block):\n    return block[...] * {factor}\n"
READER = """
import recell
checkpoint = recell.load_checkpoint('analysis')
for scheduler in ('threads', recell.dask_get):
    try:
        print('RESULT', float(checkpoint['scaled'].mean().compute(scheduler=scheduler)))
    except Exception as error:
        print('RESULT', 'named error' if 'model' in str(error) else repr(error))
"""
CORRECT = "2.0 or an error that names the module"


def run_scenario(project, is_control):
    module_path = project.directory / "model.py"
    module_path.write_text(MODULE.format(factor="2"))
    cells = [
        "import model\ndata = xr.DataArray(da.ones(8, chunks=4))",
        "scaled = xr.apply_ufunc(model.scale_block, data, dask='parallelized')",
        "print('RESULT', float(scaled.mean()))",
    ]
    if (recorded := project.run_notebook(cells)) != ["2.0"]:
        raise SetupError(recorded)
    if not is_control:
        module_path.write_text(MODULE.format(factor="5.0"))
    values = project.run_plain([READER], project.directory)
    return [CORRECT] * 2, [CORRECT if value in ("2.0", "named error") else value for value in values]


run_in(DaskProject, run_scenario, IS_CONTROL)
