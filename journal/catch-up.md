# Catching up by what was missed

## Problem

After a pause of 5 s, a store of 12 million entries took 47 s to be clean again, against 2.7 s at 0.3 million, and copied over 300,000 entries for
560 missed ones. There were two causes. Every new epoch compared all names of the partition on all holders. And the substitute's full
backfill began at once; where it finished, the returning node had to erase its records and receive them again.

The limit is the work of the outage itself: one heartbeat to rejoin (up to 0.25 s), two commits for each partition, one heartbeat to report them,
and the copying of the missed names. We estimate 0.6 s.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| A digest for each key range, updated on every write | Each write must first read the old row, and the digests must be durable with it. The cost still follows the store: with 65,536 ranges, 560 missed writes mean 100,000 scanned rows at 12 million entries, and 8 million at a billion. |
| Reading the storage log from a position | Compaction removes old packs, and their groups mix all partitions with the blob data. |
| A sequence number for each partition, with a log of operations that a returning node replays | Records and blobs travel in separate streams, and with replicas {A, B}, then {B, C}, no node has all operations. It needs a second recovery path, and a rule for undoing a deposed primary's writes. |
| The partner alone remembers what the absent node misses | The absent node may have writes that nobody else received, and after a power loss nobody was absent. |
| Chosen: every node logs the names that it writes, until they are known to be on all of `base` | 33 bytes and about 1 µs for each write on each replica |

The log holds no values and orders nothing. It only replaces the scan's list of names, and the unchanged per-key recovery decides each of them. So a
name too many is harmless, and the proofs' change logs, deletions and versions need no new rule. Deletions are refused until a partition has all its
records, so a committed one is on all of `base`, and a former substitute erases its records before it holds the partition again.

Range digests were planned as a second level for an overflowing log. A log lasts through the longest grace period at 480 single writes a
second on a node, or 3,300 in large batches, and the full comparison remains behind it, so they were left out.

## Decisions

**A substitute is listed whole, and its log is not used.** A counterexample from reasoning, which is now a test: two substitutes both still have a blob from an earlier
assignment, and confirm it without writing. No log has its name, and the returning nodes would lose a confirmed blob. A substitute holds little
else than the outage's writes, so listing it costs about the same.

**The grace period follows the size.** With a fixed 10 minutes, a store that can be copied in a second would have one copy for 600 times as long as
necessary. One second per 2 MB is several times the duration of the copy for small entries, and more for blobs. The cost is availability and risk: until the
period ends, old data has one running copy. A waiting GC shortens the period for records to a twentieth, because it cannot delete in a partition whose
absent holder could bring the record back.

**The period is now at most 5 s.** The limit of 10 minutes lost a checkpoint when two disks failed 20 s apart (bugs/second-disk-loss-during-grace-period.md).
Our reason for it was wrong: we feared that an early copy makes a return cost as much as the store. It does not. The return lists the substitute, and
refills the partitions that became clean without the node, and both hold only what was copied during the outage. The cost thus follows the outage's duration.

**Trimming is a background commit.** The set of uncommitted names cannot give a watermark, because a cancelled request leaves its names in it. The
primary commits both streams once a second, and then sends the position from before that commit.

**Trimmed rows are deleted with the next write.** The first version deleted them at once. Each deletion took a 4 KiB block, and raised the disk
generation, which took another; `test_eviction_fills_no_disk` then filled its disks. Up to 64 KiB of obsolete rows now stay on an idle node's disk, and cost
some needless comparisons after a crash.

**A graceful stop records its disk mark.** A restarted node waited for a partner's word that its disk is no old copy, so a partner's failure in the
second after a planned restart stopped their partitions. The stopping node now freezes its mark, after which nothing can commit with it, and writes the mark
to the coordinator. A marker on the disk itself would be restored with an old copy. After a crash the wait remains: if both replicas fail within one
failover, only the partner knows whether the disk is current.

## Results

`python -m benchmarks.store_catch_up`: 4 store nodes, one blob for every four entries, with a loop of maps and one of `recell run` edits. One run, on a
shared machine at a load average of about 40, with the LMDB index.

| Outage | Entries | Joined, s | Clean, s | Entries written | Entries copied | Blobs copied | Names examined |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pause of 5 s | 0.3 million | 0.07 | 1.08 | 895 | 324 | 311 | 1,423 |
| | 3 million | 0.23 | 1.27 | 946 | 339 | 324 | 1,411 |
| Crash, 5 s down | 0.3 million | 0.89 | 1.60 | 1,395 | 602 | 539 | 2,400 |
| | 3 million | 3.17 | 4.00 | 1,784 | 781 | 818 | 3,293 |
| Eviction | 0.3 million | | 1.19 | 2,528 | 1,115 | 1,037 | 4,395 |
| | 3 million | | 0.86 | 4,965 | 2,294 | 2,271 | 9,096 |

