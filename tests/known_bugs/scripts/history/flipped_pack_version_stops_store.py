"""One flipped bit in the version field of a pack stops its store node at every start, with "upgrade recell".

Promise: STORE-13, STORE-21.
Trigger: a store node stops, and a bit flips in the header of its newest pack. The other replica is intact.
Cause: the header has no checksum, so `check_pack_header` (formats/pack.py) raises FormatVersionError, which is fatal.
Control: the bit flips in the header's magic string. The node then starts and is refilled.
"""

import time

from harness import Cluster, run_scenario

MAGIC = b"recell-pack\n"


def check_restart(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    cluster.require_python("import os, recell; recell.put(os.urandom(4_000_000))")
    cluster.kill_nodes("store-0")
    with open(max(cluster.get_data_directory("store-0").glob("packs/*.pack")), "r+b") as file:
        header = bytearray(file.read(len(MAGIC) + 1))
        header[0 if is_control else -1] ^= 16
        file.seek(0)
        file.write(header)
    for _ in range(3):
        cluster.start_nodes("store-0")
        time.sleep(4)
    actual = "running" if cluster.is_running("store-0") else cluster.read_log("store-0").splitlines()[-1]
    return actual == "running", "running", actual


run_scenario(check_restart)
