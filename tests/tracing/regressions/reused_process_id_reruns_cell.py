"""A cell that ran programs is never reused if an unrelated process has since got the id of one of them.

Symptom: the cell is reported as "runs every time: left the program 'true' running", although it waited for every
program, and the next run executes it again. Without any set-up, a cell of 1,500 `subprocess.run` calls that took
30 s did so in two of three runs on a busy machine with a `pid_max` of 32,768. The longer the cell, the likelier.

Trigger: process ids wrap around during the cell, and another user's process or thread is alive at its end with
such an id. Here `ns_last_pid` of a private PID namespace stands for that. The control does not wrap around.

Former cause: `SyscallHandler._programs` (tracing/seccomp/handler.py) keeps the id of every program
that the work started, and `list_running_programs` tests only whether /proc/ID/exe exists.
"""
# requires: mounts

from tests.support.scenarios.resource_limits import enter_pid_namespace, set_last_pid
from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

FIRST_PID, PROGRAM_COUNT = 5000, 100
CELL = f"""
import os, subprocess, time
statuses = [subprocess.run(["true"]).returncode for _ in range({PROGRAM_COUNT})]
open("IGNORED/waiting", "w").close()
while not os.path.exists("IGNORED/continue"):
    time.sleep(0.1)
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 1)
    workspace.write_notebook("analysis.ipynb", [CELL.replace("IGNORED", str(workspace.ignored_directory))])
    set_last_pid(FIRST_PID)
    run = workspace.start_process("recell", "run", "analysis.ipynb")
    require_within((workspace.ignored_directory / "waiting").exists, 100)
    if not IS_CONTROL:
        set_last_pid(FIRST_PID + PROGRAM_COUNT // 2)
    for _ in range(20):
        workspace.start_process("sleep", "600")
    (workspace.ignored_directory / "continue").touch()
    require_equal(workspace.wait_for_process(run).returncode, 0, "the first exit status")
    return ["restored"], [cell["status"] for cell in workspace.run_with_report("analysis.ipynb").cells]


enter_pid_namespace()
run_in(TaskWorkspace, run_scenario)
