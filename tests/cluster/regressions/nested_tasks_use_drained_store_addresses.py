"""After the original store nodes are drained, every task that submits tasks fails on the running workers.

Trigger: `cluster up --stores 4` extends a cluster of two store nodes, and `cluster drain` removes the first two.
  cluster.toml and the node files are current, the worker is `up`, and it runs ordinary tasks.
Effect: each nested call fails with a connection error for a removed node, until the worker is restarted.
Cause: execution/worker/service.py writes the cluster file for its task processes once, with the store addresses from
  the worker's start. The worker itself follows the routing table.
--control drains only one of the original nodes.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SCRIPT = """
import recell
@recell.task
def double_value(value):
    return 2 * value
@recell.task
def sum_values(count):
    return sum(double_value.map(range(count)).result())
try:
    print(sum_values.submit(4).result())
except Exception as error:
    print(type(error).__name__, error)
"""


def check_nested_tasks(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    cluster.start_cluster("--stores", 4)
    for node_id in ["store-0"] if IS_CONTROL else ["store-0", "store-1"]:
        cluster.require_command("cluster", "drain", node_id)
    cluster.map_samples()
    return "12", cluster.run_python("-c", SCRIPT).stdout.strip()


run_in(Deployment, check_nested_tasks)
