"""`--from-cell` on a checkpoint of 0.1.0 or 0.2.0 executes a replayed cell's tasks, and uses their new results.

Promises: OPS-20, BRIEF-10, BRIEF-11.
Trigger: the documented upgrade. An earlier cell submits tasks and is replayed, here for a SQLite connection. A
  generator, or `logging.basicConfig` in that cell, causes the replay too.
Effect: all of the cell's tasks execute again, and no task count reports it. If they are nondeterministic, the
  rebuilt object silently has other data than the checkpoint. If a saved variable has them too, the run fails.
Cause: FINGERPRINT_VERSION is now 2, so the replay's lookups miss. notebook/replay/replayer.py compares only the
  saved variables and the text, not the task results with the cell's task tree.
--control commits the checkpoint with this release.
"""

from earlier_release import commit_old_checkpoint, continue_checkpoint
from harness import run_scenario

CELLS = [
    "import os, sqlite3, recell\n@recell.task\ndef draw_sample(index):\n    return os.urandom(4).hex()",
    "connection = sqlite3.connect(':memory:')\nconnection.execute('create table samples(value)')\n"
    "connection.executemany('insert into samples values(?)', zip(draw_sample.map(range(3)).result()));",
    "print(connection.execute('select * from samples').fetchall())",
]


def check_continuation(cluster):
    return commit_old_checkpoint(cluster, "replay", CELLS), continue_checkpoint(cluster, "replay", CELLS)


run_scenario(check_continuation)
