"""Task results that `recell invalidate` has discarded return when a paused proxy queue resumes.

Promise: `invalidate` discards the results of a cell's tasks, and pausing a node never costs a right answer
(docs/reruns.md, "Inspecting runs"; docs/promises.md).
Trigger: a store node pauses while it collects the reports of a proxied map. The workers report to the
primaries instead, and the run ends. The user corrects an unobserved input and invalidates the cell. The node
resumes. A script with the same calls then reuses results of the old input.
Cause (read): `QueueService._complete_tasks` (execution/queue_service.py) looks for invalidated tasks only
when a report arrives. `Proxy._run_commit` (execution/proxy.py) forwards it any time later, and the primary's
handler of FORWARD_COMPLETION publishes it without that check.
Control: the node resumes before the invalidation.
"""

# requires: faults

import signal
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_file, write_notebook

STORE_COUNT, WORKER_COUNT = 4, 16
# In seconds. A resumed node forwards its open commit at once.
COMMIT_DURATION = 3
MODULE = """
import os, pathlib, time, recell

@recell.task
def create_block(index):
    time.sleep(0.3)
    return bytes([index]) * 200_000

@recell.task
def read_version(block):
    version = pathlib.Path("ignored/database").read_text()
    pathlib.Path(f"ignored/started-{block[0]}").touch()
    while not os.path.exists(f"ignored/released-{block[0]}"):
        time.sleep(0.01)
    return version
"""
CELLS = [
    "import analysis",
    "blocks = analysis.create_block.map(range(32))\nblocks.wait();",
    "print(sorted(set(analysis.read_version.map(blocks).result())))",
]


def check_invalidation(root, is_control):
    hosts = [f"127.0.1.{index + 1} store" for index in range(STORE_COUNT)]
    hosts += [f"127.0.2.{index + 1} etcd" for index in range(3)]
    hosts += [f"127.0.3.{index + 1} worker=1" for index in range(WORKER_COUNT)]
    hosts_path = write_file(root / "hosts.txt", "\n".join(hosts))
    cluster = Cluster(root, store_count=STORE_COUNT, options=["--hosts", hosts_path]).start_cluster()
    markers = cluster.ignored_directory

    def get_store_metrics(name):
        statuses = cluster.get_statuses()
        return {
            node: statuses.get(node, {}).get("metrics", {}).get(name, 0)
            for node in cluster.list_nodes("store")
        }

    require_condition(
        wait_until(lambda: min(get_store_metrics("queue_worker_slots").values()) == WORKER_COUNT, 120, 0.5),
        "the workers did not register",
    )
    write_file(root / "analysis.py", MODULE)
    write_file(markers / "database", "old")
    write_notebook(root / "study.ipynb", CELLS)
    run = cluster.start_client("recell", "run", "study.ipynb")
    require_condition(wait_until(lambda: len(list(markers.glob("started-*"))) >= 8, 120), "no tasks started")
    lease_counts = get_store_metrics("queue_proxied_leases_total")
    proxy = max(lease_counts, key=lease_counts.get)
    require_condition(lease_counts[proxy], "the map has no proxy")
    # A proxy delays its commit while reports arrive at intervals of under 0.25 s.
    for path in sorted(markers.glob("started-*"), key=lambda item: item.stat().st_mtime)[:8]:
        (markers / path.name.replace("started", "released")).touch()
        time.sleep(0.1)
    cluster.signal_nodes(signal.SIGSTOP, proxy)
    for index in range(32):
        (markers / f"released-{index}").touch()
    require_condition(cluster.finish_client(run).get_summary() == "['old']", "the first run failed")

    def resume_proxy():
        cluster.signal_nodes(signal.SIGCONT, proxy)
        cluster.require_recovery()
        time.sleep(COMMIT_DURATION)

    if is_control:
        resume_proxy()
    write_file(markers / "database", "new")
    cluster.require_command("invalidate", "study", "--cell", 3)
    if not is_control:
        resume_proxy()
    actual = cluster.run_python("\n".join(CELLS)).get_summary()
    return actual == "['new']", "['new']", actual


run_with_faults(check_invalidation)
