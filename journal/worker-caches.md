# Caches on the workers' disks, and tasks sent to them

## Problem

A threshold edit reads every intermediate and computes almost nothing. With placement by hash, each byte comes from
a store node: 2 TB take 200 s through 8 nodes at 10 Gb/s, against 27 s from 25 machines' disks at 3 GB/s (arithmetic).
[result-placement.md](result-placement.md) had rejected locality because no worker still held an earlier run's results.
That followed from its cache of 512 MiB in memory.

## Design

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Who knows the holders | Every queue. Workers announce each change to all of them. | A directory at the content's primary costs the client a round trip, and makes a slow store node delay all queues. A holder in the index entry is outdated after the first eviction. |
| What a file holds | Uncompressed chunks, each at a multiple of 1 MiB. They can be written in any order, and every array is contiguous and aligned, so tasks map it. | Compressed blobs hold 1.5 to 1.8 times as much, but add 0.2 s per GB and a private copy to every read. |
| Who verifies | The worker, on threads, while the previous lease runs. That also reads the file from the disk. | A task process would hash a shared input again after every fork. |
| When others take a task | Once the holder's wait exceeds the transfer of all that is still reserved in the queue | A fixed delay is too long for 40 tasks and too short for 40,000. The transfer of one task is always short, so everything would be taken at once. |

The price of announcing is one small message per queue and large result, and a directory of up to a million contents
on each store node. The offers to producers of [dask-chains.md](dask-chains.md) became a special case and were removed.

## Routing against placement by hash

`python -m benchmarks.data_path save edit hot half new --count 480 --megabytes 2.2 --workers 8 --stores 4`, with all
nodes sharing a loopback interface that `tc` limits to 5 Gb/s. The machine was shared, and its load rose from 14 to 53
on 32 cores over three alternating rounds. Every count was checked. Seconds, in the order of the rounds:

| Version | Long-lived workers | Zipf(1.5) inputs | Half of the workers new | All new |
| --- | --- | --- | --- | --- |
| 9b181f8 | 1.12, 1.18, 2.94 | 0.37, 0.47, 0.64 | 1.05, 1.33, 1.39 | 1.17, 1.25, 1.54 |
| Disk caches, announcements ignored | 1.11, 1.43, 2.22 | 0.38, 1.24, 1.09 | 1.11, 1.22, 1.66 | 1.18, 1.70, 1.84 |
| Caches and routing (acd8220) | 0.17, 0.25, 0.51 | 0.11, 0.21, 0.20 | 0.66, 0.70, 0.69 | 1.21, 2.05, 2.47 |
| That, without the fetch time in the prefetch lead | 0.34, 0.34, 0.45 | 0.20, 0.23, 0.28 | 0.69, 0.83, 0.73 | 1.84, 1.56, 1.43 |

- **A cache without routing gains nothing.** Routing gains 5 to 7 times, with 457 to 471 of the 480 tasks at their holder.
  The version without routing is acd8220 without the call of `add_contents` in `TaskQueue.update_cache`.
- New workers gain nothing. The link needs 1.11 s for the 695 MB of compressed data, and the quiet first round was at 92%
  of its rate. Under load they were slower than before. On an idle machine without the limit, 6 new workers took 0.78 to
  1.06 s against 1.00 to 1.26 s.
- The earlier prefetch has no measurable gain here, where the link is the limit. It is kept for tasks that compute about
  as long as they fetch, which I did not measure.
- A hot input must count once, not once per task. Otherwise 125 tasks on one 50 MB input would look like 31 s of transfer,
  and stay with one worker. The calls that share an input therefore share its size.
- Queues now size leases by their inputs. Before, a worker returned half of each oversized lease: the edit's 480 tasks
  were claimed 886 to 1,220 times.

With many workers and small inputs, the tail is a larger share. Of 2,400 tasks on 0.37 MB, with 24 workers of 3 slots
and 8 queues, 80 to 88% ran at their holder. Sizing a holder's leases by its own backlog and slots lowered the leases of
that map and its reduction from 436-468 to 406-445. Merging a worker's small uploads into one request in flight per store
node changed nothing (2.3 to 3.2 s of the stores' CPU time, against 2.7 to 2.8 s), and was dropped.

## A damaged cache

A hash alone does not cover a mapped file, which shows later writes. The task process therefore compares the file's size
and times before and after the task, and ends without a result if they changed. For damage that changes neither, see
[damaged-mapped-input.md](bugs/damaged-mapped-input.md).

My first rule skipped the hash for further leases of the same group. The benchmark showed the mistake: a second edit with
its threshold as a positional argument has the same group, and its workers used 0.07 s per GB instead of 0.28. A hash now
lasts one second per 100 MB, which limits the cost of a shared input to 2% of a core.

## One slow store node

A read that is late is repeated at the other replica, if the reader awaits nothing from that one. The condition keeps a
saturated network from carrying everything twice. With one of three nodes paused for 1 s, 40 consecutive reads of 0.5 MB
took 0.20, 0.24 and 0.31 s, against 1.33, 1.09 and 1.24 s without it. That node's queue and commits still wait for it.
