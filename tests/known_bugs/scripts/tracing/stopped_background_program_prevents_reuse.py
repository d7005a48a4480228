"""A task whose shell script stops its own background program executes after every threshold edit.

Trigger: the script has the form `monitor & model; kill $!`.
Cause: `record_killed_programs` (tracing/hooks/faults.py) exempts only signals that the Python process sent, so it
takes a signal from one of the task's own programs for a fault.
Control: the script waits for the background program.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

CELL = """
import subprocess, recell
print(recell.task(lambda: subprocess.check_output(["sh", "model.sh"])).submit().result())
"""
SHELL_SCRIPT = f"""
echo model >> ../ignored/executions
sleep 3 &
sleep 0.3
echo 14.2
{"" if IS_CONTROL else "kill $!"}
wait
"""


def check_reuse(workspace):
    workspace.write_file("model.sh", SHELL_SCRIPT)
    for threshold in (30, 32, 34):
        workspace.write_notebook("analysis.ipynb", [CELL, f"threshold = {threshold}"])
        workspace.get_output("recell", "run", "analysis.ipynb")
    return 1, len((workspace.ignored_directory / "executions").read_text().split())


run_in(TaskWorkspace, check_reuse)