The node holds half of the partitions, so it misses half of what is written while it is out. The time to join after a crash was the index's check at start.

With the index of sorted runs and one blob for ten entries, at load averages of 30 to 160, in seconds from the node's return until clean:

| Entries | Pause | Crash (of which joining) | Eviction | Names examined after the pause |
| --- | --- | --- | --- | --- |
| 0.3 million | 0.89 | 1.90 (1.06) | 0.94 | 1,569 |
| 1.2 million | 1.39 | 1.71 (0.89) | 1.06 | 1,182 |
| 12 million | 3.27, 2.75, 6.12, 6.39 | 2.26 (1.09), 3.65 (0.90), 8.21 (1.50) | 1.07 | 872 to 1,314 |

The work is equal at all sizes, but the time after a pause is not. Those runs began 10 s after the fill, and the probes' maps were up to six times slower too; the
eviction, which came last, was as fast as in the small stores. We suspect the index's merges after the fill, and did not profile it. Each partition takes its two commits in turn,
which multiplies any latency by about 50. Recovering eight partitions at once gave 0.43 and 0.44 s at 1.2 million entries, and 1.69 and 3.54 s at 12 million. That change is not in the product yet.

Logging costs store CPU. Microseconds per published entry on both replicas, in three alternating runs of `store_throughput --count 400000 --clients 2 --batch 2000`:
15.5, 12.9 and 14.0 without it, and 18.5, 14.7 and 15.4 with it.

## Simulation

`store_workload --large` uses the longest grace period, adds graceful restarts and machines with two nodes, and limits the log to 3,000 bytes in every fourth seed.
Seeds 0 to 35 gave 38,124 completed index operations and no violation.

| Seeded defect | First seed that detects it |
| --- | --- |
| The log is lost in a restart | 0 |
| It is trimmed before the commit | 0 |
| Logs are used although a replica is a substitute | 1 |
| Logs are used after a disk was lost | 1 |
| An overflow is forgotten | 3 |

A further 31 seeds, and 30 with slow nodes too, passed. The changed timing moved the older defects to other seeds, and on one of them the search that
refutes a history did not end in 8 minutes. The test of seeded defects now skips a seed after 50,000 states.

## Found by an independent test

| Fault | Correction |
| --- | --- |
| The grace period continued after the substitute had lost its disk, although the outage's writes were then known to be on one machine. It also continued with two of three replicas absent, and held up the substitute's `drain`. | It applies only while one node of `base` is absent, no set in `history` has lost a disk, and no holder is draining. Ending it at any third replica set was rejected: a machine's processes are declared down one by one, so one can briefly substitute for its sibling. |
| An evicted node dropped a corrupt blob, and rejoined while its repair request was in flight. It logged the digest under the new epoch, which the listing omits, and the partition became clean with one copy. | Rows that no stream replicates are always listed. |
| `cluster status` showed nothing about data with one copy, and `doctor` said that it was being copied. | Both count the partitions in which a set of `history` has too few nodes up, and name the command that ends the wait. |
| `doctor` warned that a machine's store processes "share one device, whose failure can lose every copy". | It warns only if they belong to several machines. |
| Processes added to a host took ports from 7401, whatever the cluster's `--base-port`. With 7402, one took etcd's peer port. | The default is the existing cluster's. |

Only one of the 26 seeds tried detected the seeded defect "empty disks trusted", because a partner must fail during the refill.
`store_workload --refills` adds that fault, and 2 of its first 8 seeds detect the defect. The test of that defect now uses it.

## Release 0.4.0

30439871 on an otherwise idle machine, with one blob for ten entries. The three outages ran in turn, until a time limit ended the run. Seconds until clean:

| Entries | Pause | Crash (joining took 0.8 to 0.9) | Eviction | Names examined after the pause | The map's median around the pause, ms |
| --- | --- | --- | --- | --- | --- |
| 3 million | 0.69, 0.81, 0.81 | 1.53, 1.69, 1.71 | 0.83, 0.73, 0.95 | 1,495 to 1,576 | 47, 51, 50 |
| 30 million | 8.06, 0.80 | 2.45, 1.45 | 1.35 | 481, 1,628 | 881, 49 |

**The size does not matter, but the index's merges do.** The slow recovery began 10 s after the fill and examined the fewest names, and a small map was 18 times slower too. We profiled the busiest store node
during such a pause at 12 million entries (7910b26c; clean after 1.9 s, maps of 130 ms). It used 100% of a core, and 56% of its 412 samples were in writing a merged run: `run_writer` 20%, `row_directory` 13%,
`run_format` 13% and `bloom_filter` 10%. That is Python code, which shares the interpreter with the requests, and recovery waits for it at each of its sequential commits.
Merging in another process would remove the competition. It was not built.

Three pauses in a row at 12 million entries took 1.9, 1.9 and 11.6 s. The node rejoined after 10.2 s of the last, which matches the probation of a node that was declared down three times in a minute.
