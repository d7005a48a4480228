"""`recell invalidate` and `%%recell force` report success, but the cell returns the same stale answer.

Trigger: the cell's task submits nested tasks, and those read something that recell does not observe, here a
file under RECELL_IGNORE_PATHS. After that changes, the user applies the documented remedy, `recell invalidate
NAME --cell N` (with --force: `%%recell force`). The run shows the cell and its task as executed, but the
nested tasks are reused, so the answer is the old one.
Cause: `invalidate_cell` (notebook/saving/invalidation.py) discards the tasks in the cell's task tree, and
`Session._record_nested_tasks` (client/session.py) puts nested tasks into no tree.
Control: the same task is mapped by the cell itself.
"""

import sys

from harness import IS_CONTROL, SetupError, get_last_line, run_case

DEFINITIONS = """
import recell

@recell.task
def read_station(station):
    with open(%r) as file:
        return int(file.read()) + station

@recell.task
def sum_stations(station_count):
    return sum(read_station.map(range(station_count)).result())
"""


def compare_outcomes(workspace):
    data_path = workspace.ignored / "observations.txt"
    call = "print(sum_stations(3))" if IS_CONTROL else "print(sum_stations.submit(3).result())"
    sources = [DEFINITIONS % str(data_path), call]
    data_path.write_text("100")
    if get_last_line(workspace.require_notebook("analysis", sources)) != "303":
        raise SetupError("The first run did not print 303")
    data_path.write_text("200")
    if "--force" in sys.argv:
        sources[1] = f"%%recell force\n{call}"
    else:
        print(workspace.require_command("invalidate", "analysis", "--cell", 2).stdout, end="")
    run = workspace.require_notebook("analysis", sources)
    print(run.stderr, end="")
    return "603", get_last_line(run)


run_case(compare_outcomes)
