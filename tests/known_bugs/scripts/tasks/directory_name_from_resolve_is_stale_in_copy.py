"""A task that takes the project directory's name from `Path.resolve` or `pwd` is reused in another directory.

Trigger: tasks label their result with `Path("data.txt").resolve().parent.name`, or with the output of `pwd`.
The user copies the directory to `experiment` and runs the script there.
Cause: tracing/observations/resolution.py `_depends_on_location` searches the result for the directory's whole
name, which a part of it or another case does not match, and ignores `pwd` unless the task used an absolute path.
Control: both tasks use `Path.cwd()`.
"""

import shutil

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import subprocess, sys
    from pathlib import Path
    import recell

    @recell.task
    def get_title(method):
        if method == "pwd":
            return Path(subprocess.check_output(["pwd"], text=True).strip()).name.title()
        return (Path("data.txt").resolve().parent if method == "resolve" else Path.cwd()).name.title()

    print(*get_title.map(sys.argv[1:]).result())
"""


def run_scenario(workspace):
    methods = ["cwd", "cwd"] if IS_CONTROL else ["resolve", "pwd"]
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("data.txt", "values")
    require_equal(workspace.run_python("program.py", *methods), "Project Project", "The first answer")
    workspace.directory = shutil.copytree(workspace.directory, workspace.root / "experiment")
    return "Experiment Experiment", workspace.run_python("program.py", *methods)


run_case(run_scenario)
