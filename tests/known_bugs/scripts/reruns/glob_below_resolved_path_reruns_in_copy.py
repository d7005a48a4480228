"""A colleague's copy reruns a cell that only reads the files that it finds below a resolved relative path.

Promise: docs/inputs.md says that opening or extending such a path does not depend on the location.

Cause: tracing/hooks/path_functions.py `_may_use_text` records the location whenever `is_locator_call` cannot follow
the path, as through `glob`. Regression of e3b6e38.
Control: the path is not resolved.
"""

import shutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in


def run_case(workspace):
    (workspace.directory / "data").mkdir()
    (workspace.directory / "data/a.csv").write_text("1\n")
    directory = 'Path("data")' + ("" if IS_CONTROL else ".resolve()")
    cells = [
        "import time\nfrom pathlib import Path",
        f'time.sleep(2)\ntotal = sum(int(path.read_text()) for path in {directory}.glob("*.csv"))',
        "print(total)",
    ]
    workspace.run_cells(cells)
    workspace.directory = shutil.copytree(workspace.directory, workspace.root / "colleague")
    result = workspace.require_process("recell", "run", "analysis.ipynb")
    print(result.stderr)
    return (
        "cell 2 is restored",
        f"cell 2 is {'executed' if '[2/3] executed' in result.stderr else 'restored'}",
    )


run_in(ServiceWorkspace, run_case)
