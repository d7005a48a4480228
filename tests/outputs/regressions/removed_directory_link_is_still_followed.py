"""A task that replaces a directory link by a private directory overwrites the files of the link's target.

Trigger: `data` links to `originals`. A task reads `data/a.txt`, removes the link, creates the directory `data`
and writes a new `data/a.txt`. A local call leaves `originals/a.txt` unchanged.
Cause: tracing/outputs/output_set.py `list_writes` emits no DELETE for a link that became a
directory, and tracing/outputs/trees.py `create_directories` accepts the link as that directory. The client
writes through it. The publication is `is_fresh`, so it keeps no backup.
Control: the script replaces the link by an equal directory before it submits the task.
"""

import shutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os
    import recell

    @recell.task
    def make_private_copy():
        with open("data/a.txt") as file:
            text = file.read()
        if os.path.islink("data"):
            os.remove("data")
            os.mkdir("data")
        with open("data/a.txt", "w") as file:
            file.write(text.replace("original", "perturbed"))

    make_private_copy.submit().result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("originals/a.txt", "original values")
    data_path = workspace.directory / "data"
    if IS_CONTROL:
        shutil.copytree(workspace.directory / "originals", data_path)
    else:
        data_path.symlink_to("originals")
    workspace.get_python_output("program.py")
    expected = {"originals/a.txt": "original values", "data/a.txt": "perturbed values"}
    actual = {name: workspace.read_file(name) for name in expected}
    return {**expected, "data is a link": False}, {**actual, "data is a link": data_path.is_symlink()}


run_in(TaskWorkspace, run_scenario)
