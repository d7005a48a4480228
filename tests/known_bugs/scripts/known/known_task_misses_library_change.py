"""A task silently uses a library without a change that its client made.

--private-entry: a cell makes the library add an entry to a private dictionary.
  Cause: a cache looks the same, and sending caches would rerun tasks after every call of the library.
  The control makes the change inside the task.
--library-variable: a library sets an environment variable in the task, before an import that reads it. The task fails.
  Cause: only an assignment in the task's own bytecode prevents preloading. The control has that assignment.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL, select_case

LIBRARY = """
offset = 0
factors = {"m": 1}
def round_value(value): return value
_offsets = {}
def register_offset(name, value): _offsets[name] = value
def convert(value): return round_value(value * factors.get("km", 1) + _offsets.get("kelvin", offset))
"""


def build_change_steps(change, interface="run"):
    task = f"@recell.task\ndef convert(value):\n    {change if IS_CONTROL else 'pass'}\n    return units.convert(value)"
    cells = [
        "import recell, units",
        "pass" if IS_CONTROL else change,
        task,
        "print(convert.submit(1.5).result())",
    ]
    return [install_library("units", LIBRARY), Run(cells, interface=interface)]


VARIABLE_TASK = f"""
@recell.task
def get_backend():
    {"os.environ['GRID_BACKEND'] = 'exact'" if IS_CONTROL else "settings_loader.load_settings()"}
    import grids
    return grids.backend
"""
CASES = {
    "--private-entry": build_change_steps("units.register_offset('kelvin', 273)"),
    "--library-variable": [
        install_library(
            "settings_loader", "import os\ndef load_settings(): os.environ['GRID_BACKEND'] = 'exact'"
        ),
        install_library("grids", "import os\nbackend = os.environ.get('GRID_BACKEND', 'fast')"),
        Run(["import os, recell, settings_loader", VARIABLE_TASK, "print(get_backend.submit().result())"]),
    ],
}
compare_with_reference(*select_case(CASES))
