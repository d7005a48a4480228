"""A task that sets an environment variable cannot import a local module from a directory added to `sys.path`.

Promise: TASK-3. The module mentions `os.environ`, and the task fails with ModuleNotFoundError.

Cause: fingerprint/scopes.py `_awaits_variables` leaves the module to the task, whose `sys.path` lacks its directory.
Regression of 9f5096b.
Control: the task sets no variable.
"""

from harness import IS_CONTROL, run_scenario


def run_case(workspace):
    (workspace.directory / "src").mkdir()
    (workspace.directory / "src/helper.py").write_text('import os\nOFFSET = int(os.environ.get("OFFSET", "1"))\n')
    statement = "" if IS_CONTROL else 'os.environ.setdefault("GDAL_CACHEMAX", "64")'
    cells = [
        'import os, sys, recell\nsys.path.append("src")',
        f"@recell.task\ndef shift(value):\n    {statement}\n    import helper\n    return value + helper.OFFSET",
        "print(shift.map([1, 2]).result())",
    ]
    return "[2, 3]", workspace.run_cells(cells, is_required=False)


run_scenario(run_case)
