"""A `recell delete` that has returned executes again later, and drops a checkpoint committed after it.

Trigger: one store node pauses while it has the request of `recell delete NAME`. The client repeats the request
at another node and exits with 0. The user runs the notebook again, which commits. Then the node resumes.
Cause: `CatalogClient.prune` sends only (name, keep_count) through `StoreRouter.call_any`, as if that were
idempotent. `CatalogService._prune_runs` drops whatever runs exist when it executes, and `rpc/responder.py` runs
the handlers of closed connections. `recell prune` sends the same request.
Control: the node pauses for the same steps, but after `delete` has returned.
"""

import signal
import time

from harness import Cluster, get_last_line, require_condition, run_scenario, write_notebook

LOAD = "import recell; print(recell.load_checkpoint('analysis')['value'][:4].hex())"


def check_delete(root, is_control):
    cluster = Cluster(root).start_cluster()
    path = write_notebook(root / "project" / "analysis.ipynb", ["value = b'old'"])
    cluster.require_command("run", path, "--name", "analysis")
    if is_control:
        cluster.require_command("delete", "analysis")
        cluster.signal_nodes(signal.SIGSTOP, node := "store-1")
    else:
        client, node = cluster.pause_store_at_request(
            "catalog.prune", lambda: cluster.start_client("recell", "delete", "analysis")
        )
        result = cluster.finish_client(client)
        require_condition(result.returncode == 0, f"delete failed: {result.stderr}")
    require_condition(cluster.list_notebooks() == [], "delete left the notebook")
    write_notebook(path, ["import os\nvalue = os.urandom(100_000)"])
    cluster.require_command("run", path, "--name", "analysis")
    expected = (cluster.list_notebooks(), cluster.require_python(LOAD))
    cluster.signal_nodes(signal.SIGCONT, node)
    time.sleep(3)
    cluster.require_recovery()
    print(cluster.collect_garbage())
    print(cluster.require_command("audit"))
    actual = (cluster.list_notebooks(), get_last_line(cluster.run_python(LOAD)))
    return actual == expected, expected, actual


run_scenario(check_delete)
