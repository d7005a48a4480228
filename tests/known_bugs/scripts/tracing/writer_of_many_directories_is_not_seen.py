"""A cell saves another notebook's bytes as its output, if that notebook has since written into 64 other directories.

Symptom: notebook A keeps `summary.txt` open, and writes one file into each of 64 directories. Notebook B then writes `summary.txt`,
  and A adds a line meanwhile. B's cell is saved with A's line. Later, alone, B is restored and puts that mixed file back.
Trigger: the cell with the open file writes into at least 64 other directories, such as those of ensemble members or of a Zarr store.
Cause (read from the code; the control, with 8 directories, confirms it): tracing/outputs/writer_locks.py, `WriterLocks.acquire_lock`,
  closes the least recently used directory at MAX_DIRECTORY_COUNT, also if it holds the lock of a file that is still open.
"""

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

DIRECTORY_COUNT = 8 if IS_CONTROL else 64
# The files in the ignored directory only order the steps of the two runs.
SETUP = """import os, time
from pathlib import Path
def set_flag(name):
    Path(FLAGS, name).touch()
def wait_for_flag(name):
    deadline = time.monotonic() + 60
    while not Path(FLAGS, name).exists() and time.monotonic() < deadline:
        time.sleep(0.05)"""
FIRST_WRITER = f"""with open("summary.txt", "w") as file:
    for member in range({DIRECTORY_COUNT}):
        os.makedirs(f"members/{{member}}", exist_ok=True)
        Path(f"members/{{member}}/result.txt").write_text("1")
    set_flag("a-opened")
    wait_for_flag("b-wrote")
    file.write("A: 99")
    file.flush()
    set_flag("a-wrote")
    wait_for_flag("b-ended")
del file"""
SECOND_WRITER = """with open("summary.txt", "w") as file:
    file.write("B: 30 heatwave days")
    file.flush()
    set_flag("b-wrote")
    wait_for_flag("a-wrote")
del file"""


def check_output(workspace):
    setup = SETUP.replace("FLAGS", repr(str(workspace.ignored_directory)))
    write_notebook(workspace.directory / "a.ipynb", [setup, FIRST_WRITER])
    write_notebook(workspace.directory / "b.ipynb", [setup, SECOND_WRITER])
    first_run = workspace.start_process("recell", "run", "a.ipynb")
    require_within((workspace.ignored_directory / "a-opened").exists, 90)
    workspace.require_command("run", "b.ipynb")
    (workspace.ignored_directory / "b-ended").touch()
    workspace.wait_for_process(first_run)
    (workspace.directory / "summary.txt").unlink()
    workspace.require_command("run", "b.ipynb")
    return "B: 30 heatwave days", workspace.read_file("summary.txt")


run_in(Workspace, check_output)
