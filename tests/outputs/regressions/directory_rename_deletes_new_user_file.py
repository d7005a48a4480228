"""A file that arrives in a directory while a task that renamed the directory runs is deleted, with no backup.

Trigger: a task calls `os.rename("incoming", "batch")` and computes. Another program then adds
`incoming/new.csv`. With a local call, the file ends in `incoming` or in `batch`, whatever the timing.
Cause: the rename is saved as a recursive DELETE of the source, guarded by its listing. The client sees that
the listing changed, but client/matching.py `_lists_own_output_directory` accepts the result, because the
deletions count as writes into that directory. The publication is `is_fresh`, so it keeps no backup.
Control: the file arrives after the task's result was returned.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys, time
    import recell

    @recell.task
    def process_batch(signal_directory):
        os.rename("incoming", "batch")
        open(f"{signal_directory}/started", "w").close()
        for _ in range(1200):
            if os.path.exists(f"{signal_directory}/finish"):
                break
            time.sleep(0.05)
        return sorted(os.listdir("batch"))

    print(process_batch.submit(sys.argv[1]).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("incoming/old.csv", "old measurements")
    client = workspace.start_process(sys.executable, "program.py", workspace.ignored_directory)
    require_within((workspace.ignored_directory / "started").exists, workspace.timeout)
    if not IS_CONTROL:
        workspace.write_file("incoming/new.csv", "new measurements")
    (workspace.ignored_directory / "finish").touch()
    print("client:", *client.communicate(timeout=workspace.timeout), "status", client.returncode)
    if IS_CONTROL:
        workspace.write_file("incoming/new.csv", "new measurements")
    paths = [*workspace.directory.rglob("new.csv"), *workspace.list_backups()]
    return {"new.csv exists": True}, {"new.csv exists": any(path.name == "new.csv" for path in paths)}


run_in(TaskWorkspace, run_scenario)
