"""A run hangs if the result of a task is lost and its input was reverted to an earlier version.

Promise: if every copy of a result is lost, its task runs again.
Trigger: a deterministic task reads a file, which is changed and reverted. A bit of the first result's only copy flips.
Cause: `_fill_selections` (client/matching.py) stops at the flagged entry, so the newer variant of the key is not among
the call's rejected variants. `TaskQueue._answer_from_index` returns the same entries instead of queueing the task, and
the client submits it again without counting a retry.
Control: the file is not changed.
"""

# requires: faults

import random

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, random, recell
@recell.task
def generate_data():
    return random.Random(int(pathlib.Path("seed.txt").read_text())).randbytes(100_000)"""
CALL = "print({label!r}, len(generate_data.submit().result()))"


def check_recomputation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS, CALL.format(label="length")])
    for text in ["1"] if is_control else ["1", "2", "1"]:
        (root / "seed.txt").write_text(text)
        cluster.require_command("run", notebook)
    cluster.flip_bit("store-0", random.Random(1).randbytes(100_000)[500:532])
    write_notebook(notebook, [DEFINITIONS, CALL.format(label="size")])
    result = cluster.run_command("run", notebook, timeout=30)
    print(result.stderr, cluster.get_statuses()["store-0"]["metrics"].get("queue_calls_total"), "calls")
    actual = "no result within 30 s" if result.returncode < 0 else get_last_line(result)
    return actual == "size 100000", "size 100000", actual


run_with_faults(check_recomputation)
