# Index rows counted as data without their bytes

**Found by** the independent test of the cluster under faults.

**How it showed.** A node that returned with truncated packs was not refilled, so losing the other disk lost a checkpoint. After
a lost index, a node skipped the upload of a blob that it had collected earlier, and the new commit was unreadable.

**Cause.** Presence was answered from the index alone. Salvage also replayed the row of a use whose pack compaction had removed.

**Fix.** Recovery compares every blob row with the size of its pack, and drops the rows outside as corrupt. The existing repair
then copies them from a replica.

**Rejected.** Recording each pack's size would avoid the scan, but stores of earlier releases have no such record.

**Tests.** `test_rows_beyond_a_truncated_pack_are_corrupt_at_startup` and `test_salvaged_row_of_a_removed_pack_is_missing`.
`read_state` in `test_crash_recovery.py` also requires that no blob was dropped, because recovery would otherwise hide a loss from it.

**Cost.** One scan of the blob rows at each start; [stale-index-page.md](stale-index-page.md) has the figure.
