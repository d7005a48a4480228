"""`--from-cell` on a checkpoint of 0.1.0 or 0.2.0 executes a replayed cell's tasks, and fails if their results differ.

Trigger: the documented upgrade. An earlier cell submits tasks and is replayed, here for a SQLite connection. A
  generator, or `logging.basicConfig` in that cell, causes the replay too.
Effect: all of the cell's tasks execute again, and no task count reports it. If they are nondeterministic, the
  rebuilt object would have other data than the checkpoint, so the run fails. --refusal expects that failure.
Cause: FINGERPRINT_VERSION is now 2, so the replay's lookups miss.
--control commits the checkpoint with this release.
"""

# cases: --refusal

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.earlier_release import commit_old_checkpoint, continue_checkpoint
from tests.support.scenarios.workspace import run_in, write_notebook

CELLS = [
    "import os, sqlite3, recell\n@recell.task\ndef draw_sample(index):\n    return os.urandom(4).hex()",
    "connection = sqlite3.connect(':memory:')\nconnection.execute('create table samples(value)')\n"
    "connection.executemany('insert into samples values(?)', zip(draw_sample.map(range(3)).result()));",
    "print(connection.execute('select * from samples').fetchall())",
]


def check_continuation(cluster):
    if "--refusal" in sys.argv:
        commit_old_checkpoint(cluster, "replay", CELLS)
        write_notebook(
            cluster.notebook_directory / "replay.ipynb", [*CELLS[:-1], CELLS[-1] + "\nis_edited = True"]
        )
        result = cluster.run_command("run", "replay.ipynb", "--name", "replay", "--from-cell", len(CELLS))
        return (1, True), (result.returncode, "task draw_sample gives other results" in result.stderr)
    return commit_old_checkpoint(cluster, "replay", CELLS), continue_checkpoint(cluster, "replay", CELLS)


run_in(Deployment, check_continuation)
