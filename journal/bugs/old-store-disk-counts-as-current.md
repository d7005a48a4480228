# A store node's old disk counted as current after a coordinator outage

**Found by** the independent test of the cluster under faults. The manual admitted a window of one second. **Fixed**, in the end by [disk marks](#disk-marks).
The sections are in the order of the attempts.

**How it showed.** Results were saved while etcd was down. After a power loss, one replica started from a copy of its disk that was
10 s older, and the other stayed down. Saved tasks ran again and returned other values.

**Cause.** Only the coordinator recorded the counters that reveal an old disk, although writes continue without it.

**Fix.** Each node also announces its counter to the next four members, which write it to their disks and report it in their
heartbeats. A restarted node whose partners are silent joins only after one of those four has reported.

**The window of one second.** A copy taken just before the last write has the newest recorded counter. The node and the others are then
in the same state as if the write had never happened, so no counter can reveal it: only the other replica has the write. We first kept
that window open, so that one dead machine could not stop the cluster after a power loss. The promises allow delay but not loss, so a
restarted node now waits for a partner of each of its replica sets. Deleting the witness's vote passed the existing test, but left
three gaps, which the simulation shows:

- A controller that survives keeps the last heartbeat of a dead partner. A partner now counts only with a heartbeat after the node's first.
- A partner that itself waits for a third node corrects nothing, while its heartbeat admitted the old disk. Waiting now spreads until nothing changes.
- A node whose partner died hours ago, during a recovery that is still running, would wait after a plain restart. The placement map now records
  the version at which each member went down. A disk whose counter has that version has every write of the set, and does not wait.

**What remained.** The old disk joins beside its partner, and the partner fails before the recovery has compared them. Keeping the set
`{partner}` in `history` until the recovery ends would close that. But restarting one node and then stopping another would then block
partitions, although only one node is ever down, so it was not built.

**Test.** `test_disk_copy_from_a_coordinator_outage_is_recognized` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** Up to eight small messages a second from each busy node, each with a write at its receiver. Idle nodes write nothing. The
effect on throughput was not measured. Of three or more nodes, one that restarts alone serves no blobs until a second one runs.

After a power loss that destroys a machine, an administrator must remove it. The same holds if two partners crash in turn, and only the first returns.

**Tests of the remaining case.** `test_old_disk_does_not_serve_if_its_partner_fails_before_the_recovery_ends` and
`test_old_disk_does_not_replace_a_slow_partner`.

## Waiting for the partner: built, measured and not adopted

**Prototype.** Each partition kept, until its recovery ended, the running partners of every restarted node, and needed one of each such set to be up.
Lost disks and removed nodes left those sets. That took about ten lines of the planner and closed the first of the two tests. The other tests of `tests/cluster`
and `tests/gc` passed unchanged (524, with the random faults, slow nodes and seeded defects), as did 70 restart, restore and fault tests of `tests/server` and `tests/promises`.
The condition for adopting it was that no partition stays unavailable. A review found two faults that those tests miss:

- **Reads stop beside a full disk.** The full partner may no longer stay out of the recovery, and cannot write either. The existing test passed because its node
  is down for 5 s, so that the partner is left out before the restart. `test_reads_continue_after_an_immediate_restart_beside_a_full_disk` now covers this.
- **The loss needs no second failure.** A node dies, and its partner is slow but stays up because partitions need it. The map that admits the old disk also evicts the partner,
  which then is not running in the planner's view. The recovery ends without it, and the confirmed entry is gone. The product has this fault too; it is the second test.

**Revision.** It also keeps a partner that was up in the previous map, and never waits for a full disk. Both tests pass, as do the other 284 of
`tests/cluster/replication` and of GC under faults. Of the 70 server and promise tests, 69 passed, and one hung on an unrelated fault in the workers (fixed in 46128b64).
By design the loss remains if the partner's disk is full, and the broken link below still lasts.

**Cost.** Virtual seconds in the simulation, as the range of three runs (3, 4 and 5 nodes, 16 partitions). A restarts and its partner B has the fault.
Except beside the full disk, the backfill is held for 30 s after the restart, as in a large store. Unless a row says otherwise, the figure is the wait until 100 entries and 100 blobs are read.

| Fault of B | Product | Prototype | Revision |
| --- | --- | --- | --- |
| Its disk is full, and A or all nodes restart (read 10 s later) | 0 | Still `StorageFullError` after 150 | 0 |
| Its link to A breaks | 4.5 to 4.6 | 2 to 6 partitions still unavailable after 150 | As the prototype |
| It is down for 10 s, as in a rolling restart | 0.7 to 1.0 | 10.3 to 10.5 | As the prototype |
| It is down for 60 s | 0.7 to 1.0 | 60.3 to 60.4 | As the prototype |
| It dies, and is drained and removed after 20 s | 0.7 to 1.0 | 20.1 to 20.3 | As the prototype |
| It returns with an empty disk | 0 to 0.2 | 0.1 to 0.2 | As the prototype |
| Its disk takes 2 s per operation: time until it is evicted | 4 | 35 to 63 | As the prototype |
| It pauses for 5 s of every 10 s: time with an unavailable partition, of 150 s | 0 | 12.6 to 13.4 | As the prototype |

We found no cycle of waits: every wait ends when B works again or is removed. But the recovery cannot end without B, so after any restart, also a graceful one,
a single dead partner or broken link stops partitions until then.

**Not built.** A marker of a clean shutdown would limit the cost to crashes. Letting a full node be read as a source would remove the revision's exception.
For the broken link, the controller could leave out the restarted node instead of its partner, unless both restarted.

## Disk marks

Both patches distrusted every restarted node, so every restart paid. The mistake was our claim that no counter can reveal the copy. It holds only for a counter that
is recorded after the write is confirmed. If the partner learns first how far the disk has got, a crash and a copy differ: a crash never takes a disk below a
value that it reported after an fsync.

**Design.** A disk's mark is its generation and the number of log groups that it has written as a member. A backup's receipt carries its mark. After its own fsync the
primary sends its mark, and with several backups also theirs. Each replica fsyncs the marks, and only then is the write confirmed. Heartbeats report them.
A node that returns below a mark has lost its disk: it leaves `history` and is refilled, so its partner is needed and cannot be evicted. Any other restart costs no availability.
This recognizes snapshots of a block device as well as copies of files.

- Groups count only while the node is a member. Otherwise an old copy could reach the mark by restarting a few times.
- A restarted node is admitted on its partner's second heartbeat, since the first may have been delayed and predate the last write.
- A partner that has adopted the map in which a node is down passes that node's final mark to its four witnesses. The node can then return although the partner has died too,
  which two interleaving tests needed an administrator for. If that message is lost, the node waits as before.
- Clusters of two nodes were exempt from waiting. A copy could there fill a third node that was added, so the exemption is gone.

| Option | Median publish | Outcome |
| --- | --- | --- |
| No marks | 1.59, 1.65 ms | Loses writes |
| Marks in memory, saved with the next generation (17779a7e) | 1.83, 1.82 ms | Loses writes if both replicas crash within a second of the write, and the partner fails again during the recovery |
| Marks in the log before the confirmation | 2.71, 2.64 ms | Loses nothing. A lone write takes two blocks of the log instead of one, and `test_eviction_fills_no_disk` filled its disks. Never committed. |
| Marks in a file that is overwritten in place (chosen) | 2.54, 2.41 ms | Loses nothing, and takes no space |

These are single writes to three real store nodes on one shared machine (`python -m benchmarks.store_throughput --latency`, two alternating runs of the first three rows).
The last row alternated with runs without marks of 1.90 and 1.65 ms. Publishing 160,000 entries in batches gave 215,000 and 195,000 a second against 252,000 and 168,000,
which is within the noise; that includes the [range checksums](hidden-blob-row.md).

**Why the second round of fsyncs is necessary.** Suppose that a write is confirmed after one round, in which both replicas fsync at once, and power fails. A copy of A from before the write,
beside B's disk, is then exactly the pair of disks that a power loss during A's fsync leaves. In the first case A must not count without B. In the second it must, or every power loss makes partitions depend on B,
as in the patches above. Evidence that A's fsync ended can only be written after it. One copy, as in the embedded cluster, has no second round.
The backfill runs it once for 16,384 names instead of once for each page.

**Rejected by reasoning.** Inode numbers and birth times miss a snapshot of the device, and accuse a directory that was moved to a larger disk. A witness file outside the data directory
is restored with the machine's image. Clients cannot be asked: they may have exited.

**Not removed.** The announced generations now add little, but they still recognize an old disk of a node that has no partner, or whose partner's marks are damaged.

## Independent test of the marks

The simulation ran 12 random crashes, restarts and power losses under four clients, on one to five nodes with one to three copies.

| Faults | Seeds | Healthy disks accused | Lost writes | Clusters that stayed unavailable |
| --- | --- | --- | --- | --- |
| Those alone | 53 | 0 | 0 | 0 |
| With full disks | 55 | 0 | 0 | 0 |
| With an old copy | 131 | 0 | 0 | 0 |
| With a copy under 0.2 s old, and partners that crash during the recovery | 51 | 0 | 0 | 0 |

Only the last row shows that the marks work: without them it lost writes in 2 of 49 seeds, and the row above it in none of 67.

Real clusters of one, two and three nodes, also with three copies, were created by 0.3.0, upgraded, and killed in six random orders under load. No log had an outdated disk or page, and no entry was lost.
Each cluster of several nodes then recognized a copy that lacked at least 300 entries. An upgrade and a crash on a completely full disk raised no alarm either. With two nodes, reads then failed until space was freed, which is a known issue.

**The test with the raised threshold.** `test_results_keep_their_order_across_batches_pages_and_an_empty_disk` gives a disk exactly the latency of eviction, and then required it to be up. It timed out in 11 of 20 seeds before the marks
and in 6 of 20 with them, always with clean partitions, right answers and that node evicted. So the test was wrong, but raising the threshold dropped the eviction during a refill. It now runs with both thresholds.
