"""Any edit of the setup cell, such as a threshold or a further import, executes the expensive cells that plot.

Promise: BRIEF-2; options are saved by value, and count only for the cells that read them (docs/reruns.md#settings).
Trigger: the cell imports pyplot and then assigns `pd.options.display.max_rows`. `%config InlineBackend...` has the
same effect. If MetPy is installed, the first cell that opens a dataset executes too. The control sets no option.
Cause: the snapshot of matplotlib's default options in `InternalWrites` differs after the cell, which did not touch
them. That is an UNHASHED_CHANGE, so each edit gives matplotlib another state.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import time\nimport pandas as pd\nimport matplotlib.pyplot as plt\n"
    + "pd.options.display.max_rows = 20\n" * (not IS_CONTROL)
    + "threshold = THRESHOLD",
    "time.sleep(1.5)\nvalues = [1, 4, 9]\nplt.plot(values);",
    "print(sum(value > threshold for value in values))",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_scenario(get_results)
