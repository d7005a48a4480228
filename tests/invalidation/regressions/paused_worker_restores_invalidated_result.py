"""A worker that resumes after `invalidate` publishes its outdated result, and the next run reuses it.

Trigger: a worker pauses during a task, and the run finishes on another
worker. The user corrects an unobserved input and runs `recell invalidate`. The worker returns before the next run.
Cause: `discard_tasks` only removes the entries. The lease that was reassigned is not fenced, so its worker's
publish finds an empty key and becomes the saved result (execution/worker/results.py, `EntryLists.add_entry`).
Control: the worker returns before `invalidate`.
"""

# requires: faults

import signal
import time

import psutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import os, time, recell
@recell.task
def query_database():
    value = open({directory!r} + '/database').read()
    with open({directory!r} + '/executions', 'a') as file:
        print(os.getpid(), file=file)
    time.sleep(1)
    return value"""


def check_invalidation(root, is_control):
    cluster = Cluster(root, worker_count=2).start_cluster()
    database, executions = cluster.ignored_directory / "database", cluster.ignored_directory / "executions"
    database.write_text("old")
    executions.touch()
    sources = [
        DEFINITION.format(directory=str(cluster.ignored_directory)),
        "print(query_database.submit().result())",
    ]
    path = write_notebook(root / "project" / "analysis.ipynb", sources)
    client = cluster.start_client("recell", "run", path, "--name", "analysis")
    process_id = int(require_condition(wait_until(executions.read_text, 60, 0.01), "the task did not start"))
    ancestor_ids = {process.pid for process in psutil.Process(process_id).parents()}
    (worker,) = [node for node in cluster.list_nodes("worker") if cluster.processes[node].pid in ancestor_ids]
    cluster.signal_nodes(signal.SIGSTOP, worker)
    require_condition(get_last_line(cluster.finish_client(client)) == "old", "the first run failed")

    def resume_worker():
        cluster.signal_nodes(signal.SIGCONT, worker)
        time.sleep(4)

    if is_control:
        resume_worker()
    database.write_text("new")
    print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    if not is_control:
        resume_worker()
    result = cluster.run_command("run", path, "--name", "analysis")
    print(result.stderr)
    return get_last_line(result) == "new", "new", get_last_line(result)


run_with_faults(check_invalidation)
