"""A cell that computes a cutoff from the time of day is restored with its first result.

Symptom: the cell counts the observations of the last six hours. One of them leaves that window, and the next run still counts it.
  With --hours the restored cell says which time it keeps. With --program (`!date`) it says nothing.
Trigger: --hours `datetime.now() - timedelta(hours=6)`. --program `!date -d '6 hours ago' +%s`.
Cause (read from the manual; each control confirms the trigger): the observed input is the local date, whatever the resolution of the
  computation, and a program's readings of the clock are not observed.
--control passes the cutoff in a file.
"""

# cases: --hours --program

import time

from tests.support.scenarios.script import IS_CONTROL, require_equal, select_case
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

SECONDS_IN_WINDOW = 6 * 3600
REMAINING_SECONDS = 45
CUTOFF_SOURCE = select_case(
    {
        "--hours": "cutoff = (datetime.now() - timedelta(hours=6)).timestamp()",
        "--program": "lines = !date -d '6 hours ago' +%s\ncutoff = int(lines[0])",
    }
)


def check_window(workspace):
    expiry_time = time.time() + REMAINING_SECONDS
    cutoff_source = "cutoff = float(open('cutoff.txt').read())" if IS_CONTROL else CUTOFF_SOURCE
    cells = [
        f"from datetime import datetime, timedelta\ntimes = [{expiry_time - SECONDS_IN_WINDOW}]",
        f"{cutoff_source}\nprint(sum(item > cutoff for item in times))",
    ]
    write_notebook(workspace.directory / "analysis.ipynb", cells)

    def count_observations():
        workspace.write_file("cutoff.txt", str(time.time() - SECONDS_IN_WINDOW))
        return workspace.require_command("run", "analysis.ipynb").stdout.strip()

    require_equal(count_observations(), "1", "the first count")
    time.sleep(max(0, expiry_time + 2 - time.time()))
    return "0", count_observations()


run_in(Workspace, check_window)
