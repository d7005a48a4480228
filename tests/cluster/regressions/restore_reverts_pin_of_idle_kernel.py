"""After `cluster restore`, `gc` deletes values that an idle kernel holds.

Promise: docs/cluster.md, "Idle kernels keep their values".
Trigger: a kernel is idle during the backup, loads a checkpoint afterwards and is idle again. The coordinator is lost
  and restored, and the loaded notebook is deleted and collected. A kernel counts as idle after 30 s.
Effect: the kernel's variable raises ContentMissingError.
Cause: a kernel keeps one pin id. server/catalog_merge.py, `merge_records`, adds only absent pins, so the backup's
  older pin wins over the newer one in the store nodes' backups.
--control repeats the backup before the loss.
"""

import os
import time

from jupyter_client import KernelManager

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

IDLE_DELAY = 36
READ_SAMPLES = """
try:
    print(hashlib.sha256(b"".join(checkpoint["samples"].result())).hexdigest()[:12])
except Exception as error:
    print(repr(error))
"""


def execute_cell(client, source):
    messages = []
    client.execute_interactive(source, timeout=200, output_hook=messages.append)
    return "".join(
        item["content"]["text"] for item in messages if item["content"].get("name") == "stdout"
    ).strip()


def check_restore(cluster):
    backup_path = cluster.root / "backup.json"
    cluster.start_cluster("--stores", 2, "--workers", 1)
    digest = cluster.commit_notebook("heat")
    cluster.require_command("kernel", "install", "--prefix", cluster.root)
    os.environ["JUPYTER_PATH"] = str(cluster.root / "share" / "jupyter")
    manager = KernelManager(kernel_name="recell", transport="ipc")
    manager.ip = str(cluster.root / "kernel")
    manager.connection_file = f"{manager.ip}.json"
    environment = cluster.environment | {"JPY_SESSION_NAME": str(cluster.notebook_directory / "reader.ipynb")}
    manager.start_kernel(cwd=str(cluster.notebook_directory), env=environment)
    try:
        client = manager.client()
        client.start_channels()
        client.wait_for_ready(200)
        execute_cell(client, "import hashlib, recell")
        time.sleep(IDLE_DELAY)
        cluster.require_command("cluster", "backup", backup_path)
        execute_cell(client, "checkpoint = recell.load_checkpoint('heat')")
        time.sleep(IDLE_DELAY)
        if IS_CONTROL:
            cluster.require_command("cluster", "backup", backup_path)
        cluster.require_command("cluster", "down")
        for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
            database_path.unlink()
        cluster.require_command("cluster", "restore", backup_path)
        cluster.start_cluster()
        cluster.require_command("delete", "heat")
        cluster.require_command("gc", "--keep-unused", "0s")
        return digest, execute_cell(client, READ_SAMPLES)
    finally:
        manager.shutdown_kernel(now=True)


run_in(Deployment, check_restore)
