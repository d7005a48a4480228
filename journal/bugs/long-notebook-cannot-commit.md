# An edit of 3,000 cells could not commit

**Found by** the independent test of large inputs.

**Trigger.** Every cell reran with a reason of 200 characters.

**Effect.** The commit exceeded the coordinator's 1 MiB.

**Cause.** Each reason for the dashboard was limited, but not their sum.

**Fix.** The cells share 128 KiB.

**Test.** `tests/notebook/regressions/long_notebook_fails_to_commit.py`.

**Cost.** The dashboard shows shortened reasons for a notebook with many cells.
