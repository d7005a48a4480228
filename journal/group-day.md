# A group's day

`benchmarks.archive.group_day` has 60 users edit an archive of 40,000 files (60 GB, with 20 GB of intermediates). Half of the edits are
in xarray, and each affects 40 to 40,000 tasks. The aim is a median overhead of 3 s and a p99 of 10 s on 400 workers. Both are missed:
[the last run](#400-and-1000-workers) has 5.9 s and 17 s.

## The first design: a task per block, queued at its primary

It ran on 51 machines: 9 for MooseFS, 8 store nodes, 28 workers of 3 slots, and 6 login machines of 8 cores. Commit 0a6433c.
A looping map of 30 one-second tasks was the background load. Neither run has the 1,000 edits that a p99 needs.

| Mean pause before an edit | Edits | Edits a second | Affected tasks a second | Median | p90 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 70 s | 252 | 0.78 | 4,700 | 7.4 s | 13.6 s | 24.5 s |
| 7 s | 572 | 1.48 | 6,700 | 18.0 s | 77 s | 150 s |

Every answer was right. Both runs were stopped at a time limit, which drops the edits in progress and so understates the tail.

| Median wait at the lower rate, s | Up to 400 tasks | Up to 4,000 | Up to 40,000 |
| --- | --- | --- | --- |
| xarray | 6.1 | 6.8 | 10.4 |
| Tasks | 6.9 | 7.6 | 8.4 |

### What sets the wait

**The median.** Even an edit of one member checks all 40,000 files, because the cell that opened them must be current. That takes
2.4 s, although 94% of the requests were merged with others. The cell that computes takes 1.5 to 2.0 s for at most 400 tasks.

**The tail.** I chose the 7 s pause by the tasks' own CPU time, which is negligible. That was wrong: the run saturated the cluster.
Store nodes used 75 to 90% of a core, which is all that one event loop gets, and a cell that only assigns the threshold took 1.1 s
instead of 0.2 s. Their profile is flat: frames, TLS, index reads and blob writes; granting leases had 16 and 34 samples of at most 480
on two nodes. Leases held 6 tasks on average. Routing divides a map by holder as well as by queue, here into 28 × 8 parts, so the
batching that gave 109,000 no-op tasks a second on four store nodes is probably lost. More workers would make the parts smaller still.

So 8 store nodes serve at most about 5,300 such edits an hour, or 670 each. An edit cost the login machine 4.6 CPU-seconds under that
overload, which is 780 edits an hour for a core.

| Option, all built afterwards | Expected effect |
| --- | --- |
| Send a worker all its calls of one map in one lease, and let the queues only record outcomes | Fewer messages by the number of queues |
| Group blocks into tasks, as 0.1.0 did (151 tasks for 2,400 blocks) | Few tasks, but a group's blocks have different holders |
| Run the edit's tasks while the check runs | Up to 2 s off the median |

### A failure of the measurement

For the profile I started a second generator while another still ran, with the same users. Two runs then shared a notebook file and an
answer file, and 7 of 240 answers failed their check. All 7 began after the second generator did. None of the other 862 edits failed, and the
collision was [reproduced later](bugs/wrong-answers-in-group-day.md). Leftover background maps also ran during that profile, and I left the 38 edits that overlapped it out of
the lower rate's row.

The xarray first run of this archive took 388 s, against 78 s with tasks. `open_mfdataset` had 235 s, most of it CPU time of the client.

## The second design: proxies, tiles and execution during the check

[proxy-queues.md](proxy-queues.md), [block-tiles.md](block-tiles.md) and [speculative-edits.md](speculative-edits.md) have each change's own
gain. A trial at 5b8a27d had 96 one-slot workers, 16 store nodes and 3 login machines. At 1.4 edits a second, where the first design's 8 store
nodes had saturated, 124 edits had a median of 6.2 s and a maximum of 14.4 s, and the store nodes used 30% of a core.

## 400 and 1,000 workers

One run at dc9ca96. Six machines served MooseFS with one copy, 16 were store nodes with 2 cores, 8 were login machines with 8 cores, and 62 with
400 cores in all ran the one-slot workers. The 1,000 workers shared those same cores, so that phase tests the number of nodes and not more
machines. A looping map of 120 one-second tasks was the background load. The first runs had only 96 of the workers, and took 66 s with tasks
and 177 s in xarray. The others joined with empty caches just before their phase.

| Phase | Edits | A second | Affected tasks a second | Median | p90 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 workers | 974 | 2.8 | 14,500 | 5.9 s | 10.6 s | 16.9 s | 18.6 s |
| The same without its first 85 s | 766 | 2.8 | 14,400 | 5.7 s | 9.5 s | 13.2 s | 15.3 s |
| One slow store node | 78 | 1.5 | 8,400 | 55.7 s | 72.3 s | | 82.4 s |
| Then `gc`, an export and that node's recovery | 111 | 1.7 | 7,400 | 8.4 s | 14.6 s | | 28.9 s |
| 1,000 workers, with that `gc` unfinished | 910 | 2.6 | 13,500 | 7.1 s | 11.3 s | 15.7 s | 17.5 s |
| A store node and 100 workers cut off | 219 | 2.2 | 13,200 | 10.1 s | 16.5 s | | 22.7 s |

All 2,320 answers were right, and no filter ran again. I sized the two long phases for 1,030 edits each, assuming a wait of 5 s, so both fell
short of 1,000. The rate compresses a day's edits into six minutes.

| Median wait on 400 workers; its computing cell, s | Up to 400 tasks | Up to 4,000 | Up to 40,000 |
| --- | --- | --- | --- |
| xarray | 5.4; 1.9 | 5.6; 2.5 | 7.8; 4.4 |
| Tasks | 4.7; 1.7 | 5.5; 2.8 | 8.3; 5.5 |

**The median is mostly the client.** An edit costs the login machine 3.3 CPU-seconds. A plain script needs 1.8 to 1.9 s
([speculative-edits.md](speculative-edits.md)), which is the roofline of a new process, and the fastest edit took 2.4 s.

**The tail is large edits that overlap.** Alone on 96 workers, an edit of all 40,000 blocks took 5.6 to 7.8 s. The six slowest edits on 400
workers started within 6 s of each other in the first minute, probably while the new workers' caches filled. Store nodes averaged 47% of a core, and
55% with 1,000 workers; each map passes through one of them. A sample of 9 s had 3 tasks per lease, so batching is lost again once
hundreds of workers hold a part of each map. I did not isolate which of these dominates. Counting the background map and the promise check,
an edit costs the store nodes 2.7 CPU-seconds, so one serves 1,300 edits an hour, against 670 before.

**A slow store node is worse than a lost one.** For 65 s, one had 200 disk operations and 20 MiB a second, and sent 50 ms late. Each node had been
making about 95 fsyncs a second. The controller took it out of the placement and put it back within the same minute, and most edits waited until the
limit was lifted. A quarter of the CPU had done no harm in the local rehearsal, which was therefore the wrong model. Keeping a node out until
its commits are fast again is the likely remedy. It was not built.

**The promise check** ran with four more users through every phase: 1,294 operations and 23,667 values read, with no wrong value, second result or
rerun. It reported two things. A `gc` that began during or just after the slow node's phase gave no response in 300 s. And I stopped the final reading
after 170 s, during `fsck`, so its history is incomplete. Another `gc` ran for 9.5 minutes and failed as unavailable after the store node was cut off.
`gc` waits for recoveries and yields to requests, but I did not establish that this explains both. I stopped the export after 80 s, at 11.4 of 13.4 GB.
