"""A threshold edit in a cell that calls `to_excel` executes an earlier, expensive cell that wrote another workbook.

Trigger: the notebook imports seaborn, and never uses it. `import statsmodels.api` and `tqdm.pandas()` have the same
effect, as has `read_excel` in the edited cell. The control has no such import.
Cause: the import makes recell watch the audited packages, so the first export counts as a change to openpyxl. The
edited cell reaches openpyxl only through pandas, which is not predicted. `find_missed_origins` rejects its execution,
and the run goes back.
"""

# requires: openpyxl seaborn statsmodels tqdm

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import time\nimport pandas as pd" + "\nimport seaborn as sns" * (not IS_CONTROL),
    """time.sleep(1.5)
table = pd.DataFrame({'date': pd.date_range('2000-01-01', periods=3), 'tasmax': [1, 4, 9]})
table.to_excel('all_days.xlsx')""",
    "hot_days = table[table.tasmax > THRESHOLD]\nhot_days.to_excel('hot_days.xlsx')\nprint(len(hot_days))",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if site.run_notebook()[0] != "2":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    output, statuses = site.run_notebook()
    return ("1", ["restored", "executed"]), (output, statuses[1:])


run_in(JupyterSite, get_results)
