"""Without any fault, the appends of nested tasks are doubled if their parents create one shared file.

Promise: OUT-1, TASK-21, OUT-15.
Trigger: two parent tasks each have a nested task append a row, and then write one file unless it exists.
Cause: the second parent's staged file conflicts with the first one's, so `Resolver._repeat_conflicting`
(client/resolver.py) submits it again. `has_modified_in_place` covers only the parent's own changes, and the new call
has a new id, so the update markers of its nested tasks do not count the first attempt.
Control: the parents write the file without testing for it.
"""

from harness import IS_CONTROL, run_case

SCRIPT = f"""
import os, pathlib, sys, time, recell
MARKER_DIRECTORY = sys.argv[1]
@recell.task
def append_row(region):
    with open("rows.csv", "a") as file:
        file.write(region + "\\n")
@recell.task
def process_region(region):
    append_row.submit(region).result()
    if {IS_CONTROL} or not os.path.exists("grid.txt"):
        pathlib.Path("grid.txt").write_text("grid")
    pathlib.Path(MARKER_DIRECTORY, region).touch()
    while len(os.listdir(MARKER_DIRECTORY)) < 2:  # Stands for computations that overlap.
        time.sleep(0.05)
process_region.map(["north", "south"]).result()
print("finished")
"""


def check_rows(workspace):
    workspace.write_file("main.py", SCRIPT)
    workspace.write_file("rows.csv", "")
    print(workspace.run_python("main.py", workspace.ignored_directory, may_fail=True))
    return ["north", "south"], sorted(workspace.read_file("rows.csv").split())


run_case(check_rows)
