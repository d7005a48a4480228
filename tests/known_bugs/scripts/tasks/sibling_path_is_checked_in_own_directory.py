"""In a copy of a project, `../project/data.txt` is checked as the copy's own `data.txt`.

Trigger: a task in the directory `project` reads its baseline from `../project/data.txt`. The user copies the
directory to `experiment`, updates the baseline, and runs the script in the copy.
Cause: tracing/recording/path_normalizer.py `_normalize_path` collapses "..", so the input is saved as
`./data.txt`, with no dependency on the directory's name.
Control: the baseline is in a third directory.
"""

import shutil

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import pathlib, sys
    import recell

    @recell.task
    def read_baseline(path):
        return pathlib.Path(path).read_text()

    print(read_baseline.submit(sys.argv[1]).result())
"""


def run_scenario(workspace):
    path = "../baseline/data.txt" if IS_CONTROL else "../project/data.txt"
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file(path, "old")
    require_equal(workspace.run_python("program.py", path), "old", "The first answer")
    workspace.directory = shutil.copytree(workspace.directory, workspace.root / "experiment")
    workspace.write_file(path, "new")
    return "new", workspace.run_python("program.py", path)


run_case(run_scenario)
