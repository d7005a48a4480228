"""A client waits for a healthy store node for as long as the node that relays to it is paused.

Promises: requests resume about 2.5 s after a store node pauses, and a client that cannot reach one store node
relays through another within 7 s (docs/replication.md, "Failover").
Trigger: a client cannot reach one of four store nodes, and relays through a second. That second process
pauses. The cluster declares it down and recovers, and two other nodes could relay, but the client makes no
progress.
With `--healed`, the direct link works again before the pause. The client then waits for up to 60 s.
Cause (read): `StoreRouter._fetch_routes` (cluster/store_router.py) resets only the connection whose own
address is down, not those relayed through it. The relay's kernel still acknowledges packets, so
`ConnectionPool._monitor_stalls` (rpc/pool.py) sees no stall, and a request's timeout leaves the connection
open.
Control: a store node that does not relay pauses instead.
"""

# cases: default --healed
# requires: faults

import re
import signal
import sys

from tests.support.scenarios.faults import Cluster, apply_rules, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until

CLIENT_GROUP_ID = 4242
RECOVERY_TIMEOUT = 30
CLIENT = """
import logging, os, time, recell

logger = logging.getLogger("recell.rpc.pool")
logger.setLevel(logging.INFO)
logger.addHandler(logging.StreamHandler())

@recell.task
def double_value(value, salt):
    return 2 * value

while True:
    double_value.map(range(64), salt=os.urandom(8)).result()
    print("finished a map", flush=True)
    time.sleep(0.2)
"""


def check_progress(root, is_control):
    cluster = Cluster(root, store_count=4).start_cluster()
    log_path = root / "client.log"

    def wait_for_maps(timeout):
        count = log_path.read_text().count("finished a map")
        return wait_until(lambda: log_path.read_text().count("finished a map") >= count + 3, timeout)

    group_command = ["setpriv", "--regid", CLIENT_GROUP_ID, "--clear-groups"]
    cluster.start_logged_process("client", *group_command, sys.executable, "-c", CLIENT)
    require_condition(wait_for_maps(90), "the client finished no map")
    apply_rules(
        "table ip cut {\nchain output { type filter hook output priority 0;\n"
        f"meta skgid {CLIENT_GROUP_ID} ip daddr {cluster.hosts['store-0']} meta mark set 1\n}}\n"
        "chain input { type filter hook input priority 0;\nmeta mark 1 drop\n}\n}"
    )
    require_condition(wait_for_maps(60), "the client did not relay")
    relay_hosts = require_condition(
        re.findall(r"relaying through ([\d.]+)", log_path.read_text()), "no relay"
    )
    if "--healed" in sys.argv:
        apply_rules("delete table ip cut")
    paused_node = next(
        node
        for node in cluster.list_nodes("store")[1:]
        if (cluster.hosts[node] == relay_hosts[-1]) != is_control
    )
    cluster.signal_nodes(signal.SIGSTOP, paused_node)
    has_progress = wait_for_maps(RECOVERY_TIMEOUT)
    cluster.require_python(CLIENT.replace("while True", "if True"))
    print(log_path.read_text()[-1000:])
    expected = "the client continues"
    actual = expected if has_progress else f"no progress within {RECOVERY_TIMEOUT} s"
    return actual == expected, expected, actual


run_with_faults(check_progress)
