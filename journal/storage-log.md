# One log for blobs and index changes

## Problem

A result is saved only after two nodes have fsynced it, so a node's write path is in every task's latency. Earlier
library measurements gave LMDB 450 to 580 durable single inserts a second and 15,000 to 17,000 in batches of 1,000, and
a pack plus an index would need two fsyncs in sequence. The limit is one 4 KiB fdatasync, about 0.4 ms here.

## Design

The packs are the write-ahead log. A group holds new blobs and the index rows that changed, and costs one synchronous
write. Rows are visible at once from a dict and move to LMDB later, in sorted batches. A crash keeps a prefix of the
writes, which spares replication from reasoning about order. Groups are written one at a time and each names its
predecessor's end, so recovery can tell a torn write (invalid and last) from damage (invalid, with a successor).

The cost is padding: a lone small write takes 4 KiB until compaction. A small write also waits behind a large one.

## How to write (three alternating runs, idle 32-core VM, ext4)

| Method | 4 KiB, median ms | 8 MiB, MB/s | Reading that back, MB/s |
| --- | --- | --- | --- |
| write, fdatasync | 0.40–0.47 | 255–896 | 13,800–21,500 |
| the same, then `POSIX_FADV_DONTNEED` | 0.34–0.44 | 1,050–1,102 | 1,070–1,780 |
| `O_DSYNC` | 0.37–0.44 | 877–1,102 | 19,100–22,400 |
| `O_DIRECT` and `O_DSYNC` | 0.27–0.35 | 874–1,004 | 795–1,730 |

I expected `O_DIRECT` to win clearly. It used a third of the CPU, but the disk limits all methods to about 1 GB/s, and
a result is usually read soon after it is written. Groups use `O_DSYNC`, and those of 4 MiB or more drop their pages.

## The GIL starved the disk threads

`python -m benchmarks.node_storage --mebibytes 64` repeats its measurements while the event loop runs 2 ms callbacks
back to back, as a node does at peak. The first version did not finish in 100 s. My explanation: uvloop releases and
retakes the GIL on each iteration, which restarts a waiting thread's 5 ms timeout, so the thread never forces a switch.

| Version, busy loop | Sync, ms | 16 KiB reads, MB/s | 1 MiB reads, MB/s |
| --- | --- | --- | --- |
| First | unfinished after 100 s | | |
| Only `O_DSYNC` on an open file, cached reads inline and adjacent reads merged | unfinished after 25 s | | |
| Only a switch interval of 0.2 ms | 8.4–10.2 | 64–74 | 373–396 |
| Both | 8.4–8.6 | 158–180 | 452–493 |

Fewer system calls per group, my first guess, gained nothing measurable: 8 ms is four iterations of that loop. With an
idle loop a sync takes 0.57–0.63 ms, and 1 MiB blobs are written at 483–1,067 MB/s.

LMDB's binding releases the GIL for every row: 500 puts on a thread beside a busy one took 38 ms, against 1.2 µs each
alone. So rows are staged on the event loop, 1,024 at a time, and only the commit runs on a thread.

## Bugs that tests found

- A truncated LMDB file killed the process with SIGBUS on every start. Its size is now checked when it is opened.
- After the open pack was deleted, the node kept acknowledging writes to the unlinked file, including fsck's repairs.
  That was a cost of keeping the file open. Each write now checks the link count, which adds one `fstat` to the
  figures above.
- At saturation the flush (1,024 rows per loop iteration) fell behind the writes, and the next backfill scan sorted the
  whole backlog at once, which stalled the node long enough for a false failover. Steps now grow with the backlog and
  keys are sorted in bounded runs. With 4,096 writes per iteration on a loaded machine, three alternating runs gave a
  longest stall of 2.8–4.5 s before and 0.59–0.72 s after, and a peak of 2.4 million rows in memory before and 1.1–1.4
  million after. The two changes were not measured apart. Writers still get no backpressure from the flush.

## Direct writes after all

The first comparison had one writer. With three, as on a machine with three store nodes, the page cache costs
throughput as well as CPU. One run, loaded machine, 384 MiB per writer:

| Write size | Pages kept | Pages dropped | `O_DIRECT` |
| --- | --- | --- | --- |
| 256 KiB | 582 MiB/s, 1,212 µs of CPU per MiB | 552, 1,318 | 518, 926 |
| 2 MiB | 576, 2,618 | 883, 742 | 1,224, 216 |
| 16 MiB | 649, 2,722 | 1,106, 663 | 1,309, 151 |

Groups of 2 MiB or more are now written directly, then synced. The cost is that reading them back waits for the disk: a
16 KiB blob took 65 µs of store CPU instead of 39 µs from the cache. Smaller groups keep their pages.

The same profile showed that a 4-byte prefix before a blob's body made BLAKE3 take 12.0 µs for 16 KiB, against 3.6 µs
with those bytes as a suffix.

## The cost of an index row

At saturation a store node spent 31% of its time flushing, mostly in cache misses while it sorted and merged keys.
Microseconds of CPU per row, 1.2 million rows, three runs with both variants side by side on a loaded machine:

| Variant | Read, write and commit | Flush |
| --- | --- | --- |
| Sorted runs and a heap merge; each row in three structures | 3.39–3.46 | 5.32–5.91 |
| Layers of dicts; keys in 256 buckets per kind, sorted when flushed | 3.33–3.36 | 3.39–3.86 |
| Plus a cache of the last 16,384 rows read (kept) | 3.38–3.66 | 3.38–3.71 |
| Plus the values in the buckets (dropped: it only moves the miss) | 4.07–4.14 | 2.79–3.26 |

The cache costs 0.3 µs where no row is read twice, as here. It is there for recovery, which read each row up to four
times; that gain was not measured apart.

## An export stalled small requests

While a 0.5 GB export of 16 KiB blobs looped, edits that take 0.6 s took up to 2.5 s. I first blamed the disk's discard
of the deleted bundle; unlinking 512 MiB delayed an fsync by 11 ms at most. One 8 s run each, loaded machine:

| Variant | Slowest lookup | Slowest edit |
| --- | --- | --- |
| No export | 0.02 s | 0.68 s |
| Each read in one piece | 0.40 s | 2.5 s |
| 64 blobs per iteration of the event loop | 0.29 s | 2.7 s |
| 64 blobs per 12 iterations (two runs) | 0.15, 0.20 s | 1.8, 2.2 s |

Steps alone gained little, because a request needs about a dozen iterations and waited for a step in each. Empty
iterations cost microseconds. What remains is the GIL: a step with 13 ms of CPU lasted 50 ms while the export's threads
ran, since every hash releases it. Verifying small exported blobs on the event loop instead gave 0.17 s and 1.6 s,
which is within the noise, and was not kept. Exporting in a separate process would remove the contention.

A later profile put 57% of the node's samples in `writelines`. A pack has two parts per blob, and with Python's 8 KiB
buffer each was a system call, after which the thread took the GIL back from the event loop. With a 1 MiB buffer (one
12 s run each, loaded machine, edits of 0.6 s without the export):

| Buffer | Store nodes' CPU time per export | Export | Slowest edit |
| --- | --- | --- | --- |
| 8 KiB | 7.7 s | 3.0 to 3.9 s | 1.49 s |
| 1 MiB | 3.5 s | 2.0 to 2.7 s | 1.07 s |
