"""A task gives another result than a plain call. The control makes the plain call.

--memory-map-view: the task's write to an `ndarray` view of a memory map neither reaches the file nor fails.
  Cause: only copies of type `numpy.memmap` are checked for changes.
--class-flag: a cell and its task call an idempotent setup function whose flag is on a class. It takes effect twice.
  Cause: the task adopts the public list, but not the private flag.
--computed-method: the task computes the name of a method that a cell added to `pandas.Series`, and gets AttributeError.
  Cause: an added method is sent only to the tasks that name it.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

CALL = "compute_value()" if IS_CONTROL else "recell.task(compute_value).submit().result()"
LIBRARY = """
offsets = []

class Registry:
    _is_ready = False

def register_offsets():
    if not Registry._is_ready:
        Registry._is_ready = True
        offsets.append(273)
"""
MEMORY_MAP_CELLS = [
    "import numpy, recell\nvalues = numpy.asarray(numpy.memmap('values.bin', 'u1', 'w+', shape=1))",
    "def compute_value():\n    values[0] = 7",
    f"{CALL}\nprint(numpy.fromfile('values.bin', 'u1'))",
]
CLASS_FLAG_CELLS = [
    "import conversions, recell\nconversions.register_offsets()",
    "def compute_value():\n    conversions.register_offsets()\n    return sum(conversions.offsets)",
    f"print({CALL})",
]
COMPUTED_METHOD_CELLS = [
    "import pandas, recell\npandas.Series.get_total = lambda self: int(self.sum())",
    "def compute_value():\n    return getattr(pandas.Series([1, 2]), 'GET_TOTAL'.lower())()",
    f"print({CALL})",
]
CASES = {
    "--memory-map-view": [Run(MEMORY_MAP_CELLS)],
    "--class-flag": [install_library("conversions", LIBRARY), Run(CLASS_FLAG_CELLS)],
    "--computed-method": [Run(COMPUTED_METHOD_CELLS)],
}
compare_with_reference(*select_case(CASES))
