"""After `recell cluster up`, the task of an ordinary user can read the cluster's CA keys.

Trigger: a task under a `user` credential opens authority.json of the temporary cluster that this script creates. The
task returns only whether the read succeeded. Under root, the client runs as `nobody`, who cannot read that file.
With default settings the task then moves to a private worker, but not if the client lists the path in
RECELL_IGNORE_PATHS.
Cause: cluster/deployment/processes.py `_spawn_node` starts workers under the account that owns the cluster
directory, unconfined.
--control moves authority.json out of the cluster directory first.
"""

# requires: accounts

import os
import subprocess
import sys

from tests.support.scenarios.reference import ReferenceSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

NOBODY = 65534
CLIENT = """
import sys, recell

def is_readable(path):
    try:
        with open(path, "rb") as file:
            return bool(file.read(1))
    except OSError:
        return False

print(recell.task(lambda: "connected").submit().result(), is_readable(sys.argv[1]), flush=True)
print(recell.task(is_readable).submit(sys.argv[1]).result())
"""


def get_results(site):
    directory, credential_path = site.root / "cluster", site.directory / "alice.toml"
    site.cleanup.callback(
        site.run_process, "recell", "cluster", "down", RECELL_CLUSTER=directory / "cluster.toml"
    )
    site.get_output("recell", "cluster", "up", "--dir", directory, "--stores", 3, "--workers", 1)
    site.get_output("recell", "credential", "issue", "alice", "--dir", directory, "-o", credential_path)
    if IS_CONTROL:
        (directory / "authority.json").rename(site.root / "archive/authority.json")
    account = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}
    if account:
        site.run_shell(f"chmod 755 $ROOT; chmod 1777 $ROOT/tmp; chown -R {NOBODY} . $ROOT/user")
    results = {}
    for ignored_path in ("", str(directory)):
        environment = {"RECELL_CLUSTER": str(credential_path), "RECELL_HOME": str(site.root / "user/.recell")}
        process = subprocess.run(
            [sys.executable, "-c", CLIENT, directory / "authority.json"],
            cwd=site.directory,
            env=site.environment | environment | {"RECELL_IGNORE_PATHS": ignored_path},
            capture_output=True,
            text=True,
            timeout=site.timeout,
            **account,
        )
        if not process.stdout.startswith("connected"):
            raise SetupError(f"the client could not run a task: {process.stderr}")
        _, client_result, *task_result = process.stdout.split()
        label = "path in RECELL_IGNORE_PATHS" if ignored_path else "default settings"
        print(f"{label}: client could read: {client_result}; {process.stderr[-300:]}")
        results[f"task could read, {label}"] = task_result == ["True"]
    return dict.fromkeys(results, False), results


run_in(ReferenceSite, get_results)
