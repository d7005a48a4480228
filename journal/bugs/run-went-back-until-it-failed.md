# A run went back to one cell until it failed

**Found by** the differential fuzzer, seed 70263 with `--edits 17 --opaque`.

**Trigger.** An edit puts a saved variable into the group of a connection. A later cell reads that variable, and its saved execution, from before the
edit, still matches the value. Its replay is refused, because the connection has been used since.

**Effect.** `recell run` executed the connection's cell four times, and failed with "cannot be replayed, because sqlite3 may have changed since it ran".

**Cause.** After going back, the reader executed, but its saved execution won. That record does not write the group, so the live connection, which the
reader might have changed, was dropped. The next use of it needed the replay that had just been refused.

**Fix.** For a cell that has to execute, a saved execution wins only if it has each group that the new one could not save. Otherwise it is discarded.

**Test.** `test_run_that_went_back_keeps_objects_that_a_saved_execution_lacks` in `tests/notebook/test_replay.py`.

**Cost.** If such a reader is nondeterministic, its first result is replaced, as for any cell that cannot be replayed.
