"""A run that is submitted again right after `scancel` counts as ended while its job is pending or running.

Symptom: `recell cancel` says that the run "has already ended", and leaves its job running. By the code, `attach` then
gives the earlier run's exit status, and a further `--submit` of the name is accepted beside the running one.
Trigger: SLURM shows a job as COMPLETING from `scancel` or its time limit until its processes have exited, which may take
KillWait, 30 s by default. The notebook is submitted again in that time. Here the cell needs 8 s to clean up after SIGTERM.
Cause (read from the code): server/batch/schedulers.py has "CG" among the finished states, so cli/detached_runs.py:
_create_directory replaces the directory of a controller that still runs. That one then writes `status` into the new one.
Control: the second submission waits until the first job has left the queue.
Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# requires: slurm

from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_within, wait_until
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELL = """import pathlib, signal, sys, time
signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(1))
try:
    pathlib.Path("../ignored/started").touch()
    time.sleep(600)
except SystemExit:
    time.sleep(8)
    raise"""
SUBMISSION = ("run", "analysis.ipynb", "--submit", "slurm", "--job-cpus", 2, "--job-memory", "2G")


def cancel_second_run(workspace):
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm("KillWait=30")
    workspace.write_notebook("analysis", [CELL])
    marker = workspace.ignored_directory / "started"
    workspace.require_command(*SUBMISSION)
    require_within(marker.exists, 90)
    marker.unlink()
    workspace.require_process("scancel", 1)
    if IS_CONTROL:
        require_within(lambda: not workspace.list_jobs(), 60, 1)
    # A refusal is right for as long as the first job has processes.
    require_within(lambda: workspace.run_command(*SUBMISSION).returncode == 0, 60, 1)
    require_within(marker.exists, 90)
    message = workspace.require_command("cancel", "analysis").stdout.strip()
    wait_until(lambda: not workspace.list_jobs(), 20, 2)
    return "no job", f"{message} Jobs: {workspace.list_jobs()}" if workspace.list_jobs() else "no job"


enter_network_namespace()
run_in(ServiceWorkspace, cancel_second_run)
