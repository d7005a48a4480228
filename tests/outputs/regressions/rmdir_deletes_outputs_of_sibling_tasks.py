"""A task's `os.rmdir` of an empty directory is published as a recursive deletion of its siblings' outputs.

Trigger: the tasks of one map share an output directory. A task without output removes the directory if it is
empty. In every order of local calls, all written files remain.
Cause: tracing/recording/recorder.py `record_removal` records rmdir as the deletion of a tree, guarded by a
listing. client/matching.py `match_candidates` checks the listings of all finished tasks before it installs
any, and tracing/outputs/effects.py `collapse_effects` drops every earlier write below the deleted tree.
Control: the tasks do not call `os.rmdir`.
"""

import shutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import contextlib, os, sys
    import recell

    @recell.task
    def write_events(year, removes_empty_directory):
        os.makedirs("events", exist_ok=True)
        if year % 2 == 0:
            with open(f"events/{year}.csv", "w") as file:
                file.write(f"{year}\\n")
        elif removes_empty_directory:
            with contextlib.suppress(OSError):
                os.rmdir("events")

    write_events.map(range(2000, 2012), removes_empty_directory=sys.argv[1] == "rmdir").result()
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"  # The tasks run one after another.
    workspace.write_file("program.py", PROGRAM)
    actual = {}
    for label in ("first run", "run after deleting the outputs"):
        shutil.rmtree(workspace.directory / "events", ignore_errors=True)
        workspace.get_python_output("program.py", "keep" if IS_CONTROL else "rmdir")
        actual[label] = sorted(int(path.stem) for path in workspace.directory.glob("events/*.csv"))
    return {key: list(range(2000, 2012, 2)) for key in actual}, actual


run_in(TaskWorkspace, run_scenario)
