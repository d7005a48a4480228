"""A task's changes through a directory link are repeated in the link's new target, with no backup.

Trigger: a task writes `current/status.txt` and deletes `current/restart.dat`, where `current` links to
`run1`. It then points `current` at `run2`.
Cause: tracing/outputs/output_set.py `list_writes` saves each effect under the path as the task spelled it.
The client (tracing/outputs/publisher.py `publish_entries`) publishes the effects although the task had already
applied them, and the paths now resolve into `run2`. The publication is `is_fresh`, so it keeps no backup.
Control: the task does not change the link.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys
    import recell

    @recell.task
    def finish_run(next_run):
        with open("current/status.txt", "w") as file:
            file.write("finished")
        os.remove("current/restart.dat")
        if next_run:
            os.remove("current")
            os.symlink(next_run, "current")

    finish_run.submit(sys.argv[1]).result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    for run in ("run1", "run2"):
        workspace.write_file(f"{run}/status.txt", "pending")
        workspace.write_file(f"{run}/restart.dat", f"state of {run}")
    (workspace.directory / "current").symlink_to("run1")
    workspace.get_python_output("program.py", "" if IS_CONTROL else "run2")
    expected = {
        "run1/status.txt": "finished",
        "run1/restart.dat": None,
        "run2/status.txt": "pending",
        "run2/restart.dat": "state of run2",
    }
    return expected, {name: workspace.read_file(name) for name in expected}


run_in(TaskWorkspace, run_scenario)
