"""In a task, `cp` and `mv` do not recognize a directory that the task has created.

Promise: a task and its subprocesses see staged files at their ordinary paths (docs/outputs.md).
Trigger: `mkdir -p out`, then `cp a b out` or `mv directory out/`, with GNU coreutils 9. The first fails with EBADF,
so a following `rm` deletes the only copies. The second exits with 0 and renames the directory to `out`.
Cause: these programs open their target with O_PATH. tracing/seccomp/handler.py `_open_staged` transfers such a
descriptor, which SECCOMP_IOCTL_NOTIF_ADDFD refuses.
Control: the destination directories exist before the run.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os
    import recell

    @recell.task
    def archive_files():
        os.system("mkdir -p archive; cp a.csv b.csv archive; rm a.csv b.csv")
        os.system("mkdir -p runs && mv run1 runs/")

    archive_files.submit().result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    for name in ("a.csv", "b.csv", "run1/c.csv"):
        workspace.write_file(name, name)
    for name in ("archive", "runs") if IS_CONTROL else ():
        (workspace.directory / name).mkdir()
    workspace.get_python_output("program.py")
    paths = sorted(str(path.relative_to(workspace.directory)) for path in workspace.directory.rglob("*.csv"))
    return ["archive/a.csv", "archive/b.csv", "runs/run1/c.csv"], paths


run_in(TaskWorkspace, run_scenario)
