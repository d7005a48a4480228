"""With `data=` in the host list, a worker that can read the cluster's keys runs another account's tasks.

Promise: docs/security.md: such a worker accepts only administrators' tasks, and looks for the keys in the cluster
directory.
Trigger: the store nodes have `data=`, as in docs/cluster.md. The cluster's account runs `recell node workers.toml`
outside the cluster directory. With `--unit`, it runs a node file from `/`, as the documented systemd unit does.
Cause: cluster/key_access.py, `_list_directories`, takes the grandparent of each `data_dir` as the cluster directory.
Control: the host list has no `data=`. The task then runs on the user's private worker. Needs root.
"""

# cases: default --unit
# requires: accounts

import subprocess
import sys

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, SetupError, wait_until
from tests.support.scenarios.workspace import run_in


def get_results(cluster):
    is_unit = "--unit" in sys.argv
    suffix = "" if IS_CONTROL else f" data={cluster.root}/ssd/recell"
    lines = [f"127.0.0.{index} store=1{suffix}" for index in (1, 2, 3)]
    if is_unit:
        lines[0] += " worker=1"
    cluster.start_cluster(*cluster.write_host_options(lines))
    if is_unit:
        (worker_file,) = (cluster.directory / "nodes").glob("worker*.toml")
        cluster.stop_node(worker_file.stem)
    else:
        worker_file = cluster.root / "workers.toml"
        cluster.require_command("credential", "issue", "workers", "--role", "worker", "-o", worker_file)
    alice = Account(cluster, "alice", 61001)
    cluster.processes.append(
        subprocess.Popen(
            ["recell", "node", worker_file, "--slots=1"],
            env=cluster.environment,
            cwd="/",
            stderr=subprocess.DEVNULL,
        )
    )

    def is_worker_up():
        nodes = cluster.read_json("cluster", "status")["nodes"]
        return any("worker" in node["roles"] and node["state"] == "up" for node in nodes)

    if not wait_until(is_worker_up, 60):
        raise SetupError("no worker is up within timeout=60 s")
    sources = [
        "import os, recell\n@recell.task(cache=False)\ndef get_user_id():\n    return os.getuid()",
        "print(get_user_id.submit().result())",
    ]
    return "61001", get_last_line(alice.run_cells("account", sources))


run_in(Deployment, get_results)
