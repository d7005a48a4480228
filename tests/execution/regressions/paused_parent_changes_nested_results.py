"""A parent task on a resumed worker saves a nested result from before `invalidate`, or discards a committed one.

Trigger: a worker is paused while it runs a parent and its nested task, and loses its connections because the store
nodes restart. The run finishes on another worker. The user corrects an unobserved input and invalidates the cell. The
worker resumes, and every later run reuses the old value.
With `--force`, the parent belongs to a forced cell and is paused before it submits. `gc --keep-unused 0s` takes the
place of `invalidate`. The resumed parent replaces the nested result that the checkpoint references.
Cause: no queue revokes the obsolete parent, and its calls count as waiting, so `_drop_invalidated_results`
(execution/queue_service.py) accepts the nested result. With `--force`, `gc` has deleted the markers of `ForcedTasks`.
Control: the worker is killed instead of paused.
"""

# cases: default --force
# requires: faults

import signal
import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, time, recell
def delay_first_attempt():  # Stands for a long computation.
    if not pathlib.Path("ignored/started").exists():
        pathlib.Path("ignored/started").touch()
        while not pathlib.Path("ignored/released").exists():
            time.sleep(0.1)
@recell.task
def query_database():
    value = int(pathlib.Path("ignored/database").read_text())
    delay_first_attempt()
    return value
@recell.task
def run_member(is_delayed):
    if is_delayed:
        delay_first_attempt()
    return query_database.submit().result()"""


def check_resumed_parent(root, is_control):
    cluster = Cluster(root, worker_count=2).start_cluster()
    cluster.kill_nodes("worker-1")
    directory, is_forced = cluster.ignored_directory, "--force" in sys.argv
    (directory / "database").write_text("1")
    call = f"print(run_member.submit({is_forced}).result())"
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS, "%%recell force\n" * is_forced + call])
    client = cluster.start_client("recell", "run", notebook)
    require_condition(wait_until((directory / "started").exists, 120), "the first attempt did not start")
    cluster.signal_nodes(signal.SIGKILL if is_control else signal.SIGSTOP, "worker-0")
    if not is_forced:  # Otherwise the paused parent's connection receives the other worker's result.
        cluster.kill_nodes(*cluster.list_nodes("store"))
        cluster.start_nodes(*cluster.list_nodes("store"))
    cluster.start_nodes("worker-1")
    require_condition(get_last_line(cluster.finish_client(client)) == "1", "the first run failed")
    (directory / "database").write_text("5")
    if is_forced:
        print(cluster.collect_garbage())
    else:
        print(cluster.require_command("invalidate", "analysis", "--cell", 2))
    cluster.signal_nodes(signal.SIGCONT, "worker-0")
    time.sleep(3)
    (directory / "released").touch()
    time.sleep(5)
    result = cluster.run_command("run", write_notebook(notebook, [DEFINITIONS, call]))
    print(result.stderr)
    expected = "1" if is_forced else "5"
    return get_last_line(result) == expected, expected, get_last_line(result)


run_with_faults(check_resumed_parent)
