"""A task's `shutil.move` to a full file system fails, but the user's source file is deleted.

Trigger: a task moves a 4 MiB file to a file system with 1 MiB free.
Cause: tracing/outputs/publisher.py `publish_entries` applies deletions before writes, with no backup for fresh
work. Once there is space, the next run rejects the saved entry, because its input is gone.
Control: the destination has 64 MiB free. Needs `unshare` and the permission to mount in a private namespace.
"""

import os
import random
import subprocess
import sys

from harness import IS_CONTROL, run_case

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
    workspace.run_process("mount", "-t", "tmpfs", "-o", "size=64m" if IS_CONTROL else "size=1m", "tmpfs", "archive")
    try:
        workspace.run_python("program.py", may_fail=True)
        workspace.run_process("mount", "-o", "remount,size=64m", "archive")
        workspace.run_python("program.py", may_fail=True)
        copies = [workspace.read_file(name) for name in ("measurements.txt", "archive/measurements.txt")]
    finally:
        workspace.run_process("umount", "--lazy", "archive")
    copies += [path.read_text() for path in workspace.list_backups()]
    return {"the file exists": True}, {"the file exists": text in copies}


if "--in-namespace" in sys.argv:
    run_case(run_scenario)
if subprocess.run(["unshare", "--mount", "true"]).returncode:
    sys.exit(2)
os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
