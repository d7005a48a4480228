"""Nested tasks are cancelled while their parent's retry waits for a slot, so the retry repeats them and fails.

Trigger: a parent with `retries` exceeds its `timeout`, while its nested tasks occupy every slot for more than
`timeout` * `retries` + 10 further seconds.
Cause: the timer of `_cancel_calls_of_killed_parent` (execution/worker/lease_run.py) also runs while the retry is
queued, and so cannot join them.
Control: the nested task finishes before that timer.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import pathlib, recell, sys, time
@recell.task
def run_model(duration):
    pathlib.Path('ignored', f'started-{time.time_ns()}').touch()
    time.sleep(duration)
    return 'finished'
@recell.task(timeout=4, retries=1)
def process_year(duration):
    return run_model.submit(duration).result()
print(process_year.submit(int(sys.argv[1])).result())"""


def check_retry(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    output = get_last_line(cluster.run_python(PROGRAM, 10 if is_control else 22))
    actual = output, len(list(cluster.ignored_directory.glob("started-*")))
    return actual == ("finished", 1), ("finished", 1), actual


run_with_faults(check_retry)
