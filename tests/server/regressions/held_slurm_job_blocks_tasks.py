"""After one failed job launch, `recell workers` submits no further job and tasks wait without limit.

Trigger: a node's prolog fails once. SLURM requeues the job in the held state, as slurm.conf(5) documents, with
state PD and reason "launch failed requeued held", and it never starts. The node is then back in service and idle,
and `--max-jobs` is 10.
Cause: server/batch/schedulers.py:Slurm.list_jobs reads only the state code, so the held job is "pending", and
scaling.py:ScalingPolicy.decide_changes counts it as capacity that is about to arrive. Nothing reports it.
Control: the prolog succeeds.
Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# requires: slurm

from tests.support.scenarios.script import IS_CONTROL, SetupError, enter_network_namespace, wait_until
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELLS = [
    "import recell\n@recell.task\ndef square(value):\n    return value**2",
    "print(square.map(range(2)).result())",
]


def run_after_failed_launch(workspace):
    prolog, marker = workspace.root / "prolog.sh", workspace.root / "node-is-unhealthy"
    prolog.write_text(f"#!/bin/sh\nif [ -e {marker} ]; then /bin/rm {marker}; exit 1; fi\n")
    prolog.chmod(0o755)
    if not IS_CONTROL:
        marker.touch()
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm(f"Prolog={prolog}")
    workspace.start_logged_process(
        "workers", "recell", "workers", "slurm", "--slots=2", "--memory=4G", "--interval=2s"
    )
    workspace.write_notebook("analysis", CELLS)
    run = workspace.start_logged_process("run", "recell", "run", "analysis.ipynb")
    if not IS_CONTROL:
        if not wait_until(lambda: "drain" in workspace.require_process("sinfo").stdout, 60):
            raise SetupError("the prolog did not fail")
        workspace.require_process("scontrol", "update", "NodeName=node1", "State=RESUME")
    wait_until(lambda: run.poll() is not None, 180)
    print(
        workspace.read_log("workers"),
        workspace.read_log("run"),
        workspace.require_process("sinfo").stdout,
        sep="",
    )
    expected = "the run finishes"
    return (
        expected,
        expected
        if run.poll() == 0
        else f"exit status {run.poll()} after 180 s; jobs: {workspace.list_jobs()}",
    )


enter_network_namespace()
run_in(ServiceWorkspace, run_after_failed_launch)
