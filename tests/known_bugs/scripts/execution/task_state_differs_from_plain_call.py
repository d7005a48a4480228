"""A task gives another result than a plain call. The control makes the plain call.

--computed-method: the task computes the name of a method that a cell added to `pandas.Series`, and gets AttributeError.
  Cause: an added method is sent only to the tasks that name it.
--withheld-flag: a cell and its task call a setup function that extends a list and creates an object. The task fails.
  Cause: the object cannot be sent, so the flag is not, and the task adds the list's item again.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL, select_case

CALL = "compute_value()" if IS_CONTROL else "recell.task(compute_value).submit().result()"
COMPUTED_METHOD_CELLS = [
    "import pandas, recell\npandas.Series.get_total = lambda self: int(self.sum())",
    "def compute_value():\n    return getattr(pandas.Series([1, 2]), 'GET_TOTAL'.lower())()",
    f"print({CALL})",
]
SETUP_LIBRARY = """
offsets, _session = [], None
def register_offsets():
    global _session
    if _session is None:
        _session = object()
        offsets.append(273)
"""
WITHHELD_FLAG_CELLS = [
    "import conversions, recell\nconversions.register_offsets()",
    "def compute_value():\n    conversions.register_offsets()\n    return sum(conversions.offsets)",
    f"print({CALL})",
]
CASES = {
    "--withheld-flag": [install_library("conversions", SETUP_LIBRARY), Run(WITHHELD_FLAG_CELLS)],
    "--computed-method": [Run(COMPUTED_METHOD_CELLS)],
}
compare_with_reference(*select_case(CASES))
