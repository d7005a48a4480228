"""One task for a job shape that SLURM rejects ends `recell workers` for all shapes, and every later task waits.

Symptom: `recell workers slurm --shape memory=100G` has been serving ordinary tasks. The first task that needs the large
  shape makes `sbatch` fail, and the command exits with 1. That task does not get the scheduler's message. From then on
  nobody submits jobs, so ordinary tasks wait too.
Trigger: any failure of `sbatch` for the first job of any shape, which may come days after the start. Here the shape exceeds
  the node. By the code, a closed partition or a submission limit does the same.
Cause (the exit is in the command's log; the rest is read from the code): server/batch/worker_jobs.py, `_JobPool._submit_job`,
  turns the first SchedulerError of each pool into a RecellError, which ends `JobScaler.run`.
--control submits no large task.
"""

# requires: slurm

import sys

from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_equal, wait_until
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

SUBMIT_TASK = """
import sys, recell
print(recell.task(lambda value: 2 * value, memory=sys.argv[1]).submit(int(sys.argv[2])).result())
"""


def check_ordinary_task(workspace):
    workspace.start_slurm()
    workspace.start_cluster(2, 0)
    options = ["--slots", 1, "--memory", "1G", "--time", "30m", "--idle-timeout", "3s", "--interval", "1s"]
    scaler = workspace.start_logged_process(
        "scaler", "recell", "workers", "slurm", *options, "--shape", "memory=100G"
    )
    if wait_until(lambda: scaler.poll() is not None, 5):
        return (
            "a refusal at the start",
            workspace.read_log("scaler"),
            "sbatch" in workspace.read_log("scaler"),
        )
    require_equal(
        workspace.run_python("-c", SUBMIT_TASK, "200M", 1, timeout=60).get_summary(), "2", "the first result"
    )
    if not IS_CONTROL:
        workspace.start_process(sys.executable, "-c", SUBMIT_TASK, "50G", 2)
        wait_until(lambda: scaler.poll() is not None, 10)
    wait_until(lambda: not workspace.list_jobs(), 30, 0.5)
    result = workspace.run_python("-c", SUBMIT_TASK, "200M", 3, timeout=30)
    print(workspace.read_log("scaler"))
    return (None, "6"), (scaler.poll(), result.get_summary())


enter_network_namespace()
run_in(ServiceWorkspace, check_ordinary_task)
