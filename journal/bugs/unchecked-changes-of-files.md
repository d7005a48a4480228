# Open: five changes to files that no check sees

**Found by** the review of the known issues. Each was reproduced, and its test is expected to fail.

| Symptom | Cause | Test |
| --- | --- | --- |
| A cell is restored after a change to a file that a native thread examined with `stat`. | A thread that is [older than the tracer](../system-call-tracing.md#threads-older-than-the-tracer) counts as active only if it reads. | `test_stat_on_an_early_native_thread_is_never_stale` |
| Under an import, a restored hard link is a copy. | The inodes of linked outputs are not compared there. | `test_imported_hard_link_shares_its_inode` |
| Under an import, a reused copy keeps its first mode. | The source's mode is not compared there. | `test_imported_copy_gets_the_present_mode_of_its_source` |

**Fix.** None was attempted.

**Cost.** There is no fix yet.
