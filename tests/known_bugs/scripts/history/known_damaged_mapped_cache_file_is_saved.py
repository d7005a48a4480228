"""A worker's mapped cache file is damaged after it was hashed, and the result from the bad bytes is saved.

Trigger: one byte of the file changes while the task runs, with its size and times unchanged.
Cause: `execution/worker/disk_cache.py::CacheFile.is_verified` relies on the file's signature.
Control: the byte is overwritten with its own value.
"""

import mmap
import sys

from harness import Cluster, require_condition, run_scenario, wait_until

DEFINITIONS = """
import os, sys, time, numpy, recell

@recell.task
def create_array():
    return numpy.ones(4_000_000, "uint8")

@recell.task
def sum_array(array, directory):
    open(f"{directory}/started", "w").close()
    for _ in range(600):
        if os.path.exists(f"{directory}/finished"):
            break
        time.sleep(0.1)
    return int(array.sum())
"""
SUM = DEFINITIONS + "print(sum_array.submit(create_array.submit(), sys.argv[1]).result())"
OFFSET = 2_500_000


def check_cache(root, is_control):
    cluster = Cluster(root).start_cluster()
    markers = cluster.ignored_directory
    cluster.require_python(DEFINITIONS + "create_array.submit().result()")
    path = require_condition(next(root.rglob("*.recell-content"), None), "the worker cached nothing")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[OFFSET] = 1  # Later writes to this dirty page do not change the file's times.
        client = cluster.start_client(sys.executable, "-c", SUM, markers)
        require_condition(wait_until((markers / "started").exists, 60), "the task did not start")
        mapping[OFFSET] = 1 if is_control else 101
        (markers / "finished").touch()
        cluster.finish_client(client)
    actual = cluster.require_python(SUM, markers)
    return actual == "4000000", "4000000", actual


run_scenario(check_cache)
