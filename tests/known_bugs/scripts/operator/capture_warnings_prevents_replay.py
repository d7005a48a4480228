"""A cell that calls `logging.captureWarnings(True)` can never be replayed. Release 0.2.0 replays it.

Promises: BRIEF-2, BRIEF-11.
Trigger: that call, and an edit below it. With --tzset, the cell sets TZ and calls `time.tzset()` instead.
Effect: "Cell 1 cannot be replayed, because it changes a library differently each time". `--from-cell` fails. A plain
  run replays the cell and then executes it after every edit, which replaces its nondeterministic values.
Cause: the execution records the setter's call and the changed attribute of the standard library's module
  (`logging._warnings_showwarning`, `time.tzname`). The replay sees only the call, so the digests of
  notebook/libraries/changes.py, `hash_changes`, differ.
--control leaves the call out.
"""

import sys

from earlier_release import continue_checkpoint
from harness import IS_CONTROL, run_scenario, write_notebook

CALL = "os.environ['TZ'] = 'JST-9'\ntime.tzset()" if "--tzset" in sys.argv else "logging.captureWarnings(True)"
CELLS = [
    f"import logging, os, time\nlogging.basicConfig(level=20)\n{'' if IS_CONTROL else CALL}",
    "total = 42",
    "print(total)",
]


def check_continuation(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    cluster.require_command("run", "analysis.ipynb", "--name", "analysis")
    return "42", continue_checkpoint(cluster, "analysis", CELLS)


run_scenario(check_continuation)
