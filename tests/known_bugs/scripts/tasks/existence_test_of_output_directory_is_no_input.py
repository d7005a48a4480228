"""Work that tests whether its output is a directory is reused after that changed, and replaces the user's files.

Trigger: (a) a task writes default settings unless `os.path.exists("settings")`, and the user then edits them;
(b) a task calls `shutil.copy("table.csv", "results")` while `results` is absent, and the user then replaces
that file by a directory.
Cause: (a) tracing/recording/input_set.py `_reduce_input` replaces the probe of an absent directory by a listing
without the work's own names; (b) tracing/hooks/libraries.py `_copy_file` ignores the probe of the destination.
Control: the second run has another task `version`, so the tasks execute.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os, pathlib, shutil, sys
    import recell

    @recell.task(version=sys.argv[1])
    def create_default_settings():
        if not os.path.exists("settings"):
            os.mkdir("settings")
            pathlib.Path("settings/model.txt").write_text("default")

    @recell.task(version=sys.argv[1])
    def copy_table():
        shutil.copy("table.csv", "results")

    create_default_settings.submit().result()
    copy_table.submit().result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("table.csv", "table")
    workspace.run_python("program.py", "1")
    workspace.write_file("settings/model.txt", "edited")
    (workspace.directory / "results").unlink()
    workspace.write_file("results/notes.txt", "notes")
    workspace.run_python("program.py", "2" if IS_CONTROL else "1")
    expected = {"settings/model.txt": "edited", "results/notes.txt": "notes", "results/table.csv": "table"}
    return expected, {name: workspace.read_file(name) for name in expected}


run_case(run_scenario)
