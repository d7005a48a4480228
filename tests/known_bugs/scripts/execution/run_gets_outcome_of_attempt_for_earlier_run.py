"""A run gets the outcome of an attempt that read its input before the run began, and so a stale answer.

A worker is paused while it executes a long task, and the user kills the run, corrects the input file and runs again. The
task starts on a second worker. The first worker resumes, and the second one is lost. The new run then prints the result
for the old content, with exit status 0. With --failure, it gets the exception that the old content caused.

Trigger: a task is leased to a worker that still holds an attempt of it for another call. With --retry, the second worker
stays up: its attempt raises once, and the task has `retries=1`. That shows in about half of the runs.
With --control, the first worker is killed instead of resumed.

Cause (read from the code): `AttemptTable.add_lease` in execution/worker/attempts.py keeps the old attempt for the new
lease. Its outcome is volatile, because the file changed while it ran, so no client checks its inputs. Such an outcome has a
`call_id` only if its attempt took a lock (`AttemptArbiter._settle_attempt`), and `TaskQueue._select_answered` gives one
without a `call_id` to the new call.
"""

# cases: default --failure --retry
# requires: faults

import signal
import sys
import time

import psutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import kill_process_group
from tests.support.scenarios.script import require_within, wait_until
from tests.support.scenarios.workspace import write_notebook

IS_RETRIED = "--retry" in sys.argv
TASK_SOURCE = """
import os, time, recell

@recell.task(retries={retry_count})
def read_threshold():
    with open("threshold.txt") as file:
        text = file.read()
    open(f"{gate}/started-{{text}}-{{os.getpid()}}", "w").close()
    while not os.path.exists(f"{gate}/release"):  # A long computation.
        if os.path.exists(f"{gate}/fail-{{os.getpid()}}"):
            raise RuntimeError("a transient error")
        sum(range(100_000))
        time.sleep(0.01)
    return int(text)
"""


def run_scenario(root, is_control):
    cluster = Cluster(root, store_count=2, worker_count=2).start_cluster()
    gate, input_path = cluster.ignored_directory, root / "threshold.txt"
    sources = [
        TASK_SOURCE.format(gate=gate, retry_count=int(IS_RETRIED)),
        "print(read_threshold.submit().result())",
    ]
    write_notebook(root / "analysis.ipynb", sources)

    def start_run(text):
        """Return the run, and the process id and the worker of its task."""
        input_path.write_text(text)
        run = cluster.start_client("recell", "run", "analysis.ipynb")
        require_within(lambda: list(gate.glob(f"started-{text}-*")), 100)
        process_id = int(next(gate.glob(f"started-{text}-*")).name.split("-")[-1])
        ancestor_ids = {process.pid for process in psutil.Process(process_id).parents()}
        return (
            run,
            process_id,
            next(node for node, process in cluster.processes.items() if process.pid in ancestor_ids),
        )

    first_run, _, first_worker = start_run("typo" if "--failure" in sys.argv else "30")
    cluster.signal_nodes(signal.SIGSTOP, first_worker)
    kill_process_group(first_run)
    time.sleep(2)
    second_run, process_id, second_worker = start_run("35")
    if is_control:
        cluster.kill_nodes(first_worker)
        cluster.start_nodes(first_worker)
    else:
        cluster.signal_nodes(signal.SIGCONT, first_worker)
    time.sleep(6)
    if IS_RETRIED:
        (gate / f"fail-{process_id}").touch()
    else:
        cluster.kill_nodes(second_worker)
    wait_until(lambda: len(list(gate.glob("started-35-*"))) > 1, 6)
    (gate / "release").touch()
    actual = cluster.finish_client(second_run).get_summary()
    return actual == "35", "35", actual


run_with_faults(run_scenario)
