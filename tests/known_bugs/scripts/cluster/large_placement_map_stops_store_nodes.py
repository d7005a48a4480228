"""Growing a cluster that has 4,096 partitions makes its store nodes exit, one after the other.

Symptom: a cluster of 4 store nodes, created with `--partitions 4096 --replicas 3` to leave room for growth, gets up to 12 more. Each node
  that becomes the controller exits with "coordinator transaction exceeds 1048576 bytes". In one run six nodes exited, and a committed
  checkpoint could not be read. `recell cluster down` and `up` fail in the same way.
Trigger: plain use of the largest documented settings. Nodes join faster than their recoveries finish.
Cause (read from the code; the message is that of `Coordinator.transact`): the placement map is one coordinator record, and each
  join adds a replica set to the `history` of the partitions that move. Beyond MAX_TRANSACTION_BYTES, `publish_placement` raises
  LimitExceededError, which cluster/replication/election.py, `Election.run`, does not catch.
--control uses 1,024 partitions.
"""

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, wait_until
from tests.support.scenarios.workspace import run_in

FIRST_COUNT, LAST_COUNT = 4, 16
SAVE_RESULTS = "import os, recell\n@recell.task\ndef draw_block(index):\n    return os.urandom(1000)\ndraw_block.map(range(20_000)).wait()"


def list_exited_stores(cluster):
    nodes = [path.stem for path in (cluster.directory / "run").glob("store-*.pid")]
    return sorted(node for node in nodes if not cluster.get_node_pid(node))


def check_growth(cluster):
    options = ["--partitions", 1024 if IS_CONTROL else 4096, "--replicas", 3, "--workers", 1]
    cluster.start_cluster("--stores", FIRST_COUNT, *options)
    digest = cluster.commit_notebook("heat")
    cluster.require_process(sys.executable, "-c", SAVE_RESULTS)  # Each partition then has data to move.
    for count in range(FIRST_COUNT + 1, LAST_COUNT + 1):
        if cluster.run_command(
            "cluster", "up", "--dir", cluster.directory, "--stores", count, timeout=40
        ).returncode:
            break
    exited_nodes = wait_until(lambda: list_exited_stores(cluster), 15)
    for node in exited_nodes:
        print(node, (cluster.directory / "logs" / f"{node}.log").read_text().splitlines()[-1][:200])
    if exited_nodes:
        cluster.require_command("cluster", "down")
        cluster.run_command("cluster", "up", "--dir", cluster.directory, timeout=40)
    cluster.timeout = 40
    return [[], digest], [exited_nodes, cluster.read_checkpoint("heat")]


run_in(Deployment, check_growth)
