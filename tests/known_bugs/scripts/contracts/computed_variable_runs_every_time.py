"""An expensive cell runs every time if it calls the usual `seed_everything` function.

Promise: BRIEF-2. The function sets `os.environ["PYTHONHASHSEED"] = str(seed)`. With `--literal`, a function of an
earlier cell assigns a string literal.

Cause: notebook/process/settings.py `_redact_value` takes any value that is not in the source of the running cell for
a secret. Regression of 9f5096b.
Control: the function sets no variable.
"""

import sys

from harness import IS_CONTROL, run_scenario


def run_case(workspace):
    statement = 'os.environ["PYTHONHASHSEED"] = str(seed)'
    if "--literal" in sys.argv:
        statement = 'os.environ["AWS_NO_SIGN_REQUEST"] = "YES"'
    cells = [
        "import os, random, time\nSEED = 42",
        f"def seed_everything(seed):\n    random.seed(seed)\n    {'' if IS_CONTROL else statement}",
        "seed_everything(SEED)\ntime.sleep(2)\nscore = random.random()",
        "print(score)",
    ]
    workspace.run_cells(cells)
    result = workspace.run_process("recell", "run", "analysis.ipynb")
    print(result.stderr)
    return "cell 3 is restored", f"cell 3 is {'executed' if '[3/4] executed' in result.stderr else 'restored'}"


run_scenario(run_case)
