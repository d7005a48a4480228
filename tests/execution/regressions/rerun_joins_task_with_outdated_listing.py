"""A run that begins after a file was added gets the result of a running task that listed the directory before.

Trigger: a task sums `*.csv` and writes `total.txt` in the same directory. Its client is killed, so the task
keeps running. The user adds a file and runs the script again, whose call merges with that task.
Cause: the queue reports the result as executed for the second client too, because the group is equal.
client/matching.py `_select_entries` sees that the listing differs, but `_lists_own_output_directory` accepts
any executed result whose changed listings are of directories that it wrote into.
Control: the task writes no file.
"""

import sys
import time

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import glob, os, pathlib, sys, time
    import recell

    @recell.task
    def sum_values(signal_directory, output_path):
        total = sum(int(pathlib.Path(path).read_text()) for path in glob.glob("data/*.csv"))
        pathlib.Path(signal_directory, "started").touch()
        for _ in range(1200):
            if not os.path.exists(f"{signal_directory}/finish"):
                time.sleep(0.05)
        if output_path:
            pathlib.Path(output_path).write_text(str(total))
        return total

    ref = sum_values.submit(*sys.argv[1:])
    pathlib.Path(sys.argv[1], f"submitted-{os.getpid()}").touch()
    print(ref.result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("data/a.csv", "1")
    signals = workspace.ignored_directory
    arguments = (sys.executable, "program.py", signals, "" if IS_CONTROL else "data/total.txt")
    client = workspace.start_process(*arguments)
    require_within((signals / "started").exists, workspace.timeout)
    client.terminate()
    client.wait()
    workspace.write_file("data/b.csv", "10")
    client = workspace.start_process(*arguments)
    require_within((signals / f"submitted-{client.pid}").exists, workspace.timeout)
    time.sleep(3)
    (signals / "finish").touch()
    return "11", client.communicate(timeout=workspace.timeout)[0].strip()


run_in(TaskWorkspace, run_scenario)
