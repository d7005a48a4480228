"""A task appends to a file, its worker dies, and the file keeps the data twice.

Trigger: the worker is killed after the append, and restarted.
Cause: `execution/worker/claims.py::Claims.authorize_update` lets a second attempt append although the marker of
the first exists. `_prepare_unsaved` counts the markers only afterwards.
Control: the worker is not killed.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """
import time, recell

@recell.task
def append_row():
    with open("rows.txt", "a") as file:
        file.write("row\\n")
    time.sleep(5)

append_row.submit().result()
"""


def check_append(root, is_control):
    cluster = Cluster(root).start_cluster()
    (root / "project").mkdir()
    (path := root / "project" / "rows.txt").write_text("header\n")
    client = cluster.start_client(sys.executable, "-c", SCRIPT, cwd=path.parent)
    require_condition(wait_until(lambda: "row" in path.read_text(), 60), "the task did not append")
    if not is_control:
        cluster.kill_nodes("worker-0")
        cluster.start_nodes()
    print(get_last_line(cluster.finish_client(client)))
    actual = path.read_text().split()
    return actual == ["header", "row"], ["header", "row"], actual


run_with_faults(check_append)
