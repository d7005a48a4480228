"""After `invalidate`, a store restart makes each running nested task execute twice, although its worker is alive.

Promise: a task keeps running when its queue's store node is lost, and its outcome reaches the caller.
Commit e14c2808 passes.
Trigger: a cell with nested tasks is invalidated, or with `--force` it has `%%recell force`. The store node is killed
and restarted while the next run executes the nested tasks.
Cause: `QueueService._drop_invalidated_results` passes `excludes_resubmitted_nested`, so it drops the result of every
resubmitted nested call whose key was invalidated, even if the attempt began after the invalidation.
Control: the store node is not restarted.
"""

# cases: default --force
# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, time, recell
@recell.task
def simulate_year(year):
    with open("ignored/executions", "a") as file:
        file.write("x")
    while os.path.exists("ignored/blocked"):  # Stands for a long computation.
        time.sleep(0.1)
    return year
@recell.task
def run_parent():
    return simulate_year.submit(7).result()"""


def check_restart(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    magic = "%%recell force\n" if "--force" in sys.argv else ""
    notebook = write_notebook(
        root / "analysis.ipynb", [DEFINITIONS, magic + "print(run_parent.submit().result())"]
    )
    cluster.require_command("run", notebook)
    if not magic:
        cluster.require_command("invalidate", "analysis", "--cell", 2)
    (log_path := cluster.ignored_directory / "executions").write_text("")
    (cluster.ignored_directory / "blocked").touch()
    client = cluster.start_client("recell", "run", notebook)
    require_condition(wait_until(log_path.read_text, 120), "the nested task did not start")
    if not is_control:
        cluster.kill_nodes("store-0")
        cluster.start_cluster()
    time.sleep(4)
    (cluster.ignored_directory / "blocked").unlink()
    actual = (get_last_line(cluster.finish_client(client)), len(log_path.read_text()))
    return actual == ("7", 1), ("7", 1), actual


run_with_faults(check_restart)
