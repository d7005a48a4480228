# Garbage collection beside running work

## Problem

GC must be safe with a retention of zero while users reuse the very entries that it is about to delete, exports read
deleted notebooks and store nodes fail. The protocol (docs/storage.md) had been model-checked for one blob and one
entry, without trees, replication or compaction.

## Decisions

These were reasoned, not measured against a built alternative.

- **The horizon is in the coordinator**, not on each replica's disk. A node reads it in the snapshot that makes it a
  primary, so a restarted or promoted node needs no extra fsync or message.
- **Primaries mark their own objects.** A central marker would hold all 100 million names. A Bloom filter cannot be the
  visited set, because a false positive would skip a live subtree. Marks go into a temporary SQLite table that is also
  the work queue. fsck and usage accounting use the same traversal.
- **Stamps overflow into 16 million shared slots.** My first version raised the node's floor when it had too many
  stamps. That is safe, but a node that always has an open session and a busy index would never collect anything.
- **A task tree names fingerprints, not keys**, and a cell entry does not name its namespace. I first marked every task
  in every import's namespace. That was quadratic: with 730 small imports, the promise checker's fsck had not finished
  after 240 s. Now a checkpoint's marks carry its namespace, and an import keeps its own task entries alive. The cost is
  that pruning frees nothing of an import while a run under it remains. One simulated fsck with 300 imports took 7.9 s
  before and 0.7 s after.

## What testing found

tests/gc/test_guards.py runs 22 races twice: as implemented, and with one guard removed, when the race must lose data.
The crash-point test does the same for compaction's fsync. tests/gc/test_random_faults.py runs users, exporters and a GC
loop on the simulated cluster under crashes, partitions and replaced disks; 400 seeds pass.

| Finding | Found by | Fix |
| --- | --- | --- |
| A session hits an entry, another user invalidates it, and GC deletes its blobs before the session commits. The stamp protected only the key. The model had no discard. | Reasoning, then a scripted race | A discarded entry moves to a stamped RETIRED key in the same partition. |
| `recell gc` waited forever when its node lost power and restarted before being declared down. | 2 of the first 12 seeds | The client pings the connection. |
| A collector whose clock was 60 s ahead expired every live session. Checkpoints stayed safe, so I had called this harmless, but a running script's results were deleted and recomputed with second values. | The promise checker | Expiry counts polls in which the session's revision did not change. |
| Removing compaction's fsync failed no test, because the simulated disk always finished in order. | The guard-removal test | Random disk delays. |

## Cost

Three store nodes on a shared 32-core VM with a load average of about 40, before checkpoints were read in batches.

| Tasks with 600-byte results | GC, all live | fsck | GC, all dead | Growth of a node's memory | Disk afterwards |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 7.7 s | 6.6 s | 5.9 s | 35 MiB | 74 kB |
| 1,000,000 | 108 s | 79 s | 39 s | 189 MiB | 74 kB |

Marks were bounded, but a cell's task tree was decoded whole, so memory grew with the largest cell. With results this
small the index matters: at a million, live data took 1.38 times two copies on disk.

`python -m benchmarks.gc_under_load` deletes half of a 1.3 GB store while four users edit and an export loops. It times
the whole `recell run`, whose tasks take no measurable time. Scans paused for 1 ms after every 256 objects.

| Same machine, 13 alternating rounds | Edits | Median | p99 |
| --- | --- | --- | --- |
| Without GC | 1,072 | 1.10 s | 2.91 s |
| During GC | 1,075 | 1.23 s | 2.87 s |

Other work on the machine dominates that p99. Disk use after a cycle was 1.05 to 1.16 times two copies of the live bytes.
A cycle slowed from 16–19 s to 49 s as the history grew to 2,000 runs, whose checkpoints were read one at a time.

## Removing each guard from the source

Three guards had no race: the coordinator snapshot before a confirmation, the refusal while a partition recovers, and a
reader's second resolution. The first loses data only when stamps have overflowed into slots, which take the node's epoch.

