"""A commit that waited in a paused store node brings back a deleted notebook.

Trigger: a store node pauses while it has a commit request, which then succeeds through another node. The run is
killed in a later cell. The user deletes the notebook, and the node resumes.
With --prune: the user instead edits and runs the notebook and runs `prune --keep 1`; the old run becomes the head.
Cause: `CatalogService._commit_checkpoint` recognizes a repeated request only by the run's record, which `delete`
and `prune` remove. The killed client's session stays registered until a GC cycle after its expiry.
Control: the node resumes before the deletion.
"""

import os
import signal
import sys
import time

from harness import Cluster, require_condition, run_scenario, wait_until, write_notebook


def check_catalog(root, is_control):
    cluster = Cluster(root).start_cluster()
    path = write_notebook(root / "project" / "n.ipynb", ["value = 'old'", "import time; time.sleep(600)"])
    client, node = cluster.pause_store_at_request(
        "catalog.commit", lambda: cluster.start_client("recell", "run", path, "--name", "analysis")
    )
    require_condition(wait_until(cluster.list_notebooks, 60), "the commit did not fail over")
    os.killpg(client.pid, signal.SIGKILL)

    def resume_node():
        cluster.signal_nodes(signal.SIGCONT, node)
        time.sleep(3)

    if is_control:
        resume_node()
    if "--prune" in sys.argv:
        cluster.require_command("run", write_notebook(path, ["value = 'new'"]), "--name", "analysis")
        cluster.require_command("prune", "analysis", "--keep", 1)
        resume_node()
        actual = cluster.require_python("import recell; print(recell.load_checkpoint('analysis')['value'])")
        return actual == "new", "new", actual
    cluster.require_command("delete", "analysis")
    resume_node()
    actual = cluster.list_notebooks()
    return actual == [], [], actual


run_scenario(check_catalog)
