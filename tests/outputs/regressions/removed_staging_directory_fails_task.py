"""After a cleanup of an idle worker's TMPDIR, a task's valid write raises FileNotFoundError, and its fallback is saved.

Trigger: the worker's TMPDIR is emptied while it is idle, as systemd-tmpfiles does. The next task writes
a file under `except OSError`. Every later run reuses its fallback, and has no file. With `--uncaught`, the run fails.
Cause: the supervisor of an idle task process keeps the path of the deleted `staging_root`, and passes ENOENT from the
creation of the staging directory to the task's `open`. The task is neither repeated nor marked volatile.
Later writing tasks on that worker fail too, for as long as that supervisor is reused.
Control: nothing is deleted.
"""

# requires: faults

import shutil
import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import pathlib, recell
@recell.task
def write_report():
    try:
        pathlib.Path('report.txt').write_text('42')
    except {exception}:
        return 'skipped'
    return 'written'
print(write_report.submit().result())"""


def check_result(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    cluster.require_python("import recell; recell.task(abs).submit(1).result()")
    for path in [] if is_control else (root / "tmp").iterdir():
        shutil.rmtree(path)
    time.sleep(5)
    source = PROGRAM.format(exception="KeyError" if "--uncaught" in sys.argv else "OSError")
    actual = [get_last_line(cluster.run_python(source))]
    cluster.kill_nodes("worker-0")
    cluster.start_nodes()
    actual.append(get_last_line(cluster.run_python(source)))
    expected = ["written", "written"]
    return actual == expected, expected, actual


run_with_faults(check_result)
