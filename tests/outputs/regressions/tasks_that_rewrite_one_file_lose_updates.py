"""Tasks that each read a file and rewrite it lose each other's updates, even on one worker slot.

Trigger: each task of a map loads `summary.json`, adds its year and writes the file again, under a valid lock.
Cause: the tasks of a lease all read the version from before the lease, because writes are staged.
client/matching.py `match_candidates` checks the inputs of all results that arrive together before it installs
any, so all match and the last write wins. No task fails, and a script gets no notice.
Control: the script waits for each task before it submits the next.
"""

import json

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import fcntl, json, pathlib, sys
    import recell

    @recell.task
    def add_year(year):
        with open("summary.lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            path = pathlib.Path("summary.json")
            path.write_text(json.dumps([*json.loads(path.read_text()), year]))

    years = range(int(sys.argv[2]), int(sys.argv[2]) + 8)
    if sys.argv[1] == "map":
        add_year.map(years).result()
    else:
        for year in years:
            add_year.submit(year).result()
    print("succeeded")
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("summary.lock", "")
    lost_years = []
    for start in (1980, 1990, 2000):
        workspace.write_file("summary.json", "[]")
        # An error is no lost update.
        if (
            workspace.get_python_output("program.py", "loop" if IS_CONTROL else "map", start, may_fail=True)
            == "succeeded"
        ):
            lost_years += sorted(
                set(range(start, start + 8)) - set(json.loads(workspace.read_file("summary.json")))
            )
    return {"lost years": []}, {"lost years": lost_years}


run_in(TaskWorkspace, run_scenario)
