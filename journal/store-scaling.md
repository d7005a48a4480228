# Scaling from 4 to 32 store nodes

## Problem

32 store nodes saved no-op tasks at 63% of eight times the rate of 4, against a target of 80%. [scheduling.md](scheduling.md) has
the method and the earlier changes, and blamed mostly the slowest machine. That was half wrong. On the same machines and the same
number of tasks per node, a store used 14.7 s of CPU in the cluster of 32 and 10.7 s in a cluster of 4.

## Options

Thousands of tasks per second on 32 nodes, one run each. Machines differ between columns, so compare only within one.

| Version | Leases per map | Machines A | B | C |
| --- | --- | --- | --- | --- |
| Before | 296 | 473 | | |
| A large map starts from its function's earlier cost; submissions of 512 calls per node | 153–163 | | 549 | 602 |
| That, with 1,024 keys per node after a first lookup of 32 per node | 157 | | 532 | |
| That, with 1,024 keys per node after a first lookup of 256 per node (kept) | 104 | | | 692 |
| The second row, with one replication message per 15 ms and stream | 155 | | | 608 |
| The second row, with primaries moved off saturated nodes (7a45a64) | 165 | | 309 | 541 |
| Sum of eight clusters of 4 | 81–93 | | 821 | 781 |

The second row's own gain in rate is unknown: its runs on machines A were spoiled by a restart of the cluster. On machines C,
that row and the last had a profiler on half of the nodes.

- **Rounds matter, more than their size.** A map took four rounds of lookups and four of submissions, and now takes two of each.
  One map alone did not suffer from the longer first lookup: 0.39 s (0.33–0.54), against 0.46 s (0.45–0.72) on other machines.
- **Pacing replication** cut its messages from 1,388 to 580 per node and gained 1%. A saturated node already batches them.
- **Lookups no longer stamp misses** for GC. That saves two stamps of 1 µs per task, at any cluster size.
- **Finer buckets for unflushed rows** were tried, because a node of a large cluster uses few of the 256. Flushing became 0.5 µs per
  row faster and inserting 0.7 µs slower.

## Balancing primaries

Weights from a speed test at start-up cannot work here: the same loop took 0.20 s and 0.48 s on one machine within seconds.

So the controller measured each event loop's utilization, and after 2 s of saturation swapped primaries with their backups, which
copies no data. With one of four local nodes sharing its core with a spin loop, the rate rose from 60,000 to 93,000 (one run each).
On real machines it lost 10%. Each swap is a new epoch, so clients resubmit and the partition is scanned on nodes that are already
saturated, and the slowest machine changes from one minute to the next. It was removed.

It found a bug that failovers share. If a claim moved to a new primary while its completion was in flight, the worker never
released it there, and resubmitted calls waited behind it. Claims expire after 4 s of silence, but a worker under load is never
silent: some users stalled for 20 s, until the others had finished. That is the 309 above.

## Result

Three alternating runs at a56d80b: 32 nodes save 649,000 tasks per second (627,000–656,000), and the 24 clusters of 4 save 109,000
(86,000–122,000). That is 75% of linear, so the target is still missed.

Every map waits for every node. Eight times the slowest cluster of 4 is 727,000 (692,000–760,000), so these machines allow 84%, and
32 nodes reach 89% of that. The slowest machine is saturated throughout, and uses 19 to 21% more CPU per task than in its cluster
of 4. On machines C a node handled 6,600 requests instead of 4,000, half of them pulls, over eight times the connections.

Larger rounds queue a whole storm at once. In one run with 128 workers, the slowest of 60 users had looked up 40,000 fingerprints
after 1.49 s. 56 small edits, most of them during the storm, had a median overhead of 0.96 s and a maximum of 2.08 s. A node with its
share of that storm, 75,000 queued calls, peaked at 88 MiB (measured on one machine).
