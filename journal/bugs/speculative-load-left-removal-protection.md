# A refused speculative load left removal protection enabled

**Found by** the independent test of the rollback fixes, by reading the code. It was not reproduced, and no release had it.

**Cause.** `FileHolders.load_holders` suppressed a ReplayError with its own copy of `Replayer.suppress_failure`, which did not tell the
supervisor to allow removals again. The cell's later deletions would have become renames.

**Fix.** It calls `suppress_failure`.

**Test.** None shows this bug.

**Cost.** None known.
