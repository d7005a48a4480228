# A commit was confirmed without a change copy

**Found by** the independent test of the manual's admitted losses, with stalled renames, a crash and the loss of the coordinator's database.

**Symptom.** After the restore the notebook was absent, and `gc` deleted its results.

**Cause.** The wait for the copies ended after 1 s in any case, and a failed write of a copy was only logged.

**Fix.** `server/change_log.py`. After that second, a change that adds a run, a kernel's pin, a revocation or limits waits for its first copy. If every copy
fails, so does the request. Each repetition makes new copies; repeated pins, revocations and limits had returned without any.
Deletions and export pins need no copy, because their loss loses nothing and they must work on full disks.

**A wrong guess.** A timeout around the wait looked prudent. With a disk slower than that timeout, no repetition would ever succeed.

**Also found.** The merges of a starting node waited for a log writer that had not started, so each of their writes took the whole second. They no longer wait:
the node merges only what its own files hold.

**Cost.** If the disks of the serving node and of one partition's replicas are all stalled, commits wait. If all are completely full, new checkpoints fail.

**A regression.** The independent test of this fix found that an unchanged notebook failed on a completely full disk. A node that cannot write a copy now counts
its earlier files, if they have the same checkpoint as that name's head; only a line of `log` is then at risk. Asking the coordinator whether the head is unchanged was
rejected, because that head may be the very commit that has just failed. A reserve file would have lasted for only a few runs.
(`tests/storage/regressions/unchanged_run_fails_on_full_disk.py`)

**Test.** `tests/cluster/regressions/commit_without_change_copy_is_lost.py`, and `test_commit_is_not_confirmed_without_a_change_copy`.
