"""`today = ...` keeps yesterday's date although a later cell computes with it.

Symptom: on the next day every cell is restored, and the selection has yesterday's row count. The exit status is
0, and no notice is printed.

Trigger: the later cell reads the variable in a way that the syntax tree does not show, but that recell observes
as a read at run time:
--query     `table.query(condition)`, where a variable holds "time <= @today"
--script    `%run -i report.py`
--notebook  `%run report.ipynb`
--control reads `today` by name in that cell too.

Cause: only the string literals inside the call of an evaluator or magic were searched for the name.
"""

# cases: --query --script --notebook

from tests.support.scenarios.environment_changes import select_date
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import write_notebook

REPORT = "print((table.time <= today).sum())"
USE = select_case(
    {
        "--query": 'condition = "time <= @today"\nprint(len(table.query(condition)))',
        "--script": "%run -i report.py",
        "--notebook": "%run report.ipynb",
    }
)
CELLS = [
    'import pandas as pd\ntable = pd.DataFrame({"time": pd.date_range("2020-01-01", "2100-01-01")})',
    "today = pd.Timestamp.today().normalize()",
    "is_leap_year = bool(today.is_leap_year)\n" * IS_CONTROL + USE,
]


def write_reports(site):
    site.write_file("report.py", REPORT)
    write_notebook(site.directory / "report.ipynb", [REPORT])


compare_with_reference(
    write_reports, select_date(is_next_day=False), Run(CELLS), select_date(is_next_day=True), Run(CELLS)
)
