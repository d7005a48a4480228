"""A threshold edit in a cell that uses hvPlot runs an earlier, expensive cell with a plot twice.

Promise: BRIEF-2.
Trigger: both cells call `hvplot()`. In the control, only the edited one does.
Cause: the first plot counts as a change to a library, so its cell is replayed. The change has another digest in the
replay ("it changes a library differently each time"), so the run goes back and executes the cell as well.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import time\nimport pandas as pd\nimport hvplot.pandas",
    "time.sleep(1.5)\nvalues = pd.Series([1, 4, 9])" + "\nvalues.hvplot()" * (not IS_CONTROL),
    "values[values > THRESHOLD].hvplot()",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_scenario(get_results)
