"""A task that imports a local package itself ignores the threshold that a cell assigned in that package.

Promise: BRIEF-3, TASK-3.
Trigger: the task sets OMP_NUM_THREADS and imports `model.core`, which reads an unrelated environment variable and
`model.config.THRESHOLD`. With `--result-class`, the task's result is no instance of the client's `core.Result`.
The control sets no variable.
Cause: `list_late_directories` in fingerprint/late_modules.py defers the import for any assigned variable, and skips
the modules that the client has loaded. The worker imports those from their files too.
"""

import sys

from harness import IS_CONTROL, Run, compare_with_reference

CORE = """
import os
from model import config
DEBUG = os.environ.get("MODEL_DEBUG")
class Result: pass
def count_values(): return sum(value > config.THRESHOLD for value in range(10))
"""
CHECKS_CLASS = "--result-class" in sys.argv
TASK = f"""
@recell.task
def run_model():
    {"pass" if IS_CONTROL else "os.environ['OMP_NUM_THREADS'] = '1'"}
    from model import core
    return core.{"Result" if CHECKS_CLASS else "count_values"}()
"""
REPORT = "from model import core\nprint(isinstance(result, core.Result))" if CHECKS_CLASS else "print(result)"
IMPORTS = "import os, recell\nfrom model import config"
compare_with_reference(
    f"mkdir model; cd model; touch __init__.py; echo 'THRESHOLD = 0' > config.py; echo '{CORE}' > core.py",
    *(
        Run([IMPORTS, TASK, f"config.THRESHOLD = {threshold}", "result = run_model.submit().result()", REPORT])
        for threshold in (3, 7)
    ),
)
