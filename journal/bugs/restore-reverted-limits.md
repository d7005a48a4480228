# A restore reverted the minimum retention and the quotas

**Found by** the independent test of the operator's commands.

**Symptom.** After a restore from an older backup, a user's `gc` deleted results that the later limits protected.

**Cause.** The limits were added only if absent, so the first backup won. Their transaction wrote no marker, so it had no change copies either.

**Fix.** The record has a version, and a merge keeps the highest. Its transaction is marked. The version is at least the clock's time, because an administrator may change
the limits of a restored coordinator whose counter has gone back. Of two records without a version, the longer retention wins. Core-hours had the same mistake, and now merge by their maximum.

**Test.** `tests/cluster/regressions/restore_reverts_limits.py`, and `test_merge_keeps_the_latest_limits_and_core_times_in_any_order`.