I then made 16 further removals in the source, one at a time, and ran the scripted tests nearest to each. Eleven passed
unnoticed: a stamp that can fall, a suspension between check and delete (entries, blobs), roots read before the epoch
rises, the barrier for an aborted cycle's deletions, deleting during recovery, confirming only a root, committing after
an expiry without reconfirming, an idle kernel's pin, the stamp for a waiter that joined later, and removing a pack
before the deletions in it are durable. Each now has a test, and all 16 removals fail one. No guard was wrong.

## Pacing

With a fixed pause of 1 ms, a GC step ran in most iterations of the event loop. Now the pause is four times the step
while requests arrive. Idle machine, 1 GB, 12 editors and a looping export, three alternating runs:

| | Median edit during GC over median without | Slowest edit during GC, s | Cycle, s |
| --- | --- | --- | --- |
| 1 ms | 1.18, 1.09, 1.03 | 2.67, 2.65, 2.73 of about 110 | 16, 16, 17 |
| Paced | 1.08, 0.97, 1.08 | 3.04, 2.34, 2.54 of about 430 | 60, 57, 65 |

The gain is within the noise here, because the export slowed both arms far more (storage-log.md), and the cycle takes
four times as long. I kept it because nobody waits for a scheduled cycle, and an idle cluster is not paced.

At 50 GB on 16 two-core store nodes, with results of 1 MB, 26 editors and a looping 25 GB export, a paced cycle took
109 s. The p99 of an edit was 1.91 s (1,948 edits) against 1.96 s without GC (1,325), and the slowest 2.71 s against 2.09 s.

## Small results and large cells

Random inserts leave a third of LMDB's pages empty, and its own compacting copy keeps them so. GC now appends the rows
to a new file, which fills every page. Later inserts split those pages, so the index grows again until the next cycle.
A task tree is parsed as a stream; splitting it into pages would have changed the format and four readers.

`python -m benchmarks.gc_large_cell`, 600-byte results, loaded machine, one run each. Memory is the largest growth of a
freshly started node's heap, so it is not comparable with the table under "Cost".

| Tasks | First cycle, with compaction | Second cycle | fsck | All dead | Disk over two copies |
| --- | --- | --- | --- | --- | --- |
| 300,000 | 40 s, 140 MiB | 29 s, 61 MiB | 29 s, 63 MiB | 16 s, 37 MiB | 1.166 |
| 1,000,000 | 129 s, 260 MiB | 80 s, 95 MiB | 121 s, 98 MiB | 50 s, 42 MiB | 1.169, from 1.38 |

Every structure now has a limit, but memory still grew between these sizes, and I did not run a size that shows the
plateau. A cycle is no faster: its profile is flat, with compaction at 32% and no line of ours above 7%. Compaction
scans the index once for every 250,000 blobs that it moves, which will dominate at several million blobs per node.

## A faster cycle

The flat profile hid that the nodes were idle for half of a cycle. 300,000 tasks, loaded machine, one run each:

| Cumulative change | First cycle | Second cycle | A node's CPU time in the second |
| --- | --- | --- | --- |
| None | 35.0 s | 20.5 s | 9.5 s |
| No 1 ms pause per step on a node without requests | 23.1 s | 14.8 s | 8.5 s |
| Trace a blob once, not as required and as optional; four batches of marks in flight | 18.5 s | 10.9 s | 6.8 s |

## At 5 GB

`gc_under_load run --tasks 2400 --size 1040000`, on 4 two-core store nodes with 4 worker slots, and 12 editors on two
more machines. Each arm had 1,000 edits after two rounds, so I stopped the third while it prepared its data, and ran
fsck, which found no problem.

| | Edits | Median | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Without GC | 1,009 | 0.97 s | 1.44 s | 1.69 s |
| During GC | 1,540 | 1.03 s | 1.58 s | 2.49 s |

The cycles took 44 and 93 s, and left 1.00 and 0.99 times two copies in packs. They reclaimed 2.5 and 5.0 GB:
the first round's live half outlasted the cycle between the rounds.
