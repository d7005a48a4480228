"""An expensive cell that uses `joblib.Parallel` executes whenever a file appears beside the notebook.

Promise: BRIEF-2. docs/inputs.md states this cost only for `python script.py`.
Trigger: a later cell writes `hot_days_<threshold>.csv`, so the cell executes after each new threshold. scikit-learn's
`cross_val_score(n_jobs=2)` has the same effect. The control has `n_jobs=1`.
Cause: joblib starts its processes with `python -m` and `python -c`. Their import system lists the working directory,
and all names in that listing are an input (`module_searches.py`), not only those of modules.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import pathlib, time\nfrom joblib import Parallel, delayed",
    f"time.sleep(1.5)\nvalues = Parallel(n_jobs={1 if IS_CONTROL else 2})(delayed(abs)(item) for item in [1, 4, 9])",
    """count = sum(value > THRESHOLD for value in values)
pathlib.Path('hot_days_THRESHOLD.csv').write_text(str(count))
print(count)""",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if site.run_notebook()[0] != "2":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    output, statuses = site.run_notebook()
    return ("1", ["restored", "executed"]), (output, statuses[1:])


run_scenario(get_results)
