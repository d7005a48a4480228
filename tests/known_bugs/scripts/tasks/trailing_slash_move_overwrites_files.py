"""A task that moves files to the absent directory `archive/` destroys all but the last of them.

Promise: a task gives the result of a local call, which raises FileNotFoundError and leaves every file.
Trigger: `shutil.move(path, "archive/")` or `mv path archive/` for several files, with no such directory.
Cause: tracing/seccomp/handler.py normalizes the trailing slash away before it stages a rename or an open, so each
file is renamed to the regular file `archive`.
Control: the directory exists.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import glob, shutil
    import recell

    @recell.task
    def archive_files():
        for path in sorted(glob.glob("*.csv")):
            shutil.move(path, "archive/")

    archive_files.submit().result()
"""
NAMES = ["2001.csv", "2002.csv", "2003.csv"]


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    for name in NAMES:
        workspace.write_file(name, name)
    if IS_CONTROL:
        (workspace.directory / "archive").mkdir()
    workspace.run_python("program.py", may_fail=True)
    paths = [path for path in workspace.directory.rglob("*") if path.is_file()]
    paths += workspace.list_backups()
    return NAMES, sorted({path.read_text() for path in paths}.intersection(NAMES))


run_case(run_scenario)
