# Why a cycle took 14 minutes on a busy cluster

[The institute's day](institute-day.md) had a cycle of 14 minutes that doubled the median wait, and kept a node out for nine of them. Its profile gave GC 2% of the samples.

## Where the time goes

**Processor time.** `routed_edits` on 4 store nodes with 32 workers, with one full cycle after another over 130,000 to 270,000 recent results, none of them garbage. The machine was shared, at a load of about 40.
The stores' CPU time for each task rose from 0.53–0.69 ms to 1.36–1.66 ms, and the median wait from 2.1–2.5 s to 2.3–3.1 s. The traversal had 44% of one node's event loop samples, and **56% of those were compaction**,
whose frames are in `storage/`. Each cycle reclaimed nothing, and freed 2 to 5% of the disk space: log rows, and its predecessor's marks.

**Waiting.** On a saturated node each step of maintenance waits for the pause and for the event loop, however small the step is. A simulation counts that: 16 nodes, 128 partitions, 100,000 tasks in 200 notebooks,
0.1 s for each pause, 20 ms for each link and up to 40 ms for each half of a disk operation. Computing takes no time in it. The first cycle, in simulated seconds:

| | Tracing | Scan | Compaction | Cycle |
| --- | --- | --- | --- | --- |
| Before | 33 | 6 | 160 | 199 |
| After | 32 | 6 | 1 | 39 |

Compaction scans the index twice in steps of 256 rows, copies the recent packs with a pause of four times each fsync, and rewrites the index. That the same held for the 14 minutes is an inference: that run kept no phases.

## Changes

| Cause | Rule now |
| --- | --- |
| Every `recell gc` compacted | A node that receives 20 requests a second postpones that until 1% of the store has been deleted. Low space, `--mode full` and the weekly scheduled full cycle still compact. A cycle that has deleted under 1% takes 0.5 s longer, to sample the load. |
| A full cycle deleted the former marks with one commit and one pause for every 8 chunks, and many nodes make many small chunks | One commit for 1,024 chunks, and one pause for 32 KiB. The second simulated cycle took 42 s. The old code's did not finish within the experiment's time limit, so this gain alone is unknown. |
| A node that had failed twice stayed out until the cycle ended, although cycles [resume](incremental-gc.md) now | It stays out for 10 s after its second failure, and twice as long after each further one within an hour. So the intervals without a change of replicas still grow until any cycle fits. |

I did not let steps grow on a lagging event loop. That would shorten a cycle, but give GC more of the node that everybody waits for.

## Before and after

The same `routed_edits`, with three rounds of 25 edits, and then three beside one plain `recell gc` after another. One run of each version, at the same time, on the shared machine.
The later one also has other changes to commits and leases. Its nodes were not saturated, so **neither version shows the doubled wait**, and no fault was injected.

| | Median wait: alone; with `gc` | Store CPU for each task: alone; with `gc` |
| --- | --- | --- |
| Before | 2.3–3.2 s; 2.2–3.0 s | 0.62–0.73 ms; 1.48–1.54 ms |
| After | 2.3–2.6 s; 2.1–2.2 s | 0.54–0.60 ms; 1.01–1.34 ms |

## What remains

A cycle that deletes over 1% compacts as slowly as before. On a busy cluster a plain `recell gc` is always a full cycle, and may take a fifth of a node's time.
