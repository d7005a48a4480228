# A blob that one node had lost silently read as absent

**Found by** a test of balanced reads, which failed once slow nodes were evicted. **Fixed.**

**How it showed.** A backup lacked a blob without knowing it, and its primary was slow. The primary was evicted, the backup replaced it, and the
read was a miss although a running machine had the blob.

**What was at stake.** The promises allow a miss, which means recompute, but not for content on an unreachable node. Recomputing gives nondeterministic
work a second result, and an imported checkpoint or a `put` value may have no recipe. The intact node keeps the blobs of its target partitions and merges
them when it returns, so the miss lasted as long as its absence.

**Cause.** A node notices a damaged blob, a truncated pack, a damaged row and a lost log group. That leaves an [outdated index page](stale-index-page.md),
which only a start detected, and an [old copy of the disk](old-store-disk-counts-as-current.md). Until then the partner was the only check.

## Options

| Option | Outcome |
| --- | --- |
| A miss waits until every target replica has answered | Rejected by reasoning. Misses are ordinary: every upload begins with one, and so does every read of an attached bundle. They would all stop while one node is down. |
| Walk the index at each miss | Tried earlier: 0.27 to 0.30 s for each miss among 500,000 rows. |
| Walk the index once when a partner fails | Not built. It misses a page that reverts afterwards. |
| Checksums of key ranges in memory | Built. It needs no partner, so it also covers a node that is down. |
| Ask an evicted partner before a miss | Built. It covers any cause of the loss, while that partner runs. |

**Range checksums.** The walk at the start fills an array with the XOR of the rows' CRCs, for each of 2^20 ranges of each key space, and each transaction updates it.
A checked miss and every scan compare their ranges with it. A difference is handled like any damage of the index: the node exits, requests are unavailable or
go to the partner, and the next start rebuilds the index. Scans are checked because a backfill would otherwise pass the gap on to the new replica, and
compaction would remove the hidden blob's pack. Index entries get the same check.

The commit runs on another thread, so the array cannot change in it. A reader applies the staged rows once its own transaction id shows the commit.
A false alarm would be expensive, since it rebuilds the index, so a randomized test mixes reads with open transactions, failed commits and shrinking.

**The evicted partner.** Only reads ask it. It has missed the deletions of GC and is no replica, so a confirmation must not count its copy.
A partner that fails its probes is not asked; the first miss after its silent failure can wait 10 s.

## Cost

CPU time for an index of 500,000 rows, on a shared machine, in three alternating runs. The last column has two runs, after the scan's generators were merged into one loop.

| Operation | Before | First version | Final |
| --- | --- | --- | --- |
| Write all rows | 1.07 to 1.19 s | 1.49 to 1.74 s | 1.44, 1.99 s |
| The walk at the start | 0.21 to 0.25 s | 0.52 to 0.65 s | 0.49, 0.55 s |
| Scan all rows | 0.28 to 0.32 s | 0.87 to 1.11 s | 0.57, 0.84 s |
| One checked miss | 3.7 to 4.2 µs | 7.2 to 11.1 µs | 7.0 µs; 5.4 µs once empty ranges were skipped |

A miss in a range without rows reads nothing. Before that shortcut, publishing into an empty store took 12 µs of CPU for each entry instead of 9; with it, 9.4 to 10.2 against 8.8 to 9.9.
Hits, and the provisional lookups of a map, cost nothing more. Each key space in use takes up to 4 MiB. A miss reads one more row for each million rows
of its key space (extrapolated). While a node is evicted, a read that misses waits for its answer.

**Tests.** `test_blob_that_an_outdated_page_hides_is_unavailable_and_returns`, `test_intact_index_matches_its_range_checksums` and `test_balanced_reads.py`.

## Growth with the store

The target of a billion entries on 16 nodes, with two copies, is 125 million entries on each. `python -m benchmarks.index_start` builds an index of 500,000 entries and as many blobs.
With `--density 125000000` its ranges are as full as the target's, 119 rows each. CPU times on a shared machine with a cached index, from three alternating runs of a script that timed the two passes apart:

| Operation | 0.3.0 | Checks row by row | Checks in batches (chosen) |
| --- | --- | --- | --- |
| The walk at the start | 0.67 to 0.83 s | 1.61 to 1.88 s | 0.84 to 1.02 s |
| The scan of blob rows at the start | 1.10 to 1.24 s | 1.82 to 1.96 s | 1.45 to 1.59 s |
| A checked miss | 6.0 to 6.7 µs | 8.8 to 9.0 µs | 8.3 to 8.9 µs |
| A checked miss at the target's density | 5.7 to 6.7 µs | 169 to 179 µs | 70 to 85 µs |

- **Memory does not grow.** The checksums took 8.0 MiB for two key spaces, with one million rows and with four million.
- **The start grows linearly, as it did in 0.3.0.** Four million rows took 6.4 to 7.1 s in 0.3.0, and 12.6 to 15.3 s row by row. Extrapolated to 125 million entries and as many blobs, a start takes 8 minutes
  in 0.3.0, 15 row by row and 10 in batches. A restarted node of that size does not serve within seconds, with or without the checksums. Its partners serve meanwhile, but after a power loss nobody does.
- **A miss grows linearly too, which is new.** Every first publish and upload begins with one. At the target a core checks about 13,000 a second instead of 160,000, and reads several leaf pages for each.

The batches compare one XOR for the whole span instead of one for each range, which needs no range number for each row.

**Not built.** A start in seconds needs the checksums saved with each transaction, and a check of each range at its first use instead of the walk. The scan of blob rows would need each pack's expected size.
With 24 bits a miss would read 7 rows at the target, but 16,000 rows would already touch most of 64 MiB for each key space, so the number of ranges would have to follow the row count.

**The wait for an evicted partner.** Virtual seconds for 20 batches of 20 misses, as the slowest batch of each of three seeds. Before the change it was at most 0.05 s in every row.

| The evicted node | Slowest batch |
| --- | --- |
| Has a slow disk | 0.05 to 0.06 |
| Pauses for 0.5 s at a time | 0.51 to 0.55 |
| Has just crashed | 2.4 to 2.7 |
| Has just lost its links | 10.0 |

Reads of an attached bundle begin with a miss, so they have these delays.

## Replaced

[Immutable runs](../sorted-runs.md) verify every miss without range checksums or a walk at the start. `benchmarks.index_start` is now part of `benchmarks.node_index`.
