"""Logging out during `nohup recell run` discards the result of the running cell, although its program finished.

Symptom: the run succeeds, but the cell "runs every time: ran a program that was killed by SIGHUP", and the next run
executes it again. An unchanged notebook must execute nothing, and this program neither died nor handled a signal.

Trigger: the login shell sends SIGHUP to the job's process group. `nohup` made all its processes ignore that signal.
The control sends none.

Former cause: under ptrace, `record_status` in `SyscallHandler._watch_program` counts each delivery stop of a
terminating signal. A tracer also gets those of ignored signals (`SigIgn` in /proc/ID/status).
"""

import os
import signal

from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

MODEL = """
import os, pathlib, time
pathlib.Path("../ignored/started").touch()
while not os.path.exists("../ignored/continue"):
    time.sleep(0.05)
print(42)
"""
CELL = 'import subprocess\nprint(subprocess.check_output(["python", "model.py"], text=True))'


def run_scenario(workspace):
    workspace.environment["RECELL_TRACER"] = "ptrace"
    workspace.write_file("model.py", MODEL)
    workspace.write_notebook("analysis.ipynb", [CELL])
    process = workspace.start_process("nohup", "recell", "run", "analysis.ipynb")
    require_within((workspace.ignored_directory / "started").exists, 100)
    if not IS_CONTROL:
        os.killpg(process.pid, signal.SIGHUP)
    (workspace.ignored_directory / "continue").touch()
    result = workspace.wait_for_process(process)
    require_equal((result.returncode, result.stdout.strip()), (0, "42"), "the first run's status and output")
    return ["restored"], [cell["status"] for cell in workspace.run_with_report("analysis.ipynb").cells]


run_in(TaskWorkspace, run_scenario)
