"""Without any fault, a parent task that computes the missing files reports that none was missing.

Promise: TASK-1, OUT-11 ("the result of a local call"), CELL-1, OUT-4.
Trigger: a parent tests which outputs are absent, has nested tasks write those, and returns their results.
Cause: the parent publishes the nested files itself, so its observations of their absence no longer hold when the
client checks them. `_select_entries` (client/matching.py) takes that for a conflict with another process, and
`Resolver._repeat_conflicting` returns the value of a second execution, which finds the files of the first.
Control: the script calls the parent function directly.
"""

from harness import IS_CONTROL, run_case

SCRIPT = f"""
import os, pathlib, recell
@recell.task
def convert_year(year):
    pathlib.Path(f"{{year}}.csv").write_text(str(year))
    return year
@recell.task
def convert_missing_years(years):
    return convert_year.map([year for year in years if not os.path.exists(f"{{year}}.csv")]).result()
years = [2001, 2002, 2003]
print(convert_missing_years(years) if {IS_CONTROL} else convert_missing_years.submit(years).result())
"""


def check_result(workspace):
    workspace.write_file("main.py", SCRIPT)
    workspace.write_file("2001.csv", "2001")
    return "[2002, 2003]", workspace.run_python("main.py")


run_case(check_result)
