"""An exception to P2, which journal/bugs explains.

--outage: a read ends with neither content nor a miss if the store node is paused for over 120 s.
Control: the pause is short.
"""

# requires: faults

import signal
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

READER = """
import recell
value = recell.task(lambda: bytes(100_000)).submit()
print(recell.task(lambda data: len(data)).submit(value).result(), flush=True)
input()
print(len(value.result()))
"""


def check_promise(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    client = cluster.start_client(sys.executable, "-c", READER)
    expected = require_condition(client.stdout.readline().strip(), "the tasks failed")
    cluster.signal_nodes(signal.SIGSTOP, "store-0")
    print(file=client.stdin, flush=True)
    wait_until(lambda: client.poll() is not None, 5 if is_control else 240)
    cluster.signal_nodes(signal.SIGCONT, "store-0")
    actual = get_last_line(cluster.finish_client(client))
    return actual == expected, expected, actual


run_with_faults(check_promise)
