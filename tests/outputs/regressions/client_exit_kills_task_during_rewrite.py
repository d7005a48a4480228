"""When its client dies, a task that is rewriting a file is killed, and the user's only copy stays empty.

Trigger: a task appends a line to a log, reads a file, opens it with "w", computes for 9 s and writes. Its client
receives SIGTERM meanwhile, and no other run starts. With `--lock`, the task holds a lock directory instead, which
its `finally` block never removes.
Cause: `Claims._revoke_when_unawaited` (execution/worker/claims.py) kills an unstaged attempt after 5 s without a
client. Nothing restores or backs up the input that it has truncated.
Control: the client stays alive.
"""

# cases: default --lock

import sys
import time

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SCRIPT = """
import os, pathlib, sys, time, recell
MARKER = sys.argv[1]
def convert_value(text):
    pathlib.Path(MARKER).touch()
    time.sleep(9)
    return str(int(text) - 273)
def append_log_line():
    with open("progress.log", "a") as file:
        file.write("started\\n")
@recell.task
def rewrite_file():
    append_log_line()
    text = pathlib.Path("station.txt").read_text()
    with open("station.txt", "w") as file:
        file.write(convert_value(text))
@recell.task
def hold_lock():
    os.mkdir("lock")
    try:
        append_log_line()
        convert_value("300")
    finally:
        os.rmdir("lock")
(hold_lock if "--lock" in sys.argv else rewrite_file).submit().result()
"""


def check_files(workspace):
    marker = workspace.ignored_directory / "started"
    workspace.write_file("main.py", SCRIPT)
    workspace.write_file("station.txt", "300")
    client = workspace.start_process(sys.executable, "main.py", marker, *sys.argv[1:])
    require_within(marker.exists, workspace.timeout)
    if not IS_CONTROL:
        client.terminate()
    time.sleep(12)
    if "--lock" in sys.argv:
        return False, (workspace.directory / "lock").exists()
    texts = [workspace.read_file("station.txt"), *(path.read_text() for path in workspace.list_backups())]
    print("station.txt and its backups:", texts)
    return True, "300" in texts or "27" in texts


run_in(TaskWorkspace, check_files)
