# A partner's run started from an empty database or ledger

**Found by** trying other examples of [an earlier fix](updated-database-started-empty.md).

**Symptom.** The total was 0, with exit status 0, if a task updated an absent database, or work appended to an absent input and read it.

**Cause.** Only a cell's own opens with `O_RDWR` marked an updated file as an input.

**Fix.** An existing file that any work of the run updates, and any work reads, is an input unless a saved run created it.

**Tests.** `test_updated_input_is_needed_and_not_included`, `test_files_that_tasks_created_and_updated_are_no_inputs`.

**Cost.** Optional fields in a cell's record and in a volatile task's result. A partner needs a log that the notebook reads back, if it
predates the saved runs.
