"""A pin transaction that timed out in an etcd follower is applied after its export has finished.

Trigger: the etcd follower that the store nodes use cannot send to its peers for about 4 s during `recell export`.
No store node fails. The next export to that path, after an edit and a run, writes the outdated checkpoint.
Cause: `EtcdCoordinator` gives up on a write after 3 s, but the follower's proposal is still queued in TCP. The
retry pins and unpins. The first transaction requires only that the pin is absent and the run unchanged, which
holds again. Unlike in delayed_pin_makes_export_stale.py, the request is delayed after the store node's checks.
Control: the follower is disconnected after the first export.
"""

import shutil
import time

import psutil
from harness import Cluster, apply_rules, require_condition, run_scenario, write_notebook


def check_export(root, is_control):
    cluster = Cluster(root)
    # Store nodes use etcd-0 until it fails. It starts after the election, so it is a follower.
    cluster.start_nodes("etcd-1", "etcd-2")
    time.sleep(5)
    cluster.start_nodes("etcd-0")
    time.sleep(3)
    cluster.start_cluster()
    require_condition("became leader" not in cluster.read_log("etcd-0"), "etcd-0 is the leader")
    path, bundle = root / "project" / "analysis.ipynb", root / "bundle"
    cluster.require_command("run", write_notebook(path, ["value = 'old'"]), "--name", "analysis")
    if is_control:
        cluster.require_command("export", "analysis", bundle)
    connections = psutil.Process(cluster.processes["etcd-0"].pid).net_connections()
    peer_port = max(item.laddr.port for item in connections if item.status == psutil.CONN_LISTEN)
    # The length only times the fault: it begins with the pin's proposal, and TCP holds all later messages.
    apply_rules(
        "table ip partition { chain input { type filter hook input priority 0;\n"
        f"ip saddr {cluster.hosts['etcd-0']} tcp sport {peer_port} ip length > 700 drop\n}}\n}}"
    )
    start_time = time.monotonic()
    time.sleep(4) if is_control else cluster.require_command("export", "analysis", bundle)
    apply_rules("delete table ip partition")
    duration = time.monotonic() - start_time
    print(f"the fault lasted {duration:.1f} s")
    require_condition(duration > 3, "no write timed out")
    time.sleep(5)
    cluster.require_command("run", write_notebook(path, ["value = 'new'"]), "--name", "analysis")
    shutil.rmtree(bundle)
    print(cluster.run_command("export", "analysis", bundle).stderr)
    cluster.require_command("import", bundle, "--name", "copy")
    actual = cluster.require_python("import recell; print(recell.load_checkpoint('copy')['value'])")
    return actual == "new", "new", actual


run_scenario(check_export)
