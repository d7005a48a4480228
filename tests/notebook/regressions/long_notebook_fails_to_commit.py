"""An edit in a notebook of 3,000 cells executes every cell, and then cannot commit.

Trigger: the edit changes three variables that every cell reads, so each cell's reason has 200 characters.
Commits stop without a notice at about cell 2,450. The run ends with "coordinator transaction exceeds 1048576
bytes", and the notebook's head lacks the remaining cells. A second run commits.
Cause: cluster/catalog_service.py `_commit_checkpoint` writes `Run.cell_outcomes`, which is only for display,
twice in one transaction. notebook/saving/checkpoint_writer.py limits each reason, but not their sum.
Control: 1,500 cells.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

CELL_COUNT = 1500 if IS_CONTROL else 3000
NAMES = [f"surface_temperature_threshold_{index}" for index in range(3)]


def run_scenario(workspace):
    for numerator in (1, 2):
        first = "\n".join(f"{name} = {numerator} / 7" for name in NAMES)
        sources = [f"total = {' + '.join(NAMES)} + {index}" for index in range(CELL_COUNT - 1)]
        workspace.write_notebook("analysis.ipynb", [first, *sources])
        run = workspace.require_process if numerator == 1 else workspace.run_process
        outcome = run("recell", "run", "analysis.ipynb", timeout=400)
    print(outcome.stderr.splitlines()[-1])
    return "exit status 0", f"exit status {outcome.returncode}"


run_in(LoadWorkspace, run_scenario)
