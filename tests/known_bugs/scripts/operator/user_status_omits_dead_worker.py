"""Under a `user` credential, `cluster status` and the dashboard omit a dead worker instead of showing it as down.

--control uses the admin credential.
"""

import json
import signal

from harness import IS_CONTROL, run_scenario, wait_until


def check_status(cluster):
    def get_state():
        result = cluster.run_command("cluster", "status", "--json", environment=environment, is_quiet=True)
        return next((node["state"] for node in json.loads(result.stdout)["nodes"] if node["id"] == "worker-0"), None)

    cluster.start_cluster("--stores", 1, "--workers", 1)
    cluster.require_command("credential", "issue", "alice", "-o", cluster.root / "alice.toml")
    environment = {} if IS_CONTROL else {"RECELL_CLUSTER": str(cluster.root / "alice.toml")}
    cluster.stop_node("worker-0", signal.SIGKILL)
    wait_until(lambda: get_state() != "up", 30)
    return "down", get_state()


run_scenario(check_status)
