"""Tasks that run a script which submits tasks keep their slots, so the cluster stops for every user.

Trigger: a map with at least one task per slot, each of which runs a recell script with `subprocess.check_output`.
Cause: the subprocess inherits the worker's RECELL_CLUSTER but has no TaskContext, so its wait frees no slot, and its
calls have depth 0.
Control: the task submits the nested task itself, and calls `result()`.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

SCRIPT = "import recell, sys; print(recell.task(len).submit(sys.argv).result())"
PROGRAM = """import recell, subprocess, sys, time
@recell.task
def process_year(year):
    time.sleep(1)
    {statement}
print(len(process_year.map(range(4)).result()), 'years')"""
OTHER_USER = "import recell; print(recell.task(lambda: 'finished').submit().result())"


def check_progress(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    statement = f"subprocess.check_output([sys.executable, '-c', {SCRIPT!r}, str(year)])"
    if is_control:
        statement = "recell.task(abs).submit(year).result()"
    actual = [
        get_last_line(cluster.run_python(source, timeout=timeout)) or "timeout"
        for source, timeout in [(PROGRAM.format(statement=statement), 25), (OTHER_USER, 10)]
    ]
    expected = ["4 years", "finished"]
    return actual == expected, expected, actual


run_with_faults(check_progress)
