"""`gc` deletes the nested results of a parent task that a running notebook has just reused and then commits.

Trigger: a notebook reuses saved parent tasks that no checkpoint references while `gc` runs. No fault is needed.
The checkpoint commits. The unchanged notebook then executes its cell again, and gets other values.
Cause: a hit stamps only the parent's key. `Sweeper._mark_parent_tasks` (cluster/gc/sweep.py) marks the nested tasks of
the parents that are stamped by then. One that is hit between that and the sweep of task entries survives without
them. `Registration._confirm_checkpoint` ignores missing tasks unless the session has expired.
Control: `gc` runs in the same way, but the tasks are not nested.
"""

# requires: faults

import json
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

TASK_COUNT = 400
DEFINITION = """import json, os, time, recell
@recell.task
def draw_sample(index):
    return os.urandom(8).hex()
@recell.task
def run_member(index):
    return draw_sample.submit(index).result()
@recell.task
def negate_number(number):
    return -number"""
REUSE = """samples = []
for index in range({count}):
    samples.append({task}.submit(index).result())
    if index == 0:
        open({marker!r}, 'w').close()
    time.sleep(0.01)
print(json.dumps(samples))"""


def check_collection(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    marker, task = cluster.ignored_directory / "started", "draw_sample" if is_control else "run_member"
    # The other garbage makes a cycle's phases last longer than one lookup.
    source = f"{task}.map(range({TASK_COUNT})).wait()\nnegate_number.map(range(20_000)).wait()"
    path = write_notebook(root / "analysis.ipynb", [DEFINITION, source])
    cluster.require_command("run", path, "--name", "draft")
    cluster.require_command("delete", "draft")
    cluster.collect_garbage(
        "14d"
    )  # Like the automatic cycle, this deletes nothing and begins a new GC epoch.
    write_notebook(path, [DEFINITION, REUSE.format(count=TASK_COUNT, task=task, marker=str(marker))])
    client = cluster.start_client("recell", "run", path, "--name", "analysis")
    require_condition(wait_until(marker.exists, 60, 0.01), "the cell did not start")
    start_time = time.monotonic()
    print(cluster.collect_garbage(), f"{time.monotonic() - start_time:.1f} s")
    first = cluster.finish_client(client)
    require_condition(first.returncode == 0, first.stderr)
    second = cluster.run_command("run", path, "--name", "analysis")
    require_condition(second.returncode == 0, second.stderr)
    print(first.stderr, second.stderr)
    changed_count = sum(
        old != new for old, new in zip(json.loads(first.stdout), json.loads(second.stdout), strict=True)
    )
    return not changed_count, "0 changed results", f"{changed_count} changed results"


run_with_faults(check_collection)
