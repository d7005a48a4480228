"""A client process that runs new tasks continuously and checks every result."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.support.cluster import LocalCluster

# The results are random, so a lost or repeated task changes them.
_SCRIPT = """
import os, select, sys
import recell

@recell.task
def draw_bytes(index):
    return index, os.urandom(4096)

results = []
while not select.select([sys.stdin], [], [], 0.02)[0]:
    results += draw_bytes.map(range(len(results), len(results) + 20)).result()
    if len(results) == 20:
        print("started", flush=True)
assert [index for index, _ in results] == list(range(len(results)))
assert draw_bytes.map(range(len(results))).result() == results, "a saved result changed"
"""


@contextlib.contextmanager
def run_task_load(cluster: LocalCluster, directory: Path) -> Iterator[None]:
    """Run tasks during the block. Afterwards, assert that none failed and every result is still saved."""
    script = directory / "load.py"
    script.write_text(_SCRIPT)
    environment = {**os.environ, "RECELL_CLUSTER": str(cluster.cluster_file)}
    with subprocess.Popen(
        [sys.executable, script],
        cwd=directory,
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        try:
            assert process.stdout.readline() == b"started\n"
            yield
            process.stdin.close()
            assert process.wait(timeout=120) == 0
        finally:
            process.kill()
