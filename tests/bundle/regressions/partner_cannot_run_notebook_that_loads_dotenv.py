"""A partner cannot run an imported, unchanged notebook whose first cell loads a `.env` file.

The run fails in that cell with AbsentInputError, and restores nothing. The export gives no warning.
With `--dotenv` the cell uses python-dotenv. With `--secret` the file also has a password that no cell uses.

Cause: notebook/process/settings.py `_redact_value` saves only digests of the values, so the cell is volatile and
executes at the partner, who lacks the file. Regression of 9f5096b.
Control: the cell reads the file, and sets no environment variable from it.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in


def run_case(workspace):
    (workspace.directory / ".env").write_text(
        "DB_PASS=correct-horse-battery\n" * ("--secret" in sys.argv) + "REGION=north"
    )
    statement = 'os.environ.update(line.split("=") for line in open(".env"))'
    if "--dotenv" in sys.argv:
        statement = "from dotenv import load_dotenv\nload_dotenv()"
    if IS_CONTROL:
        statement = 'text = open(".env").read()\nos.environ["REGION"] = "north"'
    cells = [f"import os, time\n{statement}", 'time.sleep(2)\nregion = os.environ["REGION"]', "print(region)"]
    expected = workspace.run_cells(cells)
    workspace.require_process("recell", "export", "analysis", workspace.root / "bundle", "--allow-env=*")
    workspace.require_process("recell", "cluster", "down")
    workspace.environment["RECELL_HOME"] = str(workspace.root / "partner-home")
    workspace.directory = workspace.root / "partner"
    workspace.directory.mkdir()
    workspace.require_process("recell", "import", workspace.root / "bundle")
    return expected, workspace.run_cells(cells, may_fail=True)


run_in(ServiceWorkspace, run_case)
