"""One lost record of an old `invalidate` fails every run that executes a new task, and no cell with tasks
is restored again.

Trigger: a cell with 30 tasks was invalidated, and its notebook deleted and collected. One bit flips in the only
blob that is left, in a cluster with one copy, as the default embedded cluster has. An unrelated notebook runs twice.
Cause: `client/lost_results.py::SupersededResults.load_fingerprints` loads every record under the SUPERSEDED key
and raises ContentMissingError. Nothing removes the entry: `gc/sweep.py` always keeps it, and `fsck` only reports.
Control: no bit flips.
"""

import os

from harness import Cluster, require_condition, run_scenario, write_notebook

SOURCE = """
import recell

@recell.task
def scale_value(value):
    return {0} * value

values = scale_value.map(range(30)).result()
"""
GROUP_HEADER = b"recell-pack\n"


def check_other_notebook(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    cluster.require_command("run", write_notebook(root / "old" / "a.ipynb", [SOURCE.format(2)]), "--name", "old")
    cluster.require_command("invalidate", "old", "--cell", 1)
    cluster.require_command("delete", "old")
    cluster.collect_garbage()
    require_condition(cluster.collect_garbage()["live_blobs"] <= 1, "more than one blob is left")
    for pack in () if is_control else cluster.get_data_directory("store-0").glob("packs/*.pack"):
        data = pack.read_bytes()
        for offset in range(0, len(data), 4096):
            if data.startswith(GROUP_HEADER, offset) and any(data[offset + 16 : offset + 24]):  # It has a blob.
                with open(pack, "r+b") as file:
                    os.pwrite(file.fileno(), bytes([data[offset + 500] ^ 1]), offset + 500)
    print(cluster.run_command("fsck").stdout, cluster.collect_garbage())
    path = write_notebook(root / "new" / "b.ipynb", [SOURCE.format(3)])
    results = [cluster.run_command("run", path, "--name", "new") for _ in range(2)]
    print(*(result.stderr[-1500:] for result in results))
    actual = [(result.returncode, result.stderr.splitlines()[-1].split(" in ")[0]) for result in results]
    expected = [(0, "new: 1 executed, 0 restored"), (0, "new: 0 executed, 1 restored")]
    return actual == expected, expected, actual


run_scenario(check_other_notebook)
