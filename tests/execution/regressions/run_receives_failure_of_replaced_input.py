"""A run that starts after an input was corrected fails with the exception that the earlier content caused.

Promise: a run sees every change of an input that ended before it began.
Trigger: a task has read a malformed file and is still running. The user corrects the file, and starts the notebook
again while the first run still waits. The cell skips failed tasks, so it exits with 0 and commits a wrong total.
Cause: the second call merges into the running task. `Delivery.deliver_failure` (execution/queue/delivery.py) fails
every call with the owner's group id, which equal maps of different clients share. A result's observed inputs are
checked by each client, but a failure's are not.
Control: the first run has ended before the second starts.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, time, recell
@recell.task
def parse_file(path):
    with open(path) as file:
        text = file.read()
    open("ignored/started", "w").close()
    while not os.path.exists("ignored/released"):  # A long computation.
        time.sleep(0.05)
    return int(text)"""
SUM_FILES = """total = 0
for ref in parse_file.map(["input.txt"]):
    try:
        total += ref.result()
    except ValueError as error:
        print("skipped:", error)
print(total)"""


def count_merged_calls(cluster):
    return sum(
        node.get("metrics", {}).get("queue_merged_calls_total", 0) for node in cluster.get_statuses().values()
    )


def check_second_run(root, is_control):
    cluster = Cluster(root).start_cluster()
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS, SUM_FILES])
    (root / "input.txt").write_text("malformed")
    first_run = cluster.start_client("recell", "run", notebook, "--name", "first")
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "no task started")
    (root / "input.txt").write_text("42")
    if is_control:
        (cluster.ignored_directory / "released").touch()
        cluster.finish_client(first_run)
    second_run = cluster.start_client("recell", "run", notebook, "--name", "second")
    wait_until(lambda: second_run.poll() is not None or count_merged_calls(cluster), 90)
    (cluster.ignored_directory / "released").touch()
    result = cluster.finish_client(second_run)
    print(result.stdout, result.stderr)
    return get_last_line(result) == "42", "42", get_last_line(result)


run_with_faults(check_second_run)
