"""A `drain --force` that is refused has already stopped the node, which makes a two-node cluster unavailable.

Trigger: `cluster drain store-1 --force` on a cluster with two store nodes.
Effect: the command says "would leave 1 machines ... add a store node first" and fails. It does not say that
  store-1 is now down. No run can proceed until `cluster up`.
Cause: server/launcher.py, `remove_node`, stops the node before `plan_member_change` checks the request.
--control omits --force.
"""

from harness import IS_CONTROL, SetupError, run_scenario


def check_refusal(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    if not cluster.run_command("cluster", "drain", "store-1", *([] if IS_CONTROL else ["--force"])).returncode:
        raise SetupError("the drain was not refused")
    return ["up", "up"], [node["state"] for node in cluster.read_json("cluster", "status")["nodes"]]


run_scenario(check_refusal)
