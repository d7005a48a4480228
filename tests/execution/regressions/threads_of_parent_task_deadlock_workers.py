"""Parent tasks that wait for nested tasks on several threads keep their slots, so the cluster stops for every user.

Trigger: each task of a map calls `task.submit().result()` from a `ThreadPoolExecutor` with two threads.
Cause: `TaskContext.release_slot` (execution/task_context.py) sends a flag, not a count. The first thread that wakes
takes the slot back while the other still waits for a queued task.
Control: the pool has one thread.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import concurrent.futures, recell, time
@recell.task
def load_field(year, month):
    time.sleep(0.1)
    return month
@recell.task
def process_year(year):
    with concurrent.futures.ThreadPoolExecutor({thread_count}) as pool:
        return list(pool.map(lambda month: load_field.submit(year, month).result(), range(4)))
print(len(process_year.map(range(8)).result()), 'years')"""
OTHER_USER = "import recell; print(recell.task(lambda: 'finished').submit().result())"


def check_progress(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    sources = [PROGRAM.format(thread_count=1 if is_control else 2), OTHER_USER]
    actual = [get_last_line(cluster.run_python(source, timeout=30)) or "timeout" for source in sources]
    expected = ["8 years", "finished"]
    return actual == expected, expected, actual


run_with_faults(check_progress)
