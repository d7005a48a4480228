"""`gc` deletes the result of a parent task while a running cell holds its Ref.

Promise: `gc` keeps everything reused since the oldest open session began.
Trigger: a long cell reuses a parent task, and has not fetched the value yet. Another user invalidates a cell that
called only the nested task, calls the parent again, and runs `gc --keep-unused 0s`.
Cause: a hit stamps only the entry's key. The outdated parent's entry is flagged, and `EntryLists.add_entry`
(cluster/replication/entry_lists.py) replaces it. Unlike a discarded entry, it gets no RETIRED copy, so nothing
references its blobs.
Control: no `gc`.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import os, time, recell
@recell.task
def draw_sample(index):
    return os.urandom(8).hex()
@recell.task
def run_member(index):
    return draw_sample.submit(index).result() * 1000
"""
HOLD_REF = """refs = run_member.map([0])
refs.wait()
open("ignored/started", "w").close()
while not os.path.exists("ignored/released"):  # Stands for a long computation.
    time.sleep(0.1)
print(refs[0].result()[:16])"""


def check_held_result(root, is_control):
    cluster = Cluster(root).start_cluster()

    def run_notebook(name, source):
        return cluster.require_command(
            "run", write_notebook(root / f"{name}.ipynb", [DEFINITIONS, source])
        ).strip()

    expected = run_notebook("samples", "print(draw_sample.submit(0).result())")
    read_value = "print(run_member.submit(0).result()[:16])"
    require_condition(run_notebook("members", read_value) == expected, "the nested task was not reused")
    cluster.require_command("delete", "members")
    cluster.collect_garbage("14d")
    client = cluster.start_client(
        "recell", "run", write_notebook(root / "analysis.ipynb", [DEFINITIONS, HOLD_REF])
    )
    require_condition(
        wait_until((cluster.ignored_directory / "started").exists, 120), "the cell received no Ref"
    )
    cluster.require_command("invalidate", "samples", "--cell", 2)
    require_condition(run_notebook("edited", f"count = 1\n{read_value}") != expected, "the parent was reused")
    if not is_control:
        print(cluster.collect_garbage())
    (cluster.ignored_directory / "released").touch()
    result = cluster.finish_client(client)
    print(result.stdout, result.stderr)
    return get_last_line(result) == expected, expected, get_last_line(result)


run_with_faults(check_held_result)
