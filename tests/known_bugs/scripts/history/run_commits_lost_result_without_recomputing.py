"""With every copy of a result lost, `recell run` executes nothing and commits another unreadable checkpoint.

Trigger: one bit of a task's result flips in a cluster with one copy, as the default embedded cluster has.
`load_checkpoint` and `fsck` both meet the miss. The user then runs the notebook again.
Cause: `CellIndex.load_cell` reads only the cell's record, and `Registration.commit_checkpoint` confirms nothing.
Neither `fsck` nor `load_checkpoint` flags the entry, so no run recomputes it until a cell reads the value.
Control: no bit flips.
"""

import random

from harness import Cluster, get_last_line, run_scenario, write_notebook

SOURCE = """
import random, recell

@recell.task
def simulate_member(seed):
    return random.Random(seed).randbytes(10_000)

members = simulate_member.map(range(3))
"""
LOAD = "import recell; print(sum(map(len, recell.load_checkpoint('ensemble')['members'].result())))"


def check_recomputation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    path = write_notebook(root / "project" / "ensemble.ipynb", [SOURCE])
    cluster.require_command("run", path, "--name", "ensemble")
    if not is_control:
        cluster.flip_bit("store-0", random.Random(1).randbytes(10_000)[100:132])
    print(get_last_line(cluster.run_python(LOAD)), cluster.run_command("fsck").stdout, sep="\n")
    rerun = cluster.run_command("run", write_notebook(path, [SOURCE, "label = 'new'"]), "--name", "ensemble")
    print(rerun.stderr)
    actual = f"run status {rerun.returncode}, {get_last_line(cluster.run_python(LOAD))}"
    return actual == "run status 0, 30000", "run status 0, 30000", actual


run_scenario(check_recomputation)
