"""A task gives another result than a plain call. The control makes the plain call.

--computed-method: the task computes the name of a method that a cell added to `pandas.Series`, and gets AttributeError.
  Cause: an added method is sent only to the tasks that name it.
--set-order: a set that the cell assigned in a library has another order in the task.
  Cause: its items are sorted, so that a script's hash seed does not change the task's identity.
--module-variable: a local module sets a variable at import, and the task that imports it finds the variable unset.
  Cause: the client imports the module, so its statements do not run after those of the task.
--late-enum: a member of an enum of a local module that the task imported itself is not the client's member.
  Cause: the result was loaded before the client imported that module, and a member cannot be replaced afterwards.
--withheld-flag: a cell and its task call a setup function that extends a list and creates an object. The task fails.
  Cause: the object cannot be sent, so the flag is not, and the task adds the list's item again.
--repeated-import: a library sets a variable in the task, for a local module that imports a loaded one. The task fails.
  Cause: the payload lacks the loaded module's globals, which a second import could read.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

CALL = "compute_value()" if IS_CONTROL else "recell.task(compute_value).submit().result()"
COMPUTED_METHOD_CELLS = [
    "import pandas, recell\npandas.Series.get_total = lambda self: int(self.sum())",
    "def compute_value():\n    return getattr(pandas.Series([1, 2]), 'GET_TOTAL'.lower())()",
    f"print({CALL})",
]
SET_ORDER_CELLS = [
    "import conversions, recell\nconversions.levels = set([8, 0])",
    "def compute_value():\n    return list(conversions.levels)",
    f"print({CALL})",
]
MODULE_VARIABLE_CELLS = [
    "import os, recell",
    "def compute_value():\n    os.environ.pop('SCALE', '')\n    import settings\n    return os.environ.get('SCALE')",
    f"print({CALL})",
]
LATE_ENUM_CELLS = [
    "import os, recell",
    "def compute_value():\n    os.environ['SCALE'] = '2'\n    import units\n    return units.Unit.KELVIN",
    f"unit = {CALL}\nimport units\nprint(unit is units.Unit.KELVIN)",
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
REPEATED_IMPORT_CELLS = [
    "import config, loader, recell",
    "def compute_value():\n    loader.load_variables()\n    import settings\n    return settings.SCALE",
    f"print({CALL})",
]
LOADER_STEP = install_library("loader", "import os\ndef load_variables():\n    os.environ['SCALE'] = '2'")
CASES = {
    "--withheld-flag": [install_library("conversions", SETUP_LIBRARY), Run(WITHHELD_FLAG_CELLS)],
    "--repeated-import": [
        LOADER_STEP,
        """touch config.py; echo "import config, os; SCALE = os.getenv('SCALE')" > settings.py""",
        Run(REPEATED_IMPORT_CELLS),
    ],
    "--computed-method": [Run(COMPUTED_METHOD_CELLS)],
    "--set-order": [install_library("conversions", "levels = set()"), Run(SET_ORDER_CELLS)],
    "--module-variable": [
        LOADER_STEP,
        "echo 'import loader; loader.load_variables()' > settings.py",
        Run(MODULE_VARIABLE_CELLS),
    ],
    "--late-enum": [
        """echo "import enum, os; os.getenv('SCALE'); Unit = enum.Enum('Unit', 'KELVIN')" > units.py""",
        Run(LATE_ENUM_CELLS),
    ],
}
compare_with_reference(*select_case(CASES))
