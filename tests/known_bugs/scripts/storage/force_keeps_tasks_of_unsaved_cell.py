"""`%%recell force` discards no task if the cell itself has no saved execution, so the stale answer stays.

Trigger: a task read something that recell does not observe, here a file under RECELL_IGNORE_PATHS, and that
changed. The user adds `%%recell force` to the cell. If the cell is volatile (here it also calls a task with
cache=False), force never has an effect. With --edited, the cell is not volatile, but was also edited.
Cause: `Engine.restore_cell` (notebook/engine.py) calls `invalidate_cell` only if the lookup found a saved cell.
Otherwise the forced cell executes, and its tasks are looked up as usual.
Control: the cell is neither volatile nor edited.
"""

import sys

from harness import IS_CONTROL, SetupError, get_last_line, run_case

DEFINITIONS = """
import recell

@recell.task
def read_station(station):
    with open(%r) as file:
        return int(file.read()) + station

@recell.task(cache=False)
def check_service():
    return True
"""


def compare_outcomes(workspace):
    data_path = workspace.ignored / "observations.txt"
    is_edited = "--edited" in sys.argv and not IS_CONTROL
    source = "print(sum(read_station.map(range(3)).result()))"
    if not IS_CONTROL and not is_edited:
        source = f"assert check_service.submit().result()\n{source}"
    data_path.write_text("100")
    if get_last_line(workspace.require_notebook("analysis", [DEFINITIONS % str(data_path), source])) != "303":
        raise SetupError("The first run did not print 303")
    data_path.write_text("200")
    forced_source = "%%recell force\n" + "print('Total:')\n" * is_edited + source
    run = workspace.require_notebook("analysis", [DEFINITIONS % str(data_path), forced_source])
    print(run.stderr, end="")
    return "603", get_last_line(run)


run_case(compare_outcomes)
