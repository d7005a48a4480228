"""If a store node is killed just after it converted its index, release 0.3.0 opens the store and discards every entry.

Symptom: the first start after the upgrade is killed. A program in an environment that still has 0.3.0 then starts the
  embedded cluster. It does not fail: it takes the index for lost, and continues with none of its entries. The next start of
  the present release deletes the intact converted index in favour of that empty one. Checkpoints stay readable, but all
  saved cell and task entries are gone, which are what an import without its inputs reuses.
Trigger: SIGKILL or a power loss between the removal of the file data.mdb and the creation of the directory of that name.
  The node verifies up to 64 MiB of the new index in between. strace delivers the signal at that point.
  The store must have been compacted once.
Cause (verified by the directory's listing): storage/run_index.py. `_migrate_lmdb` unlinks the file, and only
  `_remove_unlisted_files` creates the directory, ignoring errors. `_migrate_lmdb` later trusts any file of that name.
--control stops the node only after it has started.
"""

# requires: faults

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.upgrades import UpgradedDeployment
from tests.support.scenarios.workspace import run_in


def count_entries(cluster):
    return cluster.read_json("gc", "--dry-run")["live_entries"]


def check_entries(cluster):
    del cluster.environment["RECELL_CLUSTER"]
    cluster.environment["RECELL_WORKERS"] = "1"
    cluster.directory = cluster.home / "cluster"
    cluster.commit_notebook("draft")
    cluster.commit_notebook("analysis")
    # After a compaction, the log alone cannot rebuild the index.
    cluster.require_command("delete", "draft")
    cluster.require_command("gc", "--keep-unused", "0s")
    entry_count = count_entries(cluster)
    cluster.require_command("cluster", "down")

    cluster.install_release()
    index_directory = cluster.directory / "data" / "store-0" / "index"
    if IS_CONTROL:
        count_entries(cluster)
    else:
        injection = ["-P", index_directory / "data.mdb", "-e", "inject=mkdir,mkdirat:signal=KILL:when=1"]
        node_command = [sys.executable, "-m", "recell", "node", cluster.directory / "nodes" / "store-0.toml"]
        cluster.run_process(
            "strace", "-f", "-o", cluster.root / "strace.log", *injection, *node_command, timeout=30
        )
    cluster.require_command("cluster", "down")
    print("index directory:", sorted(path.name for path in index_directory.iterdir()))

    cluster.run_command("list", PYTHONPATH=cluster.previous_path)
    cluster.require_command("cluster", "down")
    return entry_count, count_entries(cluster)


run_in(UpgradedDeployment, check_entries)
