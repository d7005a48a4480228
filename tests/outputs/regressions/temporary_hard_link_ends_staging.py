"""A task that hard-links an input into a temporary directory executes after every threshold edit.

Trigger: the task links its input into a `TemporaryDirectory`, reads the link and removes the directory, so no output
is a link. With `--reader`, the count is that of another task, which only reads the input meanwhile. With `--failure`,
the task raises while it writes its output, and the previous output is lost.
Cause: `StagingBoundary.add_link` stops staging for every link to a real file. The real link changes the input's
ctime, so each concurrent reader reports that it "read input.txt, which then changed".
Control: the task copies the input.
"""

# cases: default --reader --failure

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

DEFINITIONS = f"""
import os, shutil, tempfile, time, recell
from pathlib import Path
def count_execution(name):
    with open(f"../ignored/{{name}}", "a") as file:
        file.write("x")
def wait_for_marker(name):
    while not os.path.exists(f"../ignored/{{name}}"):
        time.sleep(0.05)
@recell.task
def read_input():
    text = Path("input.txt").read_text()
    count_execution("reader")
    wait_for_marker("model")
    return text
@recell.task
def run_model():
    wait_for_marker("reader")
    with tempfile.TemporaryDirectory() as directory:
        {"shutil.copyfile" if IS_CONTROL else "os.link"}("input.txt", directory + "/input.txt")
        text = Path(directory, "input.txt").read_text()
    count_execution("model")
    with open("output.txt", "w") as file:
        if {"--failure" in sys.argv}:
            raise ValueError("the model diverged")
        file.write(text)
"""
SUBMISSION = "print(recell.RefList([read_input.submit(), run_model.submit()]).result())"


def check_reuse(workspace):
    workspace.write_file("input.txt", "300")
    workspace.write_file("output.txt", "previous")
    for threshold in (30, 32, 34):
        workspace.write_notebook("analysis.ipynb", [DEFINITIONS, SUBMISSION, f"threshold = {threshold}"])
        workspace.get_output("recell", "run", "analysis.ipynb", may_fail="--failure" in sys.argv)
        if "--failure" in sys.argv:
            require_equal(
                (workspace.ignored_directory / "model").exists(), True, "whether run_model executed"
            )
            return "previous", workspace.read_file("output.txt")
    return 1, len(
        (workspace.ignored_directory / ("reader" if "--reader" in sys.argv else "model")).read_text()
    )


run_in(TaskWorkspace, check_reuse)
