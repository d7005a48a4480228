# A stale index page was a silent miss

**Found by** the bit-flip trials in [damaged-replicas.md](../damaged-replicas.md). **Partly fixed.**

**How it showed.** With one copy, a page that the disk failed to update has valid rows and CRCs, but lacks a newer row. Saved work then executes again.

**Cause.** LMDB has no checksum from a parent page to its children.

**Fix.** A starting node walks the keys, and compares their order and number with LMDB's meta page. A difference is handled like
any other damage of the index: it is rebuilt from the log.

**Still open.** The check misses a page with as many rows as the right one, and a page that turns stale while the node runs, until
the next start. A checksum over all rows would detect the first case at startup, but no check can restore the row: after compaction the
page was its only copy, and a miss is then what the promises prescribe. With two copies, the backup reports a missed key.

**Test.** `test_stale_index_page_is_rebuilt_from_the_log`, whose case with an overwritten row is expected to fail.

**Cost.** With 500,000 entries and as many blobs, opening a store took 0.80 to 0.99 s instead of under 0.01 s (three alternating runs, cached
index, loaded machine). That includes the scan of [blob rows](rows-outside-packs.md). With one copy and a compacted log, detected damage
discards all entries, where the undetected page lost only its own.
