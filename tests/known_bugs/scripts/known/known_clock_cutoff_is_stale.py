"""A cell that selects records by the present time is restored, with no notice.

Trigger: a cell counts the forecasts whose valid time has passed. The notebook runs again after one more has passed.
Cause: the clock is no input; nothing marks a cell that calls `datetime.now` as volatile.
--control reads the present time from a file.
"""

import time

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

NOW = "float(open('now.txt').read())" if IS_CONTROL else "datetime.datetime.now().timestamp()"


def get_results(site):
    site.require_run(Run(["import datetime"]))
    valid_time = time.time() + 15
    run = Run(["import datetime", f"print(sum(valid_time < {NOW} for valid_time in [0, {valid_time}]))"])
    site.run_shell("date +%s > now.txt")
    if site.require_run(run).output != "1":
        raise SetupError("the first run took over 15 s")
    time.sleep(max(valid_time - time.time(), 0) + 2)
    site.run_shell("date +%s > now.txt")
    print((result := site.execute_run(run)).log)
    return "2", result.format_answer()


run_in(ReferenceSite, get_results)
