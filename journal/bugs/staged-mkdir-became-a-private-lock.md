# A staged `mkdir` became a private lock

**Found by.** CI, as an intermittent failure of `test_no_update_under_a_lock_is_lost`, and the review of its cause.

**Symptom.** Eight tasks incremented a file under an `os.mkdir` lock, and one update was lost.

**Cause.** The handler counted a `mkdir` as a possible lock only if its first lookup found the path absent. The staged call could
still succeed: if the holder released the lock before the overlay's own lookup, or if the task had found the path absent earlier.
The task then updated the file without starting again on the real files.

**Fix.** A staged `mkdir` either counts as a possible lock or fails with `EEXIST`.

**Test.** `test_staged_mkdir_counts_as_a_lock_while_another_process_releases_it` and
`test_mkdir_excludes_a_task_that_had_found_the_lock_absent` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** More tasks that create a directory and then update a real file start again without staging; not measured.
