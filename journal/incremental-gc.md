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

