"""`--from-cell` fails on a checkpoint of 0.2.0 whose notebook starts with `%load_ext autoreload`.

Promise: CHANGELOG.md, "`recell run --from-cell N` continues an old checkpoint".
Trigger: the documented upgrade, and the usual two `autoreload` magics in the first cell.
Effect: "Cell 1 cannot be replayed, because it changes a library differently each time". The only advice is
  `--from-cell 1`, which executes the whole notebook and all its tasks.
Cause: notebook/replay/lineage.py, `has_same_library_changes`, compares the digest that 0.2.0 recorded with the one
  that this release computes for the same change, and they differ.
--control commits the checkpoint with this release.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.earlier_release import commit_old_checkpoint, continue_checkpoint
from tests.support.scenarios.workspace import run_in

CELLS = ["%load_ext autoreload\n%autoreload 2", "total = 42", "print(total)"]


def check_continuation(cluster):
    return commit_old_checkpoint(cluster, "autoreload", CELLS), continue_checkpoint(
        cluster, "autoreload", CELLS
    )


run_in(Deployment, check_continuation)
