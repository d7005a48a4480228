"""A paused worker's parent task gives a run that began after `invalidate` a result of the discarded value.

Trigger: cell 2 calls a task, and cell 3 a long parent that nests the same call. The parent's worker is paused, and the
user kills the run, corrects an unobserved input, invalidates cell 2 and runs again. The worker resumes and
finishes first. The run prints and commits the new value beside a result of the discarded one.
Cause: `Delivery.deliver_entries` (execution/queue/delivery.py) tells the present owner that the entry is from its own
attempt, although another worker reported it. `Candidate.list_unconfirmed_trees` then skips the nested results.
`_drop_invalidated_results` checks only the parent's own key.
Control: the worker is killed instead of paused.
"""

# requires: faults

import signal

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, time, recell
@recell.task
def query_database():
    return int(pathlib.Path("ignored/database").read_text())
@recell.task
def double_nested():
    value = query_database.submit().result()
    pathlib.Path(f"ignored/started-{value}").touch()
    while not pathlib.Path(f"ignored/released-{value}").exists():  # Stands for a long computation.
        time.sleep(0.1)
    return 2 * value"""
SOURCES = [
    DEFINITIONS,
    "value = query_database.submit().result()",
    "print(value, double_nested.submit().result())",
]


def check_invalidation(root, is_control):
    cluster = Cluster(root, worker_count=2).start_cluster()
    cluster.kill_nodes("worker-1")
    directory = cluster.ignored_directory
    (directory / "database").write_text("1")
    arguments = ["run", write_notebook(root / "analysis.ipynb", SOURCES[:2]), "--name", "analysis"]
    cluster.require_command(*arguments)
    write_notebook(root / "analysis.ipynb", SOURCES)
    client = cluster.start_client("recell", *arguments)
    require_condition(wait_until((directory / "started-1").exists, 120), "the first attempt did not start")
    cluster.signal_nodes(signal.SIGKILL if is_control else signal.SIGSTOP, "worker-0")
    cluster.finish_client(client, timeout=8)
    (directory / "database").write_text("5")
    cluster.require_command("invalidate", "analysis", "--cell", 2)
    cluster.start_nodes("worker-1")
    client = cluster.start_client("recell", *arguments)
    require_condition(wait_until((directory / "started-5").exists, 120), "the second attempt did not start")
    (directory / "released-1").touch()
    cluster.signal_nodes(signal.SIGCONT, "worker-0")
    wait_until(lambda: client.poll() is not None, 15)
    (directory / "released-5").touch()
    result = cluster.finish_client(client)
    print(result.stderr)
    return get_last_line(result) == "5 10", "5 10", get_last_line(result)


run_with_faults(check_invalidation)
