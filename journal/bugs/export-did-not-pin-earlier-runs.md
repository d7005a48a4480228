# A resumed export omitted a file of an earlier run

**Found by** the independent test of bundles.

**Symptom.** After `delete` and `gc`, the resumed export silently lacked an intermediate file.

**Cause.** The export read earlier runs but pinned only the last.

**Fix.** The pin has the checkpoints of all runs, and the export reads those.

**Test.** `test_resumed_export_has_the_file_that_a_deleted_earlier_run_wrote` in `tests/bundle/test_interruptions.py`.

**Cost.** An unfinished export retains every run of its notebook.
