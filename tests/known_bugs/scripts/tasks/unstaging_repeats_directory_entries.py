"""A task that appends to a file while it iterates over a directory gets each entry twice.

Promise: a task gives the result of a local call. Release 0.2.0 does.
Trigger: the task writes a file into an existing directory, and appends a row for each entry of `os.scandir`.
Cause: the first append ends staging. tracing/seccomp/handler.py `_list_staged` then leaves the open stream to the
kernel, whose position the emulated reads did not advance.
Control: the task completes the listing before it appends.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os, sys
    from pathlib import Path
    import recell

    @recell.task
    def index_files(is_eager):
        Path("tables/2002.csv").write_text("rows")
        entries = os.scandir("tables")
        for entry in list(entries) if is_eager else entries:
            with open("index.txt", "a") as file:
                file.write(entry.name + " ")

    index_files.submit(sys.argv[1] == "eager").result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("tables/2001.csv", "rows")
    workspace.run_python("program.py", "eager" if IS_CONTROL else "lazy")
    return ["2001.csv", "2002.csv"], sorted(workspace.read_file("index.txt").split())


run_case(run_scenario)
