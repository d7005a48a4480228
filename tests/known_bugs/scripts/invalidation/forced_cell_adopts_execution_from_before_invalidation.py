"""After `invalidate` or `%%recell force`, a cell executes but then takes a result that predates the invalidation.

A long cell reads something that recell does not observe: here a file below RECELL_IGNORE_PATHS. Two users execute it at the
same time. Alice finishes, corrects the data, runs `recell invalidate` and runs again. Bob's execution, which read the old
data, is saved while hers runs. Her forced execution computes the new value, but her run continues with Bob's old one,
commits it and removes the invalidation, so every later run restores it too. With --force, she uses `%%recell force` instead.

Trigger: an execution that began before the invalidation is saved during the forced one. With --control, it is saved just
before the forced one begins, and is then discarded.

Cause (read from the code): `CellPublication` in notebook/saving/cell_publication.py treats a forced execution as any other,
so it loses the race to the entry that was published first. `ForcedExecution.finish_execution` discards the marker anyway.
"""

# cases: default --force

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

READING_SOURCE = """with open("{gate}/data.txt") as file:
    value = file.read()
number = next(index for index in itertools.count(1) if not os.path.exists(f"{gate}/started-{{index}}"))
os.mkdir(f"{gate}/started-{{number}}")
for _ in range(2000):  # A long computation.
    if os.path.exists(f"{gate}/release-{{number}}"):
        break
    time.sleep(0.05)
del number, _"""


def run_scenario(workspace):
    gate = workspace.ignored_directory

    def start_run(user, magic=""):
        sources = ["import itertools, os, time", magic + READING_SOURCE.format(gate=gate), "print(value)"]
        write_notebook(workspace.root / user / "analysis.ipynb", sources)
        return workspace.start_process(
            "recell", "run", "analysis.ipynb", "--name", user, cwd=workspace.root / user
        )

    def start_execution(number, user, magic=""):
        run = start_run(user, magic)
        require_within((gate / f"started-{number}").exists, 100)
        return run

    def finish_execution(number, run):
        (gate / f"release-{number}").touch()
        return workspace.wait_for_process(run).get_summary()

    (gate / "data.txt").write_text("old")
    first_run, colleague_run = start_execution(1, "alice"), start_execution(2, "bob")
    require_equal(finish_execution(1, first_run), "old", "the first result")
    (gate / "data.txt").write_text("new")
    magic = "%%recell force\n" if "--force" in sys.argv else ""
    if not magic:
        workspace.require_command("invalidate", "alice", "--cell", 2)
    if IS_CONTROL:
        finish_execution(2, colleague_run)
    forced_run = start_execution(3, "alice", magic)
    if not IS_CONTROL:
        finish_execution(2, colleague_run)
    forced_result = finish_execution(3, forced_run)
    (gate / "release-4").touch()
    return ["new", "new"], [forced_result, workspace.wait_for_process(start_run("alice")).get_summary()]


run_in(Workspace, run_scenario)
