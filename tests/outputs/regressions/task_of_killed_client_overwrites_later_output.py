"""A task of a killed run writes into the output of a later run, after that run has returned.

Trigger: a task appends a line to a log, opens its output, computes and writes. Its client receives SIGTERM during
the computation. The user runs the script with another threshold. The first task resumes once that run has ended
or reports that it waits for the task. No worker is paused.
Cause: the append ends staging, so the output is the real file. The worker confirms that a client waits only at the
open, and `TaskQueue.remove_client` lets the attempt continue. The later run truncates and writes the same inode,
which the first attempt still has open.
Control: the task writes no log.
"""

import sys
import time

from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within, wait_until
from tests.support.scenarios.workspace import TaskWorkspace, run_in

WAIT_NOTICE = "waiting for 1 task(s) of an interrupted run"
SCRIPT = f"""
import pathlib, sys, time, recell
MARKER_DIRECTORY = sys.argv[1]
def compute_result(threshold):
    pathlib.Path(MARKER_DIRECTORY, "started").touch()
    while threshold == "30" and not pathlib.Path(MARKER_DIRECTORY, "released").exists():
        time.sleep(0.05)
    return "threshold " + threshold
@recell.task
def analyze_data(threshold):
    if not {IS_CONTROL}:
        with open("progress.log", "a") as file:
            file.write("started\\n")
    with open("result.txt", "w") as file:
        file.write(compute_result(threshold))
analyze_data.submit(sys.argv[2]).result()
"""


def check_output(workspace):
    directory = workspace.ignored_directory
    workspace.write_file("main.py", SCRIPT)
    client = workspace.start_process(sys.executable, "main.py", directory, 30)
    require_within((directory / "started").exists, workspace.timeout)
    client.terminate()
    client.wait()
    time.sleep(8)
    second_run = workspace.start_logged_process("second_run", sys.executable, "main.py", directory, 35)
    require_within(
        lambda: second_run.poll() is not None or WAIT_NOTICE in workspace.read_log("second_run"),
        workspace.timeout,
    )
    # A run that prints the notice without waiting must have time to write its output first.
    wait_until(lambda: second_run.poll() is not None, 3)
    (directory / "released").touch()
    require_equal(workspace.wait_for_process(second_run).returncode, 0, "exit status of the second run")
    output_at_exit = workspace.read_file("result.txt")
    time.sleep(3)
    return ["threshold 35"] * 2, [output_at_exit, workspace.read_file("result.txt")]


run_in(TaskWorkspace, check_output)
