# A kernel never repeats a commit that failed during an outage, so the notebook's name keeps the old values

**Found by** an independent test of Jupyter under faults. **Open.**

**Trigger.** The user edits and runs a cell, which is saved. The store is killed within the next 0.2 s, and stays down for 130 s. It returns, and the
kernel later shuts down normally, with no message. `load_checkpoint` gives the value from before the edit. In the control the outage lasts 10 s.

**Cause.** notebook/jupyter/kernel_checkpoints.py. `_start_commit` clears `_postponed_commit` before the outcome is known. Neither
`_commit_after_saves` nor `close` starts a failed commit again, and `close` suppresses its error.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/jupyter/failed_commit_is_never_retried.py`, an expected failure.
