"""A short-lived ignored file makes a healthy worker count as one that lacks a mount.

Promise: only a worker whose machine is faulty is quarantined, and only its tasks are repeated
(docs/execution.md, "Sick workers").
Trigger: all workers are on one machine. Each task records its index below RECELL_IGNORE_PATHS, in an SQLite
database, whose `-journal` exists during each transaction. With --marker, each task instead looks for a marker
file that it and its siblings create and remove, and appends a line.
Cause (read): `worker/ignored_paths.py` and `WorkerQueries._ask_witnesses` ask the suspect and the witnesses
once, at slightly different times, and do not check the file's age. If the answers differ, the result is
volatile and the worker gets a fault. If the client sees the file too, the task and its write are repeated.
Control: the database has no journal, or no task creates the marker.
"""

# cases: default --marker

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

ROUND_COUNT = 4
CLIENT = """
import pathlib, sqlite3, sys, time, recell

@recell.task
def insert_row(index, path, is_control):
    connection = sqlite3.connect(path, timeout=100)
    connection.execute("pragma journal_mode=" + ("off" if is_control else "delete"))
    connection.execute("insert into progress values (?)", (index,))
    connection.commit()
    connection.close()

@recell.task
def append_line(index, path, is_control):
    marker = pathlib.Path(path + ".busy")
    if not marker.exists() and not is_control:
        marker.touch()
        time.sleep(0.001)
        marker.unlink(missing_ok=True)
    with open(path, "a") as file:
        print(index, file=file)

path, is_control = sys.argv[1], "--control" in sys.argv
if "--marker" in sys.argv:
    append_line.map(range(1000), path=path, is_control=is_control).result()
    print(len(pathlib.Path(path).read_text().split()) - 1000)
else:
    connection = sqlite3.connect(path)
    connection.execute("create table progress (task_index)")
    insert_row.map(range(500), path=path, is_control=is_control).result()
    print(connection.execute("select count(*) from progress").fetchone()[0] - 500)
"""


def check_healthy_workers(workspace):
    workspace.start_cluster(1, 3)
    workspace.write_file("client.py", CLIENT)
    options = ["--marker"] * ("--marker" in sys.argv) + ["--control"] * IS_CONTROL
    duplicate_count = sum(
        int(workspace.get_python_output("client.py", workspace.ignored_directory / f"log-{index}", *options))
        for index in range(ROUND_COUNT)
    )
    quarantine_count = len(workspace.find_log_lines("quarantined"))
    return (
        {"duplicate_count": 0, "quarantine_count": 0},
        {"duplicate_count": duplicate_count, "quarantine_count": quarantine_count},
    )


run_in(Workspace, check_healthy_workers)
