"""A host list with one line per role puts every etcd member in the workers' scratch directory.

Trigger: each host has two lines, `HOST store data=DURABLE` and `HOST worker data=SCRATCH`, which is the only way to
give the roles separate disks. Nothing says that etcd uses SCRATCH. While the cluster is down, the scratch
directories are emptied, as by a reboot or a purge. All notebook names are gone from the coordinator, and the store
nodes refuse to start until a backup is restored, which after a power loss is up to 10 minutes old.
Cause: cluster/deployment/topology.py:assign_etcd_members sorts store lines first, but its dictionary keeps the last
line of each host, so etcd takes `data` from the worker line, in either order of the lines.
Control: the host list has `etcd` on the store lines.
Extra programs: etcd.
"""

import contextlib
import json
import random
import shutil
import socket

from harness import IS_CONTROL, SetupError, get_last_line, run_scenario

HOSTS = ["127.0.0.21", "127.0.0.22", "127.0.0.23"]


def find_base_port():
    for base_port in random.sample(range(10_000, 32_000), 100):
        with contextlib.suppress(OSError):
            for host in HOSTS:
                for port in range(base_port, base_port + 4):
                    socket.create_server((host, port)).close()
            return base_port
    raise SetupError("no free base_port in 100 attempts")


def restart_without_scratch(workspace):
    root, directory, etcd_role = workspace.root, workspace.root / "cluster", "etcd" if IS_CONTROL else ""
    lines = [f"{host} store {etcd_role} data={root}/durable/{host}" for host in HOSTS]
    lines += [f"{host} worker data={root}/scratch/{host}" for host in HOSTS]
    (root / "hosts.txt").write_text("\n".join(lines))
    (root / "shell.sh").write_text('exec sh -c "$2"\n')
    up_command = ["recell", "cluster", "up", "--dir", directory, "--hosts", root / "hosts.txt"]
    up_command += ["--remote-shell", f"sh {root / 'shell.sh'}", "--base-port", find_base_port()]
    down_command = ["recell", "cluster", "down", "--dir", directory]
    workspace.cleanup_commands = [down_command]
    workspace.environment["RECELL_CLUSTER"] = str(directory / "cluster.toml")
    print(workspace.run_process(*up_command).stdout)
    workspace.run_cells(["answer = 42"], "--name", "analysis")
    print("etcd directories:", *sorted(str(path.relative_to(root)) for path in root.glob("*/*/etcd-?")))
    workspace.run_process(*down_command)
    shutil.rmtree(root / "scratch", ignore_errors=True)
    result = workspace.run_process(*up_command, is_required=False)
    if result.returncode:
        return ["analysis"], f"cluster up fails: {get_last_line(result.stderr)}".replace(f"{root}/", "")
    notebooks = json.loads(workspace.run_process("recell", "list", "--json").stdout)["notebooks"]
    return ["analysis"], [notebook["name"] for notebook in notebooks]


run_scenario(restart_without_scratch)
