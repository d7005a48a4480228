"""A colleague reruns a command because a comment in its script, or with `--data` its input data, contains "~/".

Promise: BRIEF-4.

Cause: tracing/environment/programs.py `find_variable_subjects` scans comments and every text file that the work read,
and no longer drops session variables such as HOME and USER. Regression of 9f5096b.
Control: the text has no "~/".
"""

import shutil
import sys

from harness import IS_CONTROL, run_scenario


def run_case(workspace):
    comment = f"# The original is in {'' if IS_CONTROL else '~/'}raw\n"
    is_in_data = "--data" in sys.argv
    (workspace.directory / "convert.sh").write_text(("" if is_in_data else comment) + "sleep 2\nwc -l < a.csv\n")
    (workspace.directory / "a.csv").write_text((comment if is_in_data else "") + "1,2\n")
    cells = ["!bash convert.sh", "print(1)"]
    workspace.run_cells(cells)
    workspace.directory = shutil.copytree(workspace.directory, workspace.root / "colleague")
    workspace.environment["HOME"] = str(workspace.directory)
    result = workspace.run_process("recell", "run", "analysis.ipynb")
    print(result.stderr)
    return "cell 1 is restored", f"cell 1 is {'executed' if '[1/2] executed' in result.stderr else 'restored'}"


run_scenario(run_case)
