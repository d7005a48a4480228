"""`recell workers` exits when one `squeue` fails before it has submitted a job, and later tasks get no workers.

Trigger: the command has polled SLURM successfully with no task queued. slurmctld is then down for 25 s.
Cause: server/batch/worker_jobs.py:JobScaler.run raises every SchedulerError while `_has_submitted` is false,
including those of `list_jobs`, although only a rejected first submission is meant to be fatal.
Control: slurmctld stays up.
Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# requires: slurm

import time

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, SetupError, enter_network_namespace
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in


def restart_controller(workspace):
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm()
    scaler = workspace.start_logged_process(
        "workers", "recell", "workers", "slurm", "--slots=2", "--memory=4G", "--interval=2s"
    )
    time.sleep(8)
    if scaler.poll() is not None:
        raise SetupError(workspace.read_log("workers"))
    if not IS_CONTROL:
        workspace.slurm_controller.terminate()
        workspace.slurm_controller.wait(30)
        time.sleep(25)
        workspace.start_logged_process("slurmctld", "slurmctld", "-D")
    time.sleep(8)
    expected = "recell workers is running"
    return (
        expected,
        expected if scaler.poll() is None else f"it exited: {get_last_line(workspace.read_log('workers'))}",
    )


enter_network_namespace()
run_in(ServiceWorkspace, restart_controller)
