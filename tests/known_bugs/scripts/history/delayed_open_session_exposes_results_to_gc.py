"""`gc` deletes the results of a running script that was never silent, and the script gets a second value.

Trigger: one store node pauses while it has a starting client's request to open its session. The client opens
the session at another node and computes results. One GC cycle runs, the node resumes, and another cycle runs.
Cause: `CatalogService._open_session` overwrites an existing session record. The delayed request therefore moves
the live session to the present GC epoch, and the next horizon passes everything that the client has stamped.
The cluster has 8 store nodes, because those that take part in the failover keep all data of that epoch.
Control: the node pauses for the same steps, but after the session is open.
"""

import signal
import sys
import time

from harness import Cluster, require_condition, run_scenario

SCRIPT = """
import os, sys, zlib, recell

@recell.task
def draw_sample(index):
    return os.urandom(100_000)

def describe_values(refs):
    try:
        return zlib.crc32(b"".join(refs.result()))
    except recell.RecellError as error:
        return type(error).__name__

refs = draw_sample.map(range(40))
print(describe_values(draw_sample.map(range(40))), describe_values(refs), flush=True)
sys.stdin.read()
print(describe_values(draw_sample.map(range(40))), describe_values(refs))
"""


def check_session(root, is_control):
    cluster = Cluster(root, store_count=8).start_cluster()

    def start_script():
        return cluster.start_client(sys.executable, "-c", SCRIPT)

    if is_control:
        client, node = start_script(), "store-1"
    else:
        client, node = cluster.pause_store_at_request("catalog.open_session", start_script)
    expected = require_condition(client.stdout.readline().strip(), "the script printed no values")
    cluster.signal_nodes(signal.SIGSTOP, node)
    print(cluster.collect_garbage())
    cluster.signal_nodes(signal.SIGCONT, node)
    time.sleep(3)
    cluster.require_recovery()
    print(cluster.collect_garbage())
    result = cluster.finish_client(client)
    actual = result.stdout.strip() or result.stderr[-300:]
    return actual == expected, expected, actual


run_scenario(check_session)
