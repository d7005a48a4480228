"""After one store node crashes, `gc` deletes results that were used well within `--keep-unused`.

Trigger: a script reuses results that are older than the retention. One store node is killed within the next
5 minutes and restarted. Then `gc` runs. The retention here is 90 s; the default of 14 days behaves alike.
Cause: `cluster/gc/use_times.py::UseTimes` keeps each use only in the primary's memory for PERSIST_DELAY (300 s).
After a crash or a failover, `select_unused` sees only the time of the original write.
Control: no node is killed.
"""

import time

from harness import Cluster, require_condition, run_scenario

KEEP_UNUSED = 90
SCRIPT = """
import os, recell

@recell.task
def draw_sample(index):
    return os.urandom(10_000)

print(*(value[:4].hex() for value in draw_sample.map(range(60)).result()))
"""


def check_retention(root, is_control):
    cluster = Cluster(root).start_cluster()
    values = cluster.require_python(SCRIPT).split()
    time.sleep(KEEP_UNUSED + 3)
    use_time = time.monotonic()
    require_condition(cluster.require_python(SCRIPT).split() == values, "the second script did not reuse results")
    time.sleep(5)
    if not is_control:
        cluster.kill_nodes("store-1")
        cluster.start_cluster()
    print(cluster.collect_garbage(f"{KEEP_UNUSED}s"))
    age = time.monotonic() - use_time
    require_condition(age < KEEP_UNUSED - 5, f"gc ended {age:.0f} s after the use")
    changed_count = sum(old != new for old, new in zip(values, cluster.require_python(SCRIPT).split(), strict=False))
    description = f"of 60 results changed; they were used {age:.0f} s before gc --keep-unused {KEEP_UNUSED}s"
    return changed_count == 0, f"0 {description}", f"{changed_count} {description}"


run_scenario(check_retention)
