"""A cell that sets an environment variable to the absolute path of an absent directory runs every time.

Promise: BRIEF-2. Commit 3f4243d reused it.
Trigger: `os.environ['OUTPUT_DIRECTORY'] = os.path.abspath('results')`, before anything has created that directory.
Cause: notebook/process/known_text.py `is_known_text` accepts a path only if all of it exists, so the components of
the working directory count as a possible secret.
Control: the directory exists.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    if is_control:
        (project.directory / "results").mkdir()
    cell = (
        "import time\nos.environ['OUTPUT_DIRECTORY'] = os.path.abspath('results')\n"
        "time.sleep(2)\nprint('RESULT', time.time())"
    )
    results = project.run_notebook([cell]) + project.run_notebook([cell])
    return "the cell is reused", "the cell is reused" if len(set(results)) == 1 else results


run_in(DaskProject, run_scenario, IS_CONTROL)
