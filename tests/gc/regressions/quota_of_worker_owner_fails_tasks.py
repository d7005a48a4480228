"""A user who went over the quota made the workers under that user's credential fail every result of 1 MiB or more.

Bob, who has no quota, runs a map on a worker that Alice started. With --submitted, the tasks are Alice's own, and
were running before she went over the quota. --control sets a quota that Alice does not exceed.
"""

# cases: default --submitted

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_condition, wait_until
from tests.support.scenarios.store_disks import issue_credential, set_exceeded_quota
from tests.support.scenarios.workspace import run_in, write_notebook

MAP_BLOCKS = """
import os, pathlib, sys, time, recell
@recell.task
def compute_block(directory, index):
    pathlib.Path(directory, "started").touch()
    while not os.path.exists(f"{directory}/proceed"):
        time.sleep(0.1)
    return os.urandom(3_000_000)
print(sum(map(len, compute_block.map([sys.argv[1]] * 2, range(2)).result())))
"""


def check_map(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    alice, bob = issue_credential(cluster, "alice"), issue_credential(cluster, "bob")
    write_notebook(cluster.notebook_directory / "heat.ipynb", ["import os\nfield = os.urandom(3_000_000)"])
    cluster.require_command("run", "heat.ipynb", **alice)
    cluster.start_logged_process("worker", "recell", "node", alice["RECELL_CLUSTER"], "--slots", 2, **alice)

    def start_map(user):
        return cluster.start_process(sys.executable, "-c", MAP_BLOCKS, cluster.ignored_directory, **user)

    if "--submitted" in sys.argv:
        client = start_map(alice)
        require_condition(wait_until((cluster.ignored_directory / "started").exists, 90), "no task started")
    if IS_CONTROL:
        cluster.require_command("limits", "--quota", "alice=1G")
    else:
        set_exceeded_quota(cluster, "alice", "1M")
    if "--submitted" not in sys.argv:
        client = start_map(bob)
    (cluster.ignored_directory / "proceed").touch()
    result = cluster.wait_for_process(client, 90)
    errors = [line[:160] for line in result.stderr.splitlines() if "Error" in line]
    return "6000000", errors[-1] if result.returncode and errors else result.get_summary()


run_in(Deployment, check_map)
