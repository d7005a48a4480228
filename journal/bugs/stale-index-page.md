# A stale index page was a silent miss

**Found by** the bit-flip trials in [damaged-replicas.md](../damaged-replicas.md). **Partly fixed; the rest is a limit.**

**How it showed.** With one copy, a page that the disk failed to update has valid rows and CRCs, but lacks a newer row. Saved work then executes again.

**Cause.** LMDB has no checksum from a parent page to its children.

**Fix.** A starting node walks the keys, and compares their order and number with LMDB's meta page. Each transaction also writes
the sum of all rows' CRCs, which the walk compares too, so it finds a stale page with as many rows. The sum names its transaction, and is
recomputed for an index that an earlier release wrote last. A difference is handled like
any other damage of the index: it is rebuilt from the log.

**Limit.** A page that turns stale while the node runs is found only at the next start. After compaction no check can
restore the row, because the page was its only copy, and a miss is then what the promises prescribe. With two copies, the backup reports a missed key.

**Checked on real processes.** 19 pages of a running node were reverted, which hid 20 of 2,020 random results. With one copy those 20 changed,
although the log still had them. With two copies none did (one run each).

**Attempt, undone.** Each miss repeated the walk. The node then stopped at the first hidden row, and no result changed after its restart.
But a miss among 500,000 rows blocked the node for 0.27 to 0.30 s instead of under 0.2 ms, which makes a first run quadratic,
and a hit on an outdated row still passed.

**Is a fix possible?** (Reasoned, not built.) Detection is: sums of row CRCs for 65,536 key ranges, kept in memory, would let each lookup
check its own range, at 8 rows for each lookup among 500,000 and 1,500 among 100 million. Recovery is not. Detection only leads to the
rebuild that the next start does, and once the log is compacted that rebuild discards every entry, where the hidden page lost only its own.
A disk that loses a write of the only copy has lost it, so the manual states this as a limit of one copy.

**Later.** The sums by key range were [built](hidden-blob-row.md), because a hidden row also matters with two copies while the other is down.
They check misses and scans. A hit on an outdated row still passes until the node scans its range or starts again.

**Test.** `test_stale_index_page_is_rebuilt_from_the_log`. `test_index_page_that_reverts_while_the_node_runs_is_detected` is expected to fail.

**Cost.** With 500,000 entries and as many blobs, opening a store took 0.80 to 0.99 s instead of under 0.01 s (three alternating runs, cached
index, loaded machine). That includes the scan of [blob rows](rows-outside-packs.md). With one copy and a compacted log, detected damage
discards all entries, where the undetected page lost only its own.
The sum adds one index row, and one lookup for each flushed row. Writing 500,000 rows to the index took 1.10 to 1.27 s of CPU instead of
0.63 to 0.70 s, and checking them 0.15 to 0.23 s instead of 0.07 to 0.10 s (three alternating runs).

**Fixed since.** The index now consists of [immutable runs](../sorted-runs.md), whose checksums an outdated page cannot match. The expected failure passes, and the walk and the sums are gone.
