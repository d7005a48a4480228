"""A task that moves a file into a directory, and then makes that directory read-only again, loses the file.

Trigger: a task makes `archive` writable, renames the user's file into it, and restores the mode 0o555.
Cause: the mode changes are real and the rename is staged. tracing/outputs/publisher.py `publish_entries` deletes
the source first, with no backup, and then gets EACCES for the destination.
Control: the task leaves the directory writable. As root, needs `setpriv` to drop CAP_DAC_OVERRIDE.
"""

import os

from tests.support.scenarios.script import IS_CONTROL, restart_under
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys
    import recell

    @recell.task
    def archive_file(path, final_mode):
        os.chmod("archive", 0o755)
        os.rename(path, f"archive/{path}")
        os.chmod("archive", final_mode)

    archive_file.submit("measurements.txt", int(sys.argv[1])).result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("measurements.txt", "values")
    (workspace.directory / "archive").mkdir(0o555)
    for _ in range(2):
        workspace.get_python_output("program.py", 0o755 if IS_CONTROL else 0o555, may_fail=True)
    (workspace.directory / "archive").chmod(0o755)
    paths = [*workspace.directory.rglob("measurements.txt"), *workspace.list_backups()]
    return {"the file exists": True}, {"the file exists": bool(paths)}


if not os.geteuid():
    restart_under("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override")
run_in(TaskWorkspace, run_scenario)
