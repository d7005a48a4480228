"""`verify` calls a right checkpoint stale for unseeded draws with two values.

Trigger: a cell prints, for 200 stations, whether each is held out with probability 0.1. The false alarm probability
of 3.9% applies to each line, so it is 99.96% for the notebook.
Cause: notebook/verification/verifier.py `verify_checkpoint` calls an item stale after MAX_REPETITION_COUNT equal draws.
--control prints the uniform number itself.
"""

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def get_results(site):
    draw = "random.random()" + ("" if IS_CONTROL else " < 0.1")
    site.require_run(Run(["import random", f"for station in range(200):\n    print(station, {draw})"]))
    process = site.run_process("recell", "verify", "analysis.ipynb")
    return "verified", (process.stderr + process.stdout).strip()[-200:] if process.returncode else "verified"


run_in(ReferenceSite, get_results)
