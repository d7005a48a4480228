"""The retry of a task that ran out of memory silently repeats the in-place update of its nested task.

Trigger: a task submits another, which appends a row to a file (--sqlite: adds 1 to a counter in a database). The
    parent then allocates memory, and together with an unrelated task exceeds the worker's `--memory`. It is killed
    and retried with a reservation, and the call succeeds. The update has been applied twice, with `retries=0`. The
    only notice is that about memory. If the parent appends by itself, the call fails and the file is right.
Cause (read from the code): `TaskQueue._retry_with_more_memory` (execution/queue/task_queue.py) only tests
    `can_retry`, which `describe_death` derives from the process's own updates. The client then submits a new call
    (`Resolver._repeat_abandoned`). The markers that guard other retries of a parent are keyed by its call id
    (execution/worker/update_markers.py), so the nested task counts one attempt.
Control: the worker has enough memory for both tasks.
"""

# cases: default --sqlite

import sqlite3
import sys

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SCRIPT = """
import os, sqlite3, sys, time, recell

def wait_for_path(path):
    deadline = time.time() + 60
    while not os.path.exists(path) and time.time() < deadline:
        time.sleep(0.05)

@recell.task
def record_member(uses_sqlite):
    if uses_sqlite:
        with sqlite3.connect("members.db") as connection:
            connection.execute("update counter set value = value + 1")
        connection.close()
    else:
        with open("members.csv", "a") as file:
            file.write("row\\n")

@recell.task
def process_member(uses_sqlite, gate):
    record_member.submit(uses_sqlite).result()
    open(gate + "/recorded", "w").close()
    data = os.urandom(1024) * (430 << 10)
    time.sleep(2)
    return len(data)

@recell.task
def hold_memory(gate):
    data = os.urandom(1024) * (330 << 10)
    open(gate + "/allocated", "w").close()
    wait_for_path(gate + "/recorded")
    time.sleep(5)
    return len(data)

other = hold_memory.submit(sys.argv[1])
wait_for_path(sys.argv[1] + "/allocated")
print(repr(process_member.submit("--sqlite" in sys.argv, sys.argv[1]).result(errors="return")))
other.result(errors="return")
"""


def run_scenario(workspace):
    workspace.start_cluster(1, 0)
    memory = "2G" if IS_CONTROL else "750M"
    workspace.start_logged_process("worker", "recell", "node", "--slots", 3, "--memory", memory)
    workspace.write_file("script.py", SCRIPT)
    workspace.write_file("members.csv", "")
    connection = sqlite3.connect(workspace.directory / "members.db")
    connection.executescript("create table counter (value); insert into counter values (0)")
    result = workspace.require_process(
        sys.executable, "script.py", workspace.ignored_directory, *sys.argv[1:]
    )
    require_condition(IS_CONTROL or "memory" in result.stdout + result.stderr, "no task ran out of memory")
    [(update_count,)] = connection.execute("select value from counter")
    update_count += workspace.read_file("members.csv").count("row")
    return "1 update(s)", f"{update_count} update(s)"


run_in(TaskWorkspace, run_scenario)
