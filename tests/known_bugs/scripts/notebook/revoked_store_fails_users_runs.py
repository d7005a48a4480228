"""Clients keep using a store node whose credential is revoked, and their runs fail.

Symptom: the administrator revokes a store node, as for a machine that is retired or no longer trusted. The cluster fails
  over, and every partition has two copies on the other nodes. The revoked node still accepts users' connections, and
  users whose own credentials are valid still send it their commits. About one run in 200 exits with 1: "the credential
  of store-2 has been revoked". The error is not retried at another node.
Trigger: `recell credential revoke store-2` while that node runs, or before its unit restarts it after a `drain`.
Cause (read from the code): only servers check serial numbers (rpc/server.py, `_check_revocation`). A client picks any
  store address for a catalog request or exchange, and the node passes on the AuthenticationError that its peers gave it.
  The revoked node does not exit either.
--control stops the node instead.
"""

import time

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import run_in, write_notebook

RUN_COUNT = 120


def is_failed_over(cluster):
    status = cluster.read_json("cluster", "status")
    primary_count = sum(
        node["metrics"].get("store_primary_partitions", 0)
        for node in status["nodes"]
        if node["id"] != "store-2"
    )
    return primary_count == 64 and status["unavailable_partitions"] == 0


def check_runs(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    user_file = cluster.root / "alice.toml"
    cluster.require_command("credential", "issue", "alice", "-o", user_file)
    if IS_CONTROL:
        cluster.stop_node("store-2")
    else:
        cluster.require_command("credential", "revoke", "store-2")
    require_within(lambda: is_failed_over(cluster), 60, 0.5)
    time.sleep(5)
    errors = []
    for index in range(RUN_COUNT):
        if errors:
            break
        write_notebook(cluster.notebook_directory / "analysis.ipynb", [f"threshold = {index}"])
        result = cluster.run_command("run", "analysis.ipynb", RECELL_CLUSTER=user_file)
        errors += [result.get_summary()] if result.returncode else []
    return [], errors


run_in(Deployment, check_runs)
