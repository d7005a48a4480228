# Slow store nodes

## Problem

A dead store node costs users nothing after a second, but a slow one was never taken out. Every small map touches every node, so one node of eight
that added 2 s to each durable write made each map take 7.8 s. The only rule was a node's own report after one fsync of 20 s.

## Decision

The controller compares each node with its peers, and lists an outlier as down. Eviction is thus an ordinary failover, and adds nothing to the
replication protocol: the planner already refuses an epoch that lacks a node of an earlier replica set, which is the rule "never the last copy".
[The manual](../docs/replication.md#slow-nodes) has the thresholds.

The alternatives were reasoned, not built:

| Option | Why not |
| --- | --- |
| A lower fixed timeout | Overload, or a site with hard disks, would evict everybody. |
| The latency of replicated writes, as the primary sees it | It mixes both nodes, the link and the batch size, so it names no cause, and an idle or evicted node has no samples. |
| An fsync in every probe | Idle nodes would write forever. Real commits are the samples instead, and idle nodes write only while a disk is suspected. |
| Keep the node as a backup, and acknowledge without it | With two copies, that acknowledges one. |
| Keep it as a source for the recovery | The first read of every key would wait for it. |

## What a plain comparison gets wrong

Each row has a simulation test, which fails when the mechanism is removed.

| Case | Mechanism |
| --- | --- |
| A shared disk stalls while only one node writes. Its idle peers still report their last, fast commit. | The heartbeat reply makes all nodes write while one is suspected. The 1.5 s of confirmation gives them time. |
| A node is slow because it has the hot keys or directs GC. Eviction would move the load and add a backfill. | A node that uses a quarter of a core is busy, and its event loop's delay raises its limit. |
| The partner's copy of a blob is corrupt, which only the backfill finds. | The evicted node returns until the blob is repaired. |
| The partner dies during the recovery. | The planner's result is checked on every tick, so the evicted node returns at once. |

Three more follow from the design. A slow observer sees all its peers as slow, so links are judged, and the node with the most slow links is the cause.
A process that runs 100 ms in every second measures its own probes as fast, because it sends them just after it wakes, so during probation its partners
probe it. And the failure detector counts ticks, which such a controller has ten times fewer of, so probation uses the clock, with steps of at most 1 s.

The allowance for a node's own index flush is a precaution for hard disks. No run on this machine's SSD needed it.

## Results

`python -m benchmarks.slow_store --seconds 8`: 8 store nodes, 4 workers, 32 shared cores at a load of 55 to 70. Release 0.3.0 and the new version ran
side by side, three times. Each cell is the range of the three medians, from 5 s after the fault. Under `disk:2`, 0.3.0 finished one operation in each run.

| Fault | Map of 40 tasks, ms: 0.3.0 | Now | `recell run` edit, s: 0.3.0 | Now | Slowest map now, s |
| --- | --- | --- | --- | --- | --- |
| None | 64 to 89 | 68 to 87 | 1.2 to 1.4 | 1.2 to 2.1 | 0.14 |
| Node dead | 62 to 74 | 63 to 78 | 1.1 to 1.3 | 1.2 to 1.6 | 0.8 |
| 0.2 s per durable write | 809 to 820 | 64 to 77 | 2.2 to 2.5 | 1.1 to 1.3 | 0.8 |
| 2 s per durable write | 7,802 to 7,878 | 56 to 64 | 11.8 to 15.8 | 1.0 to 1.1 | 3.2 |
| Stopped 900 ms in each second | 798 to 816 | 62 to 124 | 2.8 to 4.7 | 1.0 to 2.2 | 1.0 |
| 0.2 s added to each message | 1,550 to 2,063 | 58 to 86 | 4.0 to 7.2 | 1.0 to 1.8 | 2.0 |

The target is twice the time with the node dead. The worst ratios within one run were 1.7 for the map and 1.6 for the edit.
With 3 nodes, of which the slow one was the controller, maps took 50 to 66 ms against 50 ms, and edits 1.5 to 2.9 s against 1.7 s (one run, load 75).
The faults are patched into the process, so no real disk or network was slow.

No healthy node was evicted in those runs, in 12 runs of the throughput benchmark, or in the [overload runs](store-overload.md) at a load of up to 90. Those include
one with the whole cluster and 100 clients on two cores, and one with 0.5 s added to the writes of every node.

## Cost to a healthy cluster

| | Before | After |
| --- | --- | --- |
| Idle node, % of a core (8 nodes, three intervals of 8 s) | 1.05 to 1.10 | 1.11 to 1.23 |
| Store CPU per published entry, µs (three alternating runs) | 10.8 to 12.4 | 12.3 to 15.0 |
| Store CPU per written MB, ms | 3.5 to 4.6 | 4.2 to 5.1 |

Only the first row is outside the noise of the shared machine. It is one more timer, four times a second, and the medians in each heartbeat. There is no
new message, and an idle node still writes nothing. An eviction costs what a death does: the node's share is copied, and copied back after probation. That is why the
floor is 100 ms, although 20 ms per write already triples the time of a small map.

## Effects on the tests

- The simulation's `recover` left disks slow, which now keeps a node out. It ends that fault too.
- A test of balanced reads deleted a blob behind the backup's back, and made the primary's disk take 5 s. The primary was evicted, and the blob read as
  absent, as it would after a crash. Damage that the node can detect brings the primary back. The test now has two nodes.
- Any change of timing reshuffles the random simulations. None of the first 60 seeds detected the missing fence in the time we waited; seeds 60 and 67 do.
  `test_delayed_write_of_a_former_primary_changes_no_answer` detects that defect without a search.

## Independent test

| Finding | Cause | Fix |
| --- | --- | --- |
| With four clients publishing to four nodes, a disk with 0.3 s per write was still serving after 17 s. The cluster saved less than half as many entries a second as before the fault. | Each index update applied the allowance of 1 s, and so reset the 1.5 s of confirmation. The rule for busy nodes was not the cause: this node's loop delay was at most 12 ms. | A latency that only the allowance excuses counts too, at the rate that confirms it in 10 s. The node was evicted between 4 and 6 s after the fault (one run each, shared machine). |
| Three simulated nodes with room for 25% more data: the eviction filled the other two, and writes failed with `StorageFullError`. | An eviction copies as much as a death, and only GC returns that space. | Heartbeats carry used and available bytes. A node stays if its partitions would take over half of a receiver's available space. |

The space rule estimates a partition's size from the slow node's packs, including dead records, so it errs towards keeping the node. It is applied only when an
eviction begins: bringing the node back after the disks have filled would free nothing.

The three-node case of the balanced-read test is back. It passes with a corrupt blob, and is an expected failure with a blob that is deleted without a trace.

## Repeated on an idle machine

`slow_store --seconds 6 --faults disk:0.2 disk:2` ran on 32 otherwise idle cores, three times each for 5e4fb11e and 9632fa99, alternately.
The table has the range of the runs' medians, from 5 s after the fault.

| Node | Map, 0.3.0 | Map, now | Edit, 0.3.0 | Edit, now |
| --- | --- | --- | --- | --- |
| Healthy | 39–46 ms | 40–46 ms | 0.72–0.80 s | 0.72–0.77 s |
| 0.2 s per durable write | 808–819 ms | 41–42 ms | 1.8–2.2 s | 0.68–0.86 s |
| 2 s per durable write | 7.8 s | 43–47 ms | 12.4–17.8 s | 0.70–0.82 s |
| Dead | 40–47 ms | 37–44 ms | 0.81–0.88 s | 0.63–0.82 s |

The map that meets the 2 s fault before the eviction still takes 3.0 to 3.4 s.
