"""`--from-cell` on a checkpoint of 0.2.0 refuses the replay of a cell whose tasks are deterministic.

Trigger: the cell has an unsaved object, and catches the exception of one task. With --set, the tasks return sets.
Effect: "task invert gives other results than those that an earlier release saved", although they are equal.
Cause: `_check_recomputed_results` in notebook/replay/files.py compares all results of the replay's batches with the
  task table, which omits failed tasks. It also compares encodings, and the order of submission.
--control commits the checkpoint with this release.
"""

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.earlier_release import commit_old_checkpoint, continue_checkpoint
from tests.support.scenarios.workspace import run_in

NAME, RESULT = ("set-result", "{'x', 'y'}") if "--set" in sys.argv else ("failed-task", "6 // index")
CELLS = [
    f"import sqlite3, recell\n@recell.task\ndef invert(index):\n    return {RESULT}",
    "results = []\nfor index in range(3):\n"
    "    try:\n        results.append(invert.submit(index).result())\n"
    "    except ZeroDivisionError:\n        pass\n"
    "database = sqlite3.connect(':memory:')",
    "print(len(results), database.execute('select 1').fetchone())",
]


def check_continuation(cluster):
    return commit_old_checkpoint(cluster, NAME, CELLS), continue_checkpoint(cluster, NAME, CELLS)


run_in(Deployment, check_continuation)
