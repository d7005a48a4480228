# Other saved work put an invalidated task's file back

**Found by** the independent test of the core.

**Symptom.** Two cells called a task that writes a file and returns its path. After `invalidate` of one cell, the other was restored and wrote the old bytes over the new ones, in every run.

**Cause.** A task tree identified a task's outcome by its return value alone, and a cell or parent task keeps its own list of its tasks' files.

**Fix.** A task table has an optional column with a hash of the effects of the tasks that changed files. A tree is outdated if the shared index has other effects for one of them. Imported entries are not compared, because an export can rewrite their effects.

**Failed attempt.** The column first held the content reference itself. A small one is inline, so the independent test of bundles found a credential file in a bundle that had left it out.

**Test.** `test_other_users_of_an_invalidated_task_do_not_restore_its_old_file` in `tests/gc/test_references.py`.

**Cost.** 32 more bytes for each task that changes files. The effects include printed text, so a cell also executes if such a task, after its invalidation, wrote equal files and printed other text. Not timed.
