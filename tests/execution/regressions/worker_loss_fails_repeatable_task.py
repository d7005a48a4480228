"""The loss of a worker fails a task that is safe to execute again.

Trigger: the worker is killed while a parent task runs. One of its nested tasks has created a file, and a second has
rewritten it. With `--query`, the task has only queried a SQLite database, in which another process then changes
another table. With `--link`, it has created a hard link to an input.
Cause: `UpdateMarker.publish_file_entries` (execution/worker/update_markers.py) takes any new signature for the first
attempt's update, also that of a file which the second attempt has created again, or which neither has written.
With `--link`, `StagingBoundary.add_link` stops staging, so the second attempt gets FileExistsError.
Control: the worker stays alive.
"""

# requires: faults

import contextlib
import sqlite3
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import os, sqlite3, sys, time, recell
from pathlib import Path
MARKER, OPTIONS, PATH = sys.argv[1], sys.argv[2:], Path("level.txt")
@recell.task
def compute_level():
    if "--query" in OPTIONS:
        level = sqlite3.connect("stations.db").execute("SELECT level FROM levels").fetchall()[0][0]
    elif "--link" in OPTIONS:
        os.link("input.txt", PATH)
        level = PATH.read_text()
    else:
        recell.task(lambda: PATH.write_text("300")).submit().result()
        recell.task(lambda: PATH.write_text(str(int(PATH.read_text()) - 273))).submit().result()
        level = PATH.read_text()
    Path(MARKER).touch()
    time.sleep(4)
    return level
print(compute_level.submit().result())"""


def check_retry(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    marker = cluster.ignored_directory / "started"
    (root / "input.txt").write_text("27")
    with contextlib.closing(sqlite3.connect(root / "stations.db")) as database:
        database.executescript("CREATE TABLE levels (level); INSERT INTO levels VALUES (27)")
        client = cluster.start_client(sys.executable, "-c", SCRIPT, marker, *sys.argv[1:])
        require_condition(wait_until(marker.exists, 60), "compute_level did not start")
        database.executescript("CREATE TABLE notes (note)")
    if not is_control:
        cluster.kill_nodes("worker-0")
        cluster.start_nodes()
    actual = get_last_line(cluster.finish_client(client))
    return actual == "27", "27", actual


run_with_faults(check_retry)
