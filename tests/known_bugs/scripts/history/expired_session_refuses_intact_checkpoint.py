"""After a session expires, a colleague's `invalidate` makes every commit fail, although `gc` deleted nothing.

Trigger: `recell run` is paused for 75 s, and a `gc` with default options reclaims nothing. A colleague invalidates
a cell that the run has already committed. The run executes its remaining cells, and fails with "garbage
collection reclaimed some of its results". Its earlier checkpoint still holds all of them.
Cause: `Registration._reconfirm_checkpoint` takes a discarded index entry for reclaimed content (`are_tasks_saved`),
and `_has_expired` stays set for every later commit.
Control: the run is not paused.
"""

import json
import os
import signal
import time

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until, write_notebook

LONG_CELL = """import os, time
open({directory!r} + '/started', 'w').close()
while not os.path.exists({directory!r} + '/continue'):
    time.sleep(0.05)"""


def check_commit(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    directory = cluster.ignored_directory
    sources = [
        "import recell\n@recell.task\ndef get_value():\n    return 42",
        "value = get_value.submit().result()",
        LONG_CELL.format(directory=str(directory)),
        "print(value)",
    ]
    client = cluster.start_client("recell", "run", write_notebook(root / "project" / "n.ipynb", sources))
    require_condition(wait_until((directory / "started").exists, 60), "the third cell did not start")
    cluster.require_command("run", write_notebook(root / "colleague" / "n.ipynb", sources[:2]), "--name", "colleague")
    if not is_control:
        os.killpg(client.pid, signal.SIGSTOP)
        time.sleep(75)
    report = json.loads(cluster.require_command("gc", "--json"))
    require_condition(not report["reclaimed_bytes"], f"gc reclaimed data: {report}")
    os.killpg(client.pid, signal.SIGCONT)
    cluster.require_command("invalidate", "colleague", "--cell", 2)
    (directory / "continue").touch()
    actual = get_last_line(cluster.finish_client(client))
    return actual == "42", "42", actual


run_scenario(check_commit)
