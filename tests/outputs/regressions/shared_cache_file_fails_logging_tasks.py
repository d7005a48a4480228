"""Tasks of one map fail if each creates a shared file when it is absent, and appends to a log.

Promise: tasks give the results of local calls, which succeed in every order. Release 0.2.0 does too.
Trigger: two tasks find `weights.txt` absent, and write equal bytes to it. Each also appends to `progress.log`.
Cause: client/matching.py rejects the second task's files, because `weights.txt` has appeared. A task that has
updated a file in place cannot execute again, so it fails and its other outputs are discarded.
Control: the tasks do not append.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys, time
    from pathlib import Path
    import recell

    @recell.task
    def regrid_year(year, should_log):
        if not os.path.exists("weights.txt"):
            time.sleep(3)
            Path("weights.txt").write_text("weights")
        Path(f"{year}.csv").write_text("rows")
        if should_log:
            with open("progress.log", "a") as file:
                file.write(f"{year}\\n")

    regrid_year.map(range(2001, 2005), should_log=sys.argv[1] == "log").wait()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.get_python_output("program.py", "quiet" if IS_CONTROL else "log", may_fail=True)
    return list(range(2001, 2005)), sorted(int(path.stem) for path in workspace.directory.glob("*.csv"))


run_in(TaskWorkspace, run_scenario)
