"""A threshold edit repeats all work of a finished `ProcessPoolExecutor`, although the cell reads only its results.

Promise: BRIEF-2; arrays are loaded (docs/reruns.md#variables).
Trigger: the list of finished futures stays in a variable. `ThreadPoolExecutor` has the same effect. The control
deletes that variable.
Cause: a future cannot be serialized and holds its result, so `results` is in one group with `futures`, and is rebuilt
by a replay.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import time\nfrom concurrent.futures import ProcessPoolExecutor\nimport numpy as np",
    """time.sleep(1.5)
with ProcessPoolExecutor(2) as executor:
    futures = [executor.submit(np.arange, size) for size in (4, 9)]
    results = [future.result() for future in futures]"""
    + "\ndel futures" * IS_CONTROL,
    "print([int((values > THRESHOLD).sum()) for values in results])",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_scenario(get_results)
