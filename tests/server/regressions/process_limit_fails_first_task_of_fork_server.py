"""A task that needs a new fork server fails for good if its worker can start exactly one more process.

Promise: a task whose process cannot start for lack of processes waits for up to 20 s.

Trigger: an unrelated program takes all but one of the processes of `ulimit -u`, until the worker has tried to start a
fork server for a task with `cpus=2`. The control has no unrelated program.

Cause (verified): the fork server took the last process, so the thread that sends its requests could not start. The
RuntimeError failed the lease's tasks without a retry.
"""
# requires: accounts

import os
import sys
import time

from tests.support.scenarios.script import IS_CONTROL, require_within, wait_until
from tests.support.scenarios.workspace import TaskWorkspace, run_in

# RLIMIT_NPROC applies neither to real user 0 nor with these capabilities. Files are still accessed as root.
LIMITED_PREFIX = [
    *("prlimit", "--nproc=150", "setpriv", f"--ruid={100_000 + os.getpid()}"),
    "--bounding-set=-sys_resource,-sys_admin",
]
PROGRAM = """
import sys
import recell

@recell.task(cpus=int(sys.argv[1]))
def get_cpu_count(cpu_count):
    return cpu_count

print(get_cpu_count.submit(int(sys.argv[1])).result())
"""
UNRELATED_PROGRAM = """
import contextlib, pathlib, threading, time
first_event, end_time = threading.Event(), time.monotonic() + 1
threading.Thread(target=first_event.wait).start()
while time.monotonic() < end_time:
    with contextlib.suppress(RuntimeError):
        while True:
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    time.sleep(0.01)
first_event.set()
pathlib.Path("limit_reached").touch()
time.sleep(600)
"""
# The seconds for which the limit lasts after the worker has claimed the task.
LIMIT_DURATION = 2


def run_scenario(workspace):
    workspace.start_cluster(3, 0)
    workspace.write_file("program.py", PROGRAM)
    workspace.start_logged_process("worker", *LIMITED_PREFIX, "recell", "node", "--slots", 2)
    workspace.get_python_output("program.py", 1)
    if not IS_CONTROL:
        unrelated = workspace.start_process(*LIMITED_PREFIX, sys.executable, "-c", UNRELATED_PROGRAM)
        require_within((workspace.working_directory / "limit_reached").exists, 60)
    run = workspace.start_process(sys.executable, "program.py", 2)
    if not IS_CONTROL:
        wait_until(lambda: run.poll() is not None or workspace.read_json("status")["task_groups"], 60)
        time.sleep(LIMIT_DURATION)
        unrelated.kill()
    result = workspace.wait_for_process(run)
    return (0, "2\n"), (result.returncode, result.stdout)


run_in(TaskWorkspace, run_scenario)
