"""Two disks that fail 20 s apart lose a committed checkpoint, although copying the data takes only a few seconds.

Symptom: one of four store nodes is destroyed. For the next 20 s nothing copies its old data. A second node is then destroyed, and a
  committed checkpoint has lost content. If the copying starts at once (--control), the same two failures lose nothing.
Trigger: a second disk failure within the grace period, with no `drain --force` before it.
Cause (from the manual; the control confirms it): the substitute gets old data only after the grace period.
--control runs `cluster drain --force` after the first failure.
"""

# requires: faults

import shutil
import time

from tests.support.scenarios.deployment import READ_CHECKPOINT, SAMPLE_CELLS
from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

FILL_STORE = "import os, recell\nfor _ in range(30): recell.put(os.urandom(8 << 20))"
FAILURE_INTERVAL = 20


def check_checkpoint(root, is_control):
    cluster = Cluster(root, store_count=4).start_cluster()
    write_notebook(root / "analysis.ipynb", [source.replace("TAG", "0") for source in SAMPLE_CELLS])
    digest = get_last_line(cluster.require_command("run", "analysis.ipynb"))
    cluster.require_python(FILL_STORE)
    cluster.kill_nodes("store-0")
    second_failure_time = time.monotonic() + FAILURE_INTERVAL
    if is_control:
        cluster.require_command("cluster", "drain", "store-0", "--force")
    time.sleep(max(0, second_failure_time - time.monotonic()))
    cluster.kill_nodes("store-1")
    for node in ("store-0", "store-1"):
        shutil.rmtree(cluster.get_data_directory(node))
        if not (is_control and node == "store-0"):
            cluster.require_command("cluster", "drain", node, "--force")
    actual = get_last_line(cluster.run_python(READ_CHECKPOINT, "analysis"))
    return actual == digest, digest, actual


run_with_faults(check_checkpoint)
