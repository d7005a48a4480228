"""When SLURM ends a worker's job, a program that stops early on SIGTERM gives a truncated result that is saved for good.

Symptom: the run exits with 0 and prints the sum of a part of the model's steps. Every later run, a colleague's too,
reuses that value. Nothing is reported, and the task is not volatile.
Trigger: SLURM sends SIGTERM to every process of a job at a preemption, at `scancel`, at `recell workers --cancel` and at
the time limit, and SIGKILL after KillWait. Here a job of a higher partition preempts it, or with --cancel that command
ends it. The task's program handles SIGTERM as many models and solvers do: it stops after the present step, writes its
output and exits with 0. With --exit-status, it exits with 1, and the task does not check that.
Former cause: execution/child/termination.py keeps the task process alive, and
`TerminationCheck.exit_if_affected` discards the attempt only if it failed or a program was killed by a signal.
Control: the same preemption, with a program that has no handler.
Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# cases: default --cancel --exit-status
# requires: slurm

import sys

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_within
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

STEP_COUNT = 150
EXIT_STATUS = int("--exit-status" in sys.argv)
MODEL = f"""
import pathlib, signal, sys, time
signals = []
if {not IS_CONTROL}:
    signal.signal(signal.SIGTERM, lambda number, frame: signals.append(number))
pathlib.Path("../ignored/started").touch()
for step in range({STEP_COUNT}):
    if signals:
        sys.exit({EXIT_STATUS})
    time.sleep(0.1)
    print(1)
"""
CELLS = [
    f"""import subprocess, sys, recell
@recell.task
def run_model():
    process = subprocess.run([sys.executable, "model.py"], capture_output=True, check={not EXIT_STATUS})
    return sum(map(int, process.stdout.split()))""",
    "print(run_model.submit().result())",
]


def run_with_preemption(workspace):
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm(
        "ProctrackType=proctrack/linuxproc",  # As with control groups, a signal reaches all of a job's processes.
        "KillWait=30",  # The default.
        "PreemptType=preempt/partition_prio",
        "PreemptMode=CANCEL",
        "PartitionName=urgent Nodes=node1 PriorityTier=2",
    )
    workspace.start_logged_process(
        "workers", "recell", "workers", "slurm", "--slots=2", "--memory=4G", "--interval=2s"
    )
    workspace.write_file("model.py", MODEL)
    workspace.write_notebook("analysis", CELLS)
    run = workspace.start_process("recell", "run", "analysis.ipynb")
    require_within((workspace.ignored_directory / "started").exists, 100)
    if "--cancel" in sys.argv:
        workspace.require_command("workers", "slurm", "--cancel")
    else:
        workspace.require_process("sbatch", "-p", "urgent", "-c", 2, "-o", "/dev/null", "--wrap", "true")
    results = [workspace.wait_for_process(run), workspace.run_command("run", "analysis.ipynb")]
    print(workspace.read_log("workers"))
    # An error is no wrong answer.
    values = [get_last_line(result) for result in results if result.returncode == 0]
    return [str(STEP_COUNT)] * len(values), values


enter_network_namespace()
run_in(ServiceWorkspace, run_with_preemption)
