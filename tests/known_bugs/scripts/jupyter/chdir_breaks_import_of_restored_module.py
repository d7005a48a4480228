"""After `os.chdir`, a restored local module is imported from the new working directory.

Promise: `recell run` gives the result of a fresh run (docs/reruns.md); BRIEF-11.
Trigger: the notebook imports a module beside it, enters its data directory, and changes the module's data. After a
threshold edit, the run ends with ModuleNotFoundError, as do the kernel, `%recell restore` and `%recell update`. With
`--cache`, the change is a call of an `lru_cache` function. With `--shadow`, no data changes, but that directory has a
module of the same name, which `--from-cell` and `%recell restore` use. The control does not change the directory.
Cause: the deferred import resolves the entry `''` of `sys.path` against the later working directory.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

IS_SHADOWED = "--shadow" in sys.argv
MODULE = """import functools
UNITS = 'K'
@functools.lru_cache
def load_levels(): return [850, 500]
def count_days(values, threshold): return sum(value > threshold for value in values)"""
CHANGE = "levels = helpers.load_levels()" if "--cache" in sys.argv else "helpers.UNITS = 'degC'"
SOURCES = [
    "import os\nimport helpers",
    "pass" if IS_CONTROL else "os.chdir('data')",
    "values = [1, 4, 9]\n" + CHANGE * (not IS_SHADOWED),
    "print(helpers.count_days(values, THRESHOLD))",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_file("helpers.py", MODULE)
    site.write_file("data/helpers.py" if IS_SHADOWED else "data/other.py", MODULE.replace("sum(", "100 * sum("))
    site.write_notebook(original)
    if site.run_notebook()[0] != "2":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return "1", site.run_notebook("analysis.ipynb", *["--from-cell", "4"] * IS_SHADOWED)[0]


run_scenario(get_results)
