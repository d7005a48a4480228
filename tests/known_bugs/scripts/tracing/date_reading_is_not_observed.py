"""A cell that computes with today's date is restored on the next day, with yesterday's result.

Symptom: the cell prints yesterday's value. The exit status is 0, and no notice is printed.

Triggers and causes (read from the code; each control confirms the trigger):
--argument  `time.time()` is passed to a function of the notebook that subtracts an age and converts it.
--sum       `date.fromtimestamp(time.time() + 86400)`.
            `_Flow._follow_timer` (tracing/dates/flow.py) follows neither an argument nor arithmetic other than
            a subtraction, and what it does not follow is a timer.
--column    `pd.to_datetime(table.end.fillna("today"))`, the usual way to close open periods.
            `_is_date_keyword` (tracing/hooks/dates.py) finds the string only in a local `str` or `list`.
--joblib    A function of the notebook calls `date.today()` under `joblib.Parallel`, whose processes have no
            hooks. Threads and forked pools rerun.
"""

from tests.support.scenarios.environment_changes import select_date
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CUTOFF_FUNCTION = "def get_cutoff(now, days):\n    return date.fromtimestamp({} - days * 86400)\n"
PERIODS = 'table = pd.DataFrame({"start": ["2020-01-01"] * 2, "end": ["2021-01-01", None]})\n'
DURATIONS = "print(list((ends - pd.to_datetime(table.start)).dt.days))"
AGES = (
    "def get_age(year):\n    return (date.today() - date(year, 1, 1)).days\n"
    "print(joblib.Parallel(2, prefer={!r})(joblib.delayed(get_age)(year) for year in (2000, 2020)))"
)
# Each case has the trigger and its control.
SOURCES = select_case(
    {
        "--argument": [
            CUTOFF_FUNCTION.format(now) + "print(get_cutoff(time.time(), 30).toordinal() - 1)"
            for now in ("now", "time.time()")
        ],
        "--sum": [
            f"print(date.fromtimestamp(time.time() {sign} 86400).toordinal() - 1)" for sign in ("+", "-")
        ],
        "--column": [
            f'{PERIODS}ends = pd.to_datetime(table.end.fillna({end}), format="ISO8601")\n{DURATIONS}'
            for end in ('"today"', "str(date.today())")
        ],
        "--joblib": [AGES.format(backend) for backend in ("processes", "threads")],
    }
)
CELLS = ["import time, joblib, pandas as pd\nfrom datetime import date", SOURCES[IS_CONTROL]]

compare_with_reference(select_date(is_next_day=False), Run(CELLS), select_date(is_next_day=True), Run(CELLS))
