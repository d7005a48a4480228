"""A client that is killed while it publishes a task's `os.rename` leaves the user's files at neither path.

Trigger: a task renames a directory of the user's input files. The client gets SIGKILL (or, with
`--sigterm`, SIGTERM) as soon as the source directory has disappeared. A local rename is atomic.
Cause: tracing/outputs/publisher.py `publish_entries` deletes the sources first, with no backup for fresh work,
and then writes the destinations one by one. The saved entry has the deleted files as inputs, so the next run
rejects it, and the task fails with FileNotFoundError. The only copy is an unreferenced one in the store.
Control: the client is not killed.
"""

# cases: default --sigterm

import random
import signal
import sys

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

FILE_COUNT = 2000
PROGRAM = """
    import os
    import recell

    @recell.task
    def archive_measurements():
        os.rename("incoming", "archive")

    archive_measurements.submit().result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    contents = {f"{index}.txt": random.Random(index).randbytes(8192).hex() for index in range(FILE_COUNT)}
    for name, text in contents.items():
        workspace.write_file(f"incoming/{name}", text)
    client = workspace.start_process(sys.executable, "program.py")
    source = workspace.directory / "incoming"
    require_within(lambda: not source.exists(), workspace.timeout, interval=0.001)
    if not IS_CONTROL:
        client.send_signal(signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
    client.communicate(timeout=workspace.timeout)
    workspace.get_python_output("program.py", may_fail=True)
    backups = {path.name: path.read_text() for path in workspace.list_backups()}
    file_count = sum(
        text
        in (
            workspace.read_file(f"incoming/{name}"),
            workspace.read_file(f"archive/{name}"),
            backups.get(name),
        )
        for name, text in contents.items()
    )
    label = "files in incoming, archive or the backups"
    return {label: FILE_COUNT}, {label: file_count}


run_in(TaskWorkspace, run_scenario)
