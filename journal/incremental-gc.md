# GC that follows changes and survives failovers

## Problem

Every cycle traced and scanned the whole store, and its marks lived in the primaries' memory. On four nodes, a cycle with nothing to reclaim took 15 s at 0.3 million
entries and 99 s at 3 million, and each failover began it again. A cluster on which something always fails never collected anything.

## Where the time went

A cycle that keeps an unreferenced, recent entry visited it five times: a scan for parent tasks, the sweep's scan, a read of its use time, its mark, and the mark's
trace. With a user who ran a map every 0.2 s, the nodes also slept four fifths of the time, because any request within the last second counted as load.
With small blobs, compaction took more than marking and sweeping together (26% of a node's samples against 15%).

## Options

Only the chosen one was built.

| Option | Defect |
| --- | --- |
| Reference counts | They also follow dropped runs, but need each increment exactly once across failovers. A lost one deletes live data. |
| Keep the marks of catalog roots only | Each cycle would again trace all that is kept only by its last use: two weeks of writes, or the whole store of a group that runs scripts. |
| Use times as marks: a trace touches what it reaches | No second structure, but a full cycle rewrites every live row on every replica, and `--keep-unused 0s` cannot lower a time. |
| Senders keep their marks and repeat them for a new primary | Needs no replication, but a returning node traces its whole share again, which takes as long as the cycle. |
| Marks with a time, stored as index records | Chosen |

## Design

**A mark has a value that only rises:** infinity from a root, and otherwise the use time of the entry that references the subject. One rule then covers roots and retained
entries, and a mark that raises nothing is not followed. Safety still uses no clock. The cycle has one cutoff, an entry that survives has marked its references with at
least that, and the cutoff never falls while marks are reused. Usage accounting uses the same code with a bit set as the value.

**Marks travel as chunks, and a chunk is a record in the receiver's partition.** Replication and recovery needed no change. The receiver rewrites the same key as traced
once its own marks are committed, because recovery treats each key separately. The due times are not replicated: a scan rebuilds them.

**What makes a kept mark wrong,** each with a scenario that loses data without its guard (tests/gc/test_incremental.py):

| Change after the trace | Guard |
| --- | --- |
| The key's entries change, as when a marked variant is archived | The engine reports written names, and their marks are traced again. A new primary finds them by their record versions. |
| An absent blob is uploaded, and has children | Absent subjects are tried again in each cycle. |
| An entry is published long after its blobs were written | A changed entry passes its use time on. |

**Stamp floors are per partition.** Any failure used to raise the floor of every node that shared a partition with the failed one, although a primary whose backup changes
loses no stamp. That is why [continuing through a failover](gc-during-recovery.md) had seemed useless. The partitions that did move are swept by one more cycle, which is a routine one.

**The driver retries nothing.** It saves the finished partitions and fails, and the client's next call resumes on whichever node then leads. The client names the epoch at which
its command began, so a resumed cycle answers only the callers that preceded it.

## Wrong guesses

- I first let a new primary skip unchanged entries when it passes use times on. A recovered record has the time of its copy, so it would have outlived its blobs. Found by reading, before any test.
- The first sweep looked only for optional blob marks, and deleted an import's details, which are marked as required. An existing test found it.
- Tracing the roots before `fsck` verifies the copies hid a blob that verification then dropped from both replicas.
- The log of a cycle's marks went into the pack that compaction had just filled, which made the next cycle rewrite it. Compaction now ends that pack.
- I expected fewer passes to make a full cycle cheaper for referenced data too. They only paid for replicating the marks (below).
- Barrier marks first went out in every round of a trace, as before. Clients that kept moving entries then prolonged one trace to 262 rounds in the simulation (54 in 0.3.0's design).
  They matter only until a partition's entries are swept, so they now leave with those sweeps.

## What a second reading found

Each of the first four deleted live data in the simulation (tests/gc/test_interruptions.py). The randomized tests had missed them: in a notebook-shaped
checkpoint several marks reach each blob, so one lost mark rarely changes anything. A checkpoint with a chain of linked blobs shows it.

| Defect | Fix |
| --- | --- |
| An error of the temporary database, as on a full `TMPDIR`, lost a chunk from the queue. The next cycle reused that table. | Any unexpected error removes the node's traversal, which is then loaded from the replicated chunks. |
| A node reported sent marks to the former driver, after their receiver had answered the new one. The trace ended early. | A driver first cancels the former steps on all nodes. |
| A traversal that expired between two polls lost the same report. | A new traversal reports that it has sent marks. |
| With `--keep-unused 0s`, an entry was retired after that kind's sweep and recomputed, and a failover lost the barrier's marks. A session still held its result. | A new primary marks the references of changed retired entries. |
| A plain `gc`, and the cycle for a nearly full disk, skipped compaction below 1% of dead bytes. | Only `--mode routine` skips it. |
| Each cycle stored the marks of all stamped entries again: 10 times the bytes after 12 cycles under one open session. | A cycle is full once the routine ones have examined three times as much as the last full one. |

For the second defect I first made every resumed trace run two rounds. With phases of 10 s and a failover every 21 s, the cycle then did not finish in 250 s.

## Measurements

Four store nodes on one 32-core machine that other work shared, at load averages of 25 to 140. One run each, so the versions met different loads. A user ran a map of 40 tasks
every 0.2 s, and the CPU times include serving it (0.3 to 0.7 s a second).

| Unreferenced, recent entries without blobs | 0.3.0 | Full | Routine |
| --- | --- | --- | --- |
| 300,000: seconds (store CPU) | 24 (19) | 6.7 (9.5) | 1.5 (1.7) |
| 3,000,000 | 199 (164) | 29 (42) | 2.1 (2.0) |
| The map's median at 3,000,000, ms | 88 | 188 | 134 |

| `benchmarks.aged_gc`: 100 notebooks, a blob for each task | 0.3.0, 100,000 tasks | 100,000 | 1,000,000 |
| --- | --- | --- | --- |
| First cycle, which rewrites the packs: seconds (store CPU) | 21 (26) | 9.0 (20) | 116 (293) |
| After 1,000 new tasks | 20 (26) | 1.8 (2.4) | 2.5 (4.4) |
| Full cycle | 19 (24) | 7.1 (14) | 82 (200) |
| `usage`; again | 34; 36 | 3.7; 0.25 | 37; 0.38 |
| `fsck` (the new figures with pacing for 20 ms) | 31 (31) | 8.4 (20) | 104 (253) |
| The map's median without GC; during a full cycle, ms | 27; 38 | 27; 53 | 44; 108 |

**Pacing alone,** two alternating full cycles over 600,000 entries. With 20 ms the map's median reached 511 ms at 3 million entries, probably because a delayed request
lets the pacing lapse between its messages. I chose 100 ms. It is a real trade: a small map now waits about twice as long during a full cycle, which is shorter and weekly.

| Paced for this long after a request | 1 s (0.3.0) | 100 ms | 20 ms |
| --- | --- | --- | --- |
| Cycle, s | 10.2, 9.7 | 5.2, 3.7 | 3.5, 2.7 |
| The map's median, ms | 70, 66 | 93, 69 | 114, 52 |

The randomized test of routine cycles under faults passed 30 seeds. Of its three default seeds, three fail if writes are not recorded and two if a new primary loads no marks.
None fails without the stamp floors, which only the scripted races cover.

## What stands in the way

- **A full cycle of referenced data is not five times faster.** Without clients, 300,000 tasks took 8.1 s and 22 s of CPU, against 7.8 s and 23 s in 0.3.0. The gain above is pacing.
  A node's samples are 26% tracing (half of it SQLite), 9% scanning and 22% compaction, most of which rewrites the index to drop the previous marks. Four visits of each task in Python,
  at about 5 µs each, would be 20 µs; it takes 70 to 140 on this machine. Next I would keep marks outside the index, and keep each pack's live bytes instead of scanning for them.
- **Dropped runs wait for a full cycle.** On a busy cluster something is always dropped, so a plain `recell gc` is full there.
- **The full cycle checks the routine ones only by ignoring them.** It reports no difference; `fsck` is what finds a wrongly deleted blob.
- **A returning node loads its marks and scans its partitions,** which follows the store's size. That was not timed.
- A partition whose primary changed is not swept while an older session is open, because stamps are in memory.

## Release 0.4.0

`aged_gc` at 7599bcfc, once, beside three other benchmarks. The virtual CPUs waited 349 s for their host in those 14 minutes. Seconds, and the stores' CPU seconds:

| | 300,000 tasks | 3,000,000 |
| --- | --- | --- |
| First cycle | 25 (61) | 380 (956) |
| Routine cycles | 1.6 (2.2), 1.6 (2.1), 1.6 (2.1) | 2.9 (5.0), 1.8 (2.6), 1.7 (2.4) |
| Objects that they examined | 10,408, 4,848, 4,848 | 92,116, 4,968, 4,848 |
| Full cycle | 20 (44) | 224 (507) |
| Objects that it examined | 1.2 million | 12.2 million |
| `usage`; again | 8.5 (17); 0.19 | The run's time limit ended it. |

**A full cycle is bound by CPU time, at 42 µs for each examined object and four objects for each task.** It is linear, and each of the four nodes is busy 57% of the time. Without any pacing it would take 127 s, where the target is 20 s.
In the first minute of the cycle, the busiest node had 3,770 samples, here by their innermost frame of recell:

| Share of samples | Full cycle | The first 25 s of `usage` |
| --- | --- | --- |
| The mark table, mostly SQLite's inserts and selects | 18% | 19% |
| The rest of tracing | 5% | 9% |
| Writing the log, which holds the replicated marks | 12% | 8% |
| The event loop's native code | 19% | 14% |
| Pool threads in native code | 14% | 10% |

No part dominates, so tuning one cannot give a factor of five, which needs fewer visits of each task. `usage` is missed for the same reason: its first call is a trace, of 57 µs for each task.
Thirty million tasks were not run. Extrapolated, their full cycle takes 37 minutes on four nodes.
