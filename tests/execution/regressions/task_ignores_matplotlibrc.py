"""A task ignores the `matplotlibrc` in the notebook's directory.

Trigger: the file sets `hist.bins: 4`, and only the task imports matplotlib. The histogram has 10 bins.
Cause: execution/child/fork_server.py `_import_modules` imports matplotlib in the worker's directory, and
  tracing/options/tasks.py `capture_options` sends only the options of libraries that the client has loaded.
--control imports matplotlib in the notebook too.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

TASK = """
@recell.task
def count_per_bin(size):
    from matplotlib.figure import Figure
    return Figure().subplots().hist(range(size))[0].tolist()
"""
compare_with_reference(
    "echo 'hist.bins: 4' > matplotlibrc",
    Run(
        [
            "import recell" + ", matplotlib" * IS_CONTROL,
            TASK,
            "matplotlib.rcParams\n" * IS_CONTROL + "print(count_per_bin.submit(40).result())",
        ]
    ),
    refusal_pattern="matplotlibrc",
)
