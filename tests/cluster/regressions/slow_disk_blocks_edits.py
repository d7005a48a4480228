"""A store node with a slow disk is taken out and put back repeatedly, and edits keep waiting. Needs strace.

Trigger: every durable write of one node takes 22 s.
Cause: `replication/disk_generation.py::DiskGeneration.is_disk_stalled` is false again as soon as one sync ends,
and the controller then gives the node its partitions back.
Control: the disk is not slowed.
"""

# requires: faults

import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook


def check_edits(root, is_control):
    cluster = Cluster(root).start_cluster()
    cluster.delay_disk_syncs("store-1", 0.001 if is_control else 22)
    durations, deadline = [], time.monotonic() + 90
    while (start_time := time.monotonic()) < deadline:
        path = write_notebook(root / "project" / "a.ipynb", [f"value = {len(durations)}"])
        cluster.run_command("run", path, timeout=100)
        durations.append(round(time.monotonic() - start_time))
        time.sleep(2)
    return max(durations) < 15, "each edit, even the first, takes under 15 s", f"durations={durations}"


run_with_faults(check_edits)
