"""A task that caught `shutil.SameFileError` is reused after the destination has become another file.

Promise: BRIEF-3, IN-1, IN-5, OUT-1.
Trigger: a task copies a file and ignores `SameFileError`. The destination is first a symbolic link to the source.
The user deletes the link and runs the script again.
Cause: the `stat` calls with which `shutil.copyfile` compares its paths are not inputs, even if no copy follows.
Control: there is no link in the first run, and the user deletes the copy.
"""

from harness import IS_CONTROL, run_case

SCRIPT = """
import contextlib, shutil, recell
@recell.task
def copy_grid():
    with contextlib.suppress(shutil.SameFileError):
        shutil.copyfile("grid.txt", "local_grid.txt")
copy_grid.submit().result()
"""


def check_copy(workspace):
    workspace.write_file("main.py", SCRIPT)
    workspace.write_file("grid.txt", "grid")
    destination = workspace.directory / "local_grid.txt"
    if not IS_CONTROL:
        destination.symlink_to("grid.txt")
    workspace.run_python("main.py")
    destination.unlink()
    workspace.run_python("main.py")
    return "grid", workspace.read_file("local_grid.txt")


run_case(check_copy)
