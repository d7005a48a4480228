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
