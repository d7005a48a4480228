"""In a task, a path that leaves a new directory through `..` does not exist.

Promise: a task sees its staged files at their ordinary paths, and gives the result of a local call.
Trigger: the task creates `out`, and tests for the existing file `out/../settings.txt`. Opening it fails too.
Cause: tracing/seccomp/handler.py finds that the normalized path is not staged, and lets the kernel resolve the
original one, whose directory exists only in the staging area.
Control: `out` exists before the run.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os
    import recell

    @recell.task
    def has_settings(output_directory):
        os.makedirs(output_directory, exist_ok=True)
        return os.path.exists(os.path.join(output_directory, "..", "settings.txt"))

    print(has_settings.submit("out").result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("settings.txt", "1")
    if IS_CONTROL:
        (workspace.directory / "out").mkdir()
    return "True", workspace.run_python("program.py")


run_case(run_scenario)
