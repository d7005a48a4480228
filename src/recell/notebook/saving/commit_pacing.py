"""How often a long notebook is committed while its cells run."""

import time

# A commit takes time in proportion to the number of cells. Beyond this many, so does their interval.
MAX_EAGERLY_COMMITTED_CELLS = 200
COMMIT_INTERVAL_PER_CELL = 0.003


def is_commit_due(cell_count: int, last_commit_time: float) -> bool:
    """`last_commit_time` is a value of `time.monotonic`."""
    interval = cell_count * COMMIT_INTERVAL_PER_CELL
    return cell_count <= MAX_EAGERLY_COMMITTED_CELLS or time.monotonic() - last_commit_time > interval
