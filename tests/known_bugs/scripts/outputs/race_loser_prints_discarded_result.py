"""`recell run` prints the result of an execution that lost its race, and then continues with another value, without a notice.

Two users execute the same new cell at the same time. It draws a random number and prints it, and the next cell prints the
same variable. The standard output of the user who finishes second has two different numbers. The first is in no checkpoint,
and the status line only says "executed". The notebook of `-o` and a Jupyter kernel show the winner's output instead.

Trigger: a lost race on a nondeterministic cell that prints. With --control, the second user starts after the first has finished.

Cause (read from the code): `NotebookRunner._execute_cell` in notebook/runner.py emits the winner's outputs as an
OutputsRecorded event without `are_new`, so the terminal omits them, and it emits no notice.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))

from tests.support.scenarios.cell_races import race_users
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

SOURCES = [
    "import random",
    'compute_slowly()\nestimate = random.random()\nprint("estimate:", estimate)',
    'print("used:", estimate)',
]


def run_scenario(workspace):
    _, bob = race_users(workspace, SOURCES, is_concurrent=not IS_CONTROL)
    printed, used = (re.findall(rf"{label}: (\S+)", bob.stdout)[-1] for label in ("estimate", "used"))
    has_notice = bool(
        re.search(r"\b(another|other) (run|kernel|user|execution)", bob.stderr + bob.stdout, re.IGNORECASE)
    )
    return (
        f"estimate: {used}, or a notice",
        f"estimate: {printed}, {has_notice=}",
        printed == used or has_notice,
    )


run_in(Workspace, run_scenario)
