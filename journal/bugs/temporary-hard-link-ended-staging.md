# A temporary hard link ended staging

**Found by.** The independent test of the fixes to tasks.

**Symptom.** A task that linked an input into a `TemporaryDirectory` was never reused, nor were concurrent readers of that input. Its
failure truncated the previous output.

**Cause.** Every hard link to an input ended staging.

**Fix.** A link in the task's own directory in `TMPDIR` stays staged. Other links still end staging, because publishing a copy is a
silent wrong result. So a second attempt after a worker's loss still fails with `FileExistsError`.

**Test.** `tests/outputs/regressions/temporary_hard_link_ends_staging.py`. The open case is `tests/execution/regressions/worker_loss_fails_repeatable_task.py --link`.

**Cost.** Such a link is published as a copy if the task keeps it (`test_hard_link_moved_from_a_temporary_directory_shares_its_inode`,
expected to fail).

**Attempts.** None is recorded for what remains open.
