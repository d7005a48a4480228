"""One failed `fork` kills every running task of a worker, and disables its preloading until it is restarted.

The worker's account reaches `ulimit -u` for 4 s, because of an unrelated program. A long task is running, and a map of
short ones needs new task processes.

Symptom: the long task, which needs no new process or thread, is killed. Its call then fails with "BlockingIOError on
the worker" or, after three attempts, "killed by signal 9 (Killed), probably for lack of memory".
With --second-worker: the limited worker also fails the queued short tasks at once and for good, although an idle,
healthy worker is connected. With --preloading: long after the limit was reached, each new task process still
imports xarray itself, which costs 20 times the CPU time.

Trigger: a process limit, as on login nodes or with a cgroup's `pids.max`, that is reached briefly. The control has
no unrelated program.

Cause: `os.fork` raised BlockingIOError, which ended the fork server and all its task processes. The worker took
that for a crashed import, and failed its leases if it could not start a new server.
"""
# cases: default --second-worker --preloading
# requires: accounts

import os
import sys

from tests.support.scenarios.resource_limits import sum_metrics
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

MAX_COST_RATIO = 5
# RLIMIT_NPROC applies neither to real user 0 nor with these capabilities. Files are still accessed as root.
LIMITED_PREFIX = [
    *("prlimit", "--nproc=150", "setpriv", f"--ruid={100_000 + os.getpid()}"),
    "--bounding-set=-sys_resource,-sys_admin",
]
LONG_TASK = """
import os, time
import recell

@recell.task
def run_model(directory):
    with open(f"{directory}/starts", "a") as file:
        file.write("start\\n")
    while not os.path.exists(f"{directory}/finish"):
        time.sleep(0.2)

run_model.submit(os.environ["RECELL_IGNORE_PATHS"]).result()
"""
SHORT_TASKS = """
import os, statistics, sys, time
import recell
import xarray as xr

@recell.task
def measure_start(index, tag):
    os.environ["MEMBER"] = str(index)  # The process is replaced after this task.
    return float(xr.DataArray(time.process_time()))

failure_count = 0
for tag in sys.argv[1:]:
    costs = measure_start.map(range(12), tag=tag).result(errors="return")
    failure_count += sum(isinstance(cost, Exception) for cost in costs)
print(failure_count, statistics.median([cost for cost in costs if isinstance(cost, float)] or [0]))
"""
# It takes every free thread of the account for 4 s.
UNRELATED_PROGRAM = """
import contextlib, threading, time
end_time = time.monotonic() + 4
while time.monotonic() < end_time:
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=time.sleep, args=[5], daemon=True).start()
    time.sleep(0.0005)
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 0)
    workspace.write_file("long.py", LONG_TASK)
    workspace.write_file("short.py", SHORT_TASKS)
    workspace.start_logged_process("worker", *LIMITED_PREFIX, "recell", "node", "--slots", 3)
    first_cost = float(workspace.get_python_output("short.py", "warm-up", "before").split()[1])
    long_run = workspace.start_process(sys.executable, "long.py")
    require_within((workspace.ignored_directory / "starts").exists, 60)
    if "--second-worker" in sys.argv:
        workspace.start_logged_process("healthy", "recell", "node", "--slots", 1, "--name", "healthy")
        require_within(lambda: sum_metrics(workspace)["queue_worker_slots"] == 3 * 4, 60)
    short_run = workspace.start_process(sys.executable, "short.py", *range(12))
    require_within(lambda: workspace.read_json("status")["task_groups"][1:], 60)
    if not IS_CONTROL:
        workspace.run_process(*LIMITED_PREFIX, sys.executable, "-c", UNRELATED_PROGRAM)
    failure_count = int(workspace.wait_for_process(short_run).stdout.split()[0])
    (workspace.ignored_directory / "finish").touch()
    exit_status = workspace.wait_for_process(long_run).returncode
    if "--second-worker" in sys.argv:
        return "0 of 144 short tasks failed", f"{failure_count} of 144 short tasks failed"
    if "--preloading" in sys.argv:
        last_cost = float(workspace.get_python_output("short.py", "after").split()[1])
        expected = f"at most {MAX_COST_RATIO} x {first_cost:.3f} s of CPU time before a task"
        return expected, f"{last_cost:.3f} s", last_cost <= MAX_COST_RATIO * first_cost
    start_count = len((workspace.ignored_directory / "starts").read_text().split())
    return {"exit_status": 0, "start_count": 1}, {"exit_status": exit_status, "start_count": start_count}


run_in(TaskWorkspace, run_scenario)
