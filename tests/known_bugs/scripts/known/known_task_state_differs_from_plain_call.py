"""A task gives another result than a plain call. The control makes the plain call.

--memory-map-view: the task's write to an `ndarray` view of a memory map neither reaches the file nor fails.
  Cause: only copies of type `numpy.memmap` are checked for changes.
--class-flag: a cell and its task call an idempotent setup function whose flag is on a class. It takes effect twice.
  Cause: the task adopts the public list, but not the private flag.
--computed-method: the task computes the name of a method that a cell added to `pandas.Series`, and gets AttributeError.
  Cause: an added method is sent only to the tasks that name it.
--global-flag: if a setup function's flag is a global, the task lacks an item that the cell appended to its list.
  Cause: a list is not sent if the task names a function that extends it and assigns a private global.
--large-data: the task lacks a list of over 16 MB that the cell assigned in a library.
  Cause: larger data is not sent.
--local-module: a library sets a variable in the task, and a local module that the task then imports has its default.
  Cause: the client imports the module first, unless the task's own code assigns to `os.environ`.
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
GLOBAL_FLAG_LIBRARY = """
offsets = []
_is_ready = False

def register_offsets():
    global _is_ready
    if not _is_ready:
        _is_ready = True
        offsets.append(273)
"""
LARGE_DATA_CELLS = [
    "import conversions, recell\nconversions.offsets = [bytes(20_000_000)]",
    "def compute_value():\n    return len(conversions.offsets)",
    f"print({CALL})",
]
LOCAL_MODULE_CELLS = [
    "import loader, recell",
    "def compute_value():\n    loader.load_variables()\n    import settings\n    return settings.SCALE",
    f"print({CALL})",
]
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
    "--global-flag": [
        install_library("conversions", GLOBAL_FLAG_LIBRARY),
        Run(["import conversions\nconversions.offsets.append(1)", *CLASS_FLAG_CELLS]),
    ],
    "--large-data": [install_library("conversions", LIBRARY), Run(LARGE_DATA_CELLS)],
    "--local-module": [
        install_library("loader", "import os\ndef load_variables():\n    os.environ['SCALE'] = '2'"),
        """echo "import os; SCALE = os.environ.get('SCALE', '1')" > settings.py""",
        Run(LOCAL_MODULE_CELLS),
    ],
}
compare_with_reference(*select_case(CASES))
