"""`gc` deletes the results of a running script whose native call holds the GIL for over 65 s. No fault is needed.

Trigger: the script holds Refs and makes one long call that keeps the GIL, here a regular expression match, while
another user runs `gc --keep-unused 0s`. In a notebook this also leads to the dangling checkpoint of
rerun_after_expired_session_commits_lost_results.py.
Cause: `cluster/catalog_client.py::CatalogClient._renew_session` runs on a Python thread of the user's process.
Control: the script waits for the same time in a call that releases the GIL.
"""

import signal
import sys

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until

SCRIPT = """
import os, re, signal, sys, time, zlib, recell

@recell.task
def draw_sample(index):
    return os.urandom(10_000)

refs = draw_sample.map(range(20))
print(zlib.crc32(b"".join(refs.result())), flush=True)
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(200)
try:
    time.sleep(200) if sys.argv[1] == "True" else re.match("(a+)+b", "a" * 60)
except KeyboardInterrupt:
    pass
print(zlib.crc32(b"".join(refs.result())))
"""


def check_session(root, is_control):
    cluster = Cluster(root).start_cluster()
    client = cluster.start_client(sys.executable, "-c", SCRIPT, is_control)
    expected = require_condition(client.stdout.readline().strip(), "the script printed no value")
    wait_until(lambda: not cluster.collect_garbage()["open_sessions"], 90, 5)
    client.send_signal(signal.SIGALRM)
    actual = get_last_line(cluster.finish_client(client))
    return actual == expected, expected, actual


run_scenario(check_session)
