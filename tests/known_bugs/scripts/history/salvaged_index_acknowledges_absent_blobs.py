"""After a lost index, a store node acknowledges uploads of blobs that it does not have, so a new commit is empty.

Trigger: a value is stored, used again over 60 s later, deleted and collected. The node then loses its index.
A later run computes the same value and commits with status 0, but its bytes are never written.
Cause: `storage/recovery.py::_salvage_blobs` replays blob rows from the remaining packs. The row written by
`touch_blobs` survives in a live pack, while compaction has removed both the data and the row of the deletion.
`StorageEngine.find_missing` trusts that row, so the upload is skipped. With two copies, one is silently absent.
Control: the index is lost too, but the value was not used a second time.
"""

import shutil
import time

from harness import Cluster, get_last_line, run_scenario, write_notebook

LOAD = "import recell; print(len(recell.load_checkpoint('latest')['value']))"


def check_upload(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()

    def run_notebook(name, seed):
        source = f"import random\nvalue = random.Random({seed}).randbytes(8_000_000)\nlabel = {name!r}"
        cluster.require_command("run", write_notebook(root / name / "a.ipynb", [source]), "--name", name)

    def stop_store():
        cluster.processes["store-0"].terminate()
        cluster.processes["store-0"].wait(60)

    run_notebook("first", 1)
    time.sleep(63)
    stop_store()
    cluster.start_cluster()
    run_notebook("kept", 2)
    if not is_control:
        run_notebook("second", 1)
        cluster.require_command("delete", "second")
    stop_store()
    cluster.start_cluster()
    cluster.require_command("delete", "first")
    print(cluster.collect_garbage(), cluster.collect_garbage())
    stop_store()
    shutil.rmtree(cluster.get_data_directory("store-0") / "index")
    cluster.start_cluster()
    run_notebook("latest", 1)
    actual = get_last_line(cluster.run_python(LOAD))
    return actual == "8000000", "8000000", actual


run_scenario(check_upload)
