# `verify` accepted a stale intermediate file

**Found by** the independent test of bundles.

**Trigger.** A cell writes a file only if it is absent, and a later run keeps it after an edit.

**Effect.** `verify` exited with 0.

**Cause.** Only paths that the checkpoint's own execution wrote were hidden.

**Fix.** A second execution hides the checkpoint's `guarded_files` and compares only them, because the cell takes
another branch.

**Test.** `test_intermediate_that_an_earlier_run_wrote_is_computed_again`.

**Cost.** One more execution, with all tasks behind the file.
