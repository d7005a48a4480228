# Open: an edit of an unused dictionary entry reruns tasks

**Found by** the review of the known limits.

**Symptom.** A task that reads another entry of that global executes again.

**Cause.** The whole global is part of the task's fingerprint.

**Why it is open.** No attempt is recorded. The fingerprint is computed before the task runs, when the entries that it reads are unknown.

**Test.** The case `unused dictionary entry` of `test_irrelevant_edit_executes_no_task`, expected to fail.

**Cost.** There is no fix.
