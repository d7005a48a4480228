"""Parent tasks that poll their nested tasks keep their slots, so the cluster stops for every user.

Trigger: a map with at least one task per slot, each of which runs `while not ref.done(): time.sleep(0.05)`.
With `--callback`, each waits on a queue that `add_done_callback` fills. Killing the client frees no slot.
Cause: only a blocking `ResultColumn.wait` (client/results.py) calls `release_slot`. A poll returns before that.
Control: the parent calls `result()` without polling.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import queue, recell, time
@recell.task
def load_field(year):
    return year
@recell.task
def process_year(year):
    time.sleep(1)
    ref = load_field.submit(year)
    {wait}
    return ref.result()
print(len(process_year.map(range(8)).result()), 'years')"""
POLL = "while not ref.done(): time.sleep(0.05)"
CALLBACK = "finished = queue.Queue(); ref.add_done_callback(finished.put); finished.get()"
OTHER_USER = "import recell; print(recell.task(lambda: 'finished').submit().result())"


def check_progress(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    wait = "pass" if is_control else CALLBACK if "--callback" in sys.argv else POLL
    actual = [
        get_last_line(cluster.run_python(source, timeout=timeout)) or "timeout"
        for source, timeout in [(PROGRAM.format(wait=wait), 25), (OTHER_USER, 10)]
    ]
    expected = ["8 years", "finished"]
    return actual == expected, expected, actual


run_with_faults(check_progress)
