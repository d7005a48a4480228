# A lock excluded nobody in a task that could not start again

**Found by.** The independent test of the fixes to tasks.

**Symptom.** Eight tasks that had created a marker in an ignored directory incremented a file under `flock`, and lost updates.

**Cause.** Such a task, or one whose nested tasks had updated a file, continued with its lock on a staged file.

**Fix.** A task never reads and updates a real file under a private lock. It creates its exclusive entries for real, exclusively. If that
fails, or it has locked a staged file, it removes its own empty markers and starts again. If it cannot, it fails before the update.

**Test.** `test_lock_excludes_tasks_that_hold_an_ignored_lock` and `test_task_that_cannot_take_its_lock_fails_before_the_update` in
`tests/outputs/test_unstaged_changes.py`.

**Cost.** Such a task fails if its marker has content or its nested tasks have updated a file, even if no other task wants its `flock`
(`test_parent_takes_its_lock_after_a_nested_update`, expected to fail).

**Status of the open case.** A restart without staging would repeat the nested task's update. No attempt is recorded.
