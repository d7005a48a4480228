"""A task's `shutil.move` to a full file system fails, but the user's source file is deleted.

Trigger: a task moves a 4 MiB file to a file system with 1 MiB free.
Cause: tracing/outputs/publisher.py `publish_entries` applies deletions before writes, with no backup for fresh
work. Once there is space, the next run rejects the saved entry, because its input is gone.
Control: the destination has 64 MiB free. Needs `unshare` and the permission to mount in a private namespace.
"""

# requires: mounts

import random

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import shutil
    import recell

    @recell.task
    def archive_file(path):
        shutil.move(path, f"archive/{path}")

    archive_file.submit("measurements.txt").result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    text = random.Random(0).randbytes(2 * 2**20).hex()
    workspace.write_file("measurements.txt", text)
    (workspace.directory / "archive").mkdir()
    workspace.get_output(
        "mount", "-t", "tmpfs", "-o", "size=64m" if IS_CONTROL else "size=1m", "tmpfs", "archive"
    )
    try:
        workspace.get_python_output("program.py", may_fail=True)
        workspace.get_output("mount", "-o", "remount,size=64m", "archive")
        workspace.get_python_output("program.py", may_fail=True)
        copies = [workspace.read_file(name) for name in ("measurements.txt", "archive/measurements.txt")]
    finally:
        workspace.get_output("umount", "--lazy", "archive")
    copies += [path.read_text() for path in workspace.list_backups()]
    return {"the file exists": True}, {"the file exists": text in copies}


enter_mount_namespace()
run_in(TaskWorkspace, run_scenario)
