# Small writes waited for the fsyncs of later writes

**Found by** the independent test of [the mark that travels with a write](../commit-latency.md#the-disk-mark-travels-with-the-write). **Fixed** before any release.

**How it showed.** With 20 ms added to each durable write of three store nodes, concurrent small uploads took more than twice as long as with a second round.
A bulk upload beside them slowed down too. No data was at risk.

**Cause.** A stream prepares its batches in series, and each waited for every write that the primary had made by the time of its turn. Under steady writes that is
always another fsync, although the batch's own writes were durable already. The window of 8 blob batches thus queued up to 8 fsyncs, and large batches waited behind them.

**Fix.** A batch records the write position of the last commit that waits for it, and waits only for that position. A later write has its own commit, and so its own mark.

Median milliseconds of two runs each, on a shared machine at a load of 30 to 55. The first two columns alternated, and the third followed them.

| Load, with the added 20 ms | Second round | Mark with the write | Fixed |
| --- | --- | --- | --- |
| One writer of 2 KB blobs | 52, 49 | 73, 71 | 67, 75 |
| 60 such writers, with pauses of up to 0.1 s | 87, 83 | 212, 193 | 105, 126 |
| 60 writers of entries | 93, 92 | 129, 120 | 111, 121 |
| Uploads of 16 MiB | 271, 282 | 268, 263 | 246, 241 |
| Those uploads beside the 60 writers of blobs | 273, 252 | 371, 382 | 306, 283 |

**What remains** is the third fsync in series: on such disks a small write takes 20 to 50% longer than with a second round. Without the added delay, the noise exceeded any difference.

**Test.** `test_small_write_waits_for_no_fsync_of_later_writes` in `tests/cluster/replication/test_commit_cost.py`: a median of 5 simulated fsyncs, against 11 without the fix.
