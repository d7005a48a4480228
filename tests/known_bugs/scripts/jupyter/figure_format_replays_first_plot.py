"""After a threshold edit, the first cell that drew a figure is replayed, however long it takes.

Promise: BRIEF-2.
Trigger: the first cell has `%config InlineBackend.figure_format = 'retina'` and no `%matplotlib inline`. The edited
cell draws nothing. `print_figure_kwargs` has the same effect, also in the kernel. The control sets no format.
Cause: the first figure loads the inline backend, which registers its formatter. `_describe_callbacks` takes any
formatter but the default for a change to the interpreter by that cell, and every later cell reads that state.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import time\nimport matplotlib.pyplot as plt"
    + "\n%config InlineBackend.figure_format = 'retina'" * (not IS_CONTROL),
    "time.sleep(11)\nvalues = [1, 4, 9]\nplt.plot(values);",
    "print(sum(value > THRESHOLD for value in values))",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_scenario(get_results)
