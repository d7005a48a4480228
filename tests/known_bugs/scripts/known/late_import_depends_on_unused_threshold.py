"""A task executes again after an edit of a module's threshold that it never reads.

Promise: BRIEF-2.
Trigger: the task sets thread counts in a loop, and imports a local module that reads another environment variable and
`config.STEP_COUNT`. A cell assigns `config.THRESHOLD`. The control sets a variable by a constant name.
Cause: a computed name defers the import, and `capture_references` then captures all globals of `config`.
With `--result-class`, the result of that task is no instance of the client's `core.Result` (BRIEF-3).
"""

import sys

from harness import IS_CONTROL, Run, run_scenario

CORE = """import os, config
DEBUG = os.environ.get("MODEL_DEBUG")
class Result:
    def __init__(self): self.step_count = config.STEP_COUNT
"""
TASK = f"""
@recell.task
def run_model():
    for name in ("OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ[{"'OMP_NUM_THREADS'" if IS_CONTROL else "name"}] = "1"
    from core import Result
    return Result(), os.urandom(4).hex()
"""


def get_results(site):
    def run_notebook(threshold, report):
        cells = ["import os, recell, config", TASK, f"config.THRESHOLD = {threshold}"]
        return site.require_run(Run([*cells, "result, token = run_model.submit().result()", report])).output

    (site.project / "core.py").write_text(CORE)
    (site.project / "config.py").write_text("STEP_COUNT, THRESHOLD = 3, 0")
    if "--result-class" in sys.argv:
        return "True", run_notebook(3, "import core\nprint(isinstance(result, core.Result))")
    return [run_notebook(threshold, "print(token)") for threshold in (3, 7)]


run_scenario(get_results)
