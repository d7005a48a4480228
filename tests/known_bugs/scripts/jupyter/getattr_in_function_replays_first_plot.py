"""A function that contains `getattr` makes a threshold edit rerun the expensive cell that drew the first figure.

Promise: BRIEF-2; an expensive cell runs again only if it changed something that is needed (docs/reruns.md#the-rule).
Trigger: the notebook imports seaborn and defines such a function, which it never calls. With `--styler`, it calls
`Styler.to_latex` instead. The control does neither.
Cause: `InternalWrites` keeps the reflective name for all later cells, and compares every public table of the watched
libraries. Pillow's own registration of its plugins in `Image.ID` then counts as a change by the cell.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

TRIGGER = "def aggregate_values(values, method): return getattr(values, method)()"
if "--styler" in sys.argv:
    TRIGGER = "pd.DataFrame({'tasmax': [1]}).style.to_latex()"
SOURCES = [
    "import time\nimport matplotlib.pyplot as plt\nimport pandas as pd\nimport seaborn as sns",
    "pass" if IS_CONTROL else TRIGGER,
    "time.sleep(1.5)\nvalues = pd.Series([1, 4, 9])\nplt.plot(values);",
    "plt.plot(values[values > THRESHOLD]);",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_scenario(get_results)
