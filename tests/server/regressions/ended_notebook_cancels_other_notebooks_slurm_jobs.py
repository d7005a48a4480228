"""Ending one notebook cancels the pending SLURM jobs of another, which then never gets a worker.

Trigger: one user runs two notebooks that each have a `SLURMCluster`, while jobs wait in SLURM's queue. The user
terminates the second notebook. When SLURM can start jobs again, the first notebook has none, submits none, and waits
without limit after the false notice "6 jobs ended without connecting to the cluster; see their logs".
Cause: server/batch/worker_jobs.py:compute_job_name gives both scalers one job name, and
`JobScaler.run_until_end_of_input` cancels every pending job of that name. `ScalingPolicy.decide_changes` in the other
scaler counts each cancelled job as a failed one, and `_scale_jobs` exits at MAX_FAILED_JOBS.
client/batch_workers.py does not start it again.
Control: the second notebook is not terminated.
Extra packages: dask-jobqueue. Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# requires: slurm

import time

from tests.support.scenarios.script import IS_CONTROL, SetupError, enter_network_namespace, wait_until
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELLS = [
    "from dask.distributed import Client\nfrom dask_jobqueue import SLURMCluster\n"
    "cluster = SLURMCluster(cores=1, memory='2GB', walltime='01:00:00')\n"
    "cluster.scale(jobs=6)\nclient = Client(cluster)",
    "def add_offset(value):\n    return value + OFFSET\n"
    "print('total', sum(client.gather(client.map(add_offset, range(20)))))",
]


def start_notebook(workspace, name, offset):
    workspace.write_notebook(name, [source.replace("OFFSET", str(offset)) for source in CELLS])
    return workspace.start_logged_process(name, "recell", "run", f"{name}.ipynb")


def terminate_second_notebook(workspace):
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm()
    blocker_id = workspace.require_process(
        "sbatch", "--parsable", "--exclusive", "--wrap=sleep 280"
    ).stdout.strip()
    first = start_notebook(workspace, "first", 1)
    if not wait_until(lambda: len(workspace.list_jobs()) == 7, 60):
        raise SetupError(f"expected 7 jobs: {workspace.list_jobs()} {workspace.read_log('first')}")
    second = start_notebook(workspace, "second", 2)
    time.sleep(20)
    if not IS_CONTROL:
        second.terminate()
        second.wait(60)
    time.sleep(15)
    workspace.require_process("scancel", blocker_id)
    wait_until(lambda: first.poll() is not None, 90)
    print(workspace.read_log("first"))
    expected = "the first notebook finishes"
    return (
        expected,
        expected
        if first.poll() == 0
        else f"exit status {first.poll()} after 90 s; jobs: {workspace.list_jobs()}",
    )


enter_network_namespace()
run_in(ServiceWorkspace, terminate_second_notebook)
