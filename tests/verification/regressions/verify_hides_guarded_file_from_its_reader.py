"""`recell verify` rejects a correct checkpoint, because it hides a file from a cell that only reads it.

Promise: verify accepts a checkpoint that equals a fresh run. Commit 3f4243d accepted this one.
Trigger: cell 2 writes a file if it is absent. That cell is edited, and cell 3, which reads the file, executes too.
Cause: notebook/reporting/guarded_files.py `_load_kept_files` gives the files of an edited cell to every executed
cell that observes them. notebook/verification/execution.py `_verify_cell` then deletes them before each of those.
Control: cell 3 is edited instead of cell 2.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    for value in (1, 2):
        offset, factor = (1, value) if is_control else (value, 1)
        project.run_notebook(
            [
                f"if not os.path.exists('cache.npy'):\n    np.save('cache.npy', np.arange(3))\noffset = {offset}",
                f"print('RESULT', np.load('cache.npy') * {factor} + offset)",
            ]
        )
    process = project.run_command("verify", "analysis.ipynb")
    return "verified", process.stdout.strip() or process.stderr[-300:] if process.returncode else "verified"


run_in(DaskProject, run_scenario, IS_CONTROL)
