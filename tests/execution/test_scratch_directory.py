"""A killed worker leaves no key behind, and the next worker removes its other files."""

import os
import subprocess
import sys
from pathlib import Path

from recell.cluster.config import load_config

WORKER_SCRIPT = """
from recell.cluster.embedded import resolve_cluster
from recell.cluster.store_router import StoreRouter
from recell.execution.worker.scratch import create_cluster_file, create_scratch_directory
directory = create_scratch_directory()
print(directory, create_cluster_file(StoreRouter(resolve_cluster()), directory), flush=True)
input()
"""


def start_worker(temporary_directory):
    process = subprocess.Popen(
        [sys.executable, "-c", WORKER_SCRIPT],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, "TMPDIR": str(temporary_directory)},
    )
    return process, *map(Path, process.stdout.readline().split())


def test_only_the_directory_of_a_dead_worker_is_removed(cluster, tmp_path):
    killed, killed_directory, _ = start_worker(tmp_path)
    running, running_directory, cluster_file = start_worker(tmp_path)
    killed.kill()
    killed.communicate()
    assert not any("PRIVATE KEY" in path.read_text() for path in killed_directory.iterdir())
    start_worker(tmp_path)[0].communicate("\n")
    assert running_directory.exists() and not killed_directory.exists()
    assert load_config(cluster_file).credential.private_key
    running.communicate("\n")
