"""A finished export's pin comes back, and the next export to that path writes the outdated checkpoint.

Trigger: one store node pauses while it has the pin request of `recell export`. The export finishes through another
node, and the node resumes. The user edits and runs the notebook, removes the old bundle and exports again.
Cause: `CatalogService._add_pin` executes the delayed request after `_remove_pin`, and an export's pin never
expires. `Exporter.find_pinned_run` takes it for an interrupted export, and resumes that one.
Control: the node pauses after the first export has finished.
"""

import shutil
import signal
import time

from harness import Cluster, require_condition, run_scenario, write_notebook


def check_export(root, is_control):
    cluster = Cluster(root).start_cluster()
    path, bundle = root / "project" / "analysis.ipynb", root / "bundle"
    cluster.require_command("run", write_notebook(path, ["value = 'old'"]), "--name", "analysis")
    if is_control:
        cluster.require_command("export", "analysis", bundle)
        cluster.signal_nodes(signal.SIGSTOP, node := "store-1")
        time.sleep(4)
    else:
        client, node = cluster.pause_store_at_request(
            "catalog.pin", lambda: cluster.start_client("recell", "export", "analysis", bundle)
        )
        require_condition(cluster.finish_client(client).returncode == 0, "the first export failed")
    cluster.signal_nodes(signal.SIGCONT, node)
    time.sleep(3)
    cluster.require_recovery()
    cluster.require_command("run", write_notebook(path, ["value = 'new'"]), "--name", "analysis")
    shutil.rmtree(bundle)
    print(cluster.run_command("export", "analysis", bundle))
    cluster.require_command("import", bundle, "--name", "copy")
    actual = cluster.require_python("import recell; print(recell.load_checkpoint('copy')['value'])")
    return actual == "new", "new", actual


run_scenario(check_export)
