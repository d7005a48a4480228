"""A store node that starts while `index/manifest` is absent deletes its intact index files, so putting the manifest back cannot help.

Symptom: a one-copy store is started once during a restore of its files, before the manifest has arrived. It is stopped, the manifest is
  put back, and it is started again. All 60 saved random results of a script have other values. Checkpoints stay readable.
Trigger: the manifest is absent at a start, and GC has compacted the log, so that the index cannot be rebuilt from it.
Cause (read from the code; the control confirms the trigger): storage/run_index.py, `RunIndex._read_manifest`, takes an absent file for
  an empty index, and `open` then unlinks every run.
--control leaves the manifest in place.
"""

import shutil

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITE_GARBAGE = "import os, recell\nfor _ in range(20): recell.put(os.urandom(8 << 20))"


def check_saved_results(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    digest = cluster.commit_notebook("analysis")
    cluster.get_python_output("-c", WRITE_GARBAGE)
    cluster.require_command("gc", "--keep-unused", "0s")
    samples = cluster.map_samples()
    cluster.require_command("cluster", "down")
    manifest_path = cluster.directory / "data/store-0/index/manifest"
    if not IS_CONTROL:
        shutil.move(manifest_path, cluster.root / "manifest")
    cluster.run_command("cluster", "up", "--dir", cluster.directory, timeout=60)
    cluster.run_command("cluster", "down")
    if not IS_CONTROL:
        shutil.move(cluster.root / "manifest", manifest_path)
    cluster.start_cluster()
    actual = {
        "checkpoint": cluster.read_checkpoint("analysis"),
        "changed results": sum(old != new for old, new in zip(samples, cluster.map_samples(), strict=True)),
    }
    return {"checkpoint": digest, "changed results": 0}, actual


run_in(Deployment, check_saved_results)
