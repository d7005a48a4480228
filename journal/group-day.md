# A group's day

`benchmarks.archive.group_day` has 60 users edit an archive of 40,000 files (60 GB, with 20 GB of intermediates). Half of the edits are
in xarray, and each affects 40 to 40,000 tasks. The aim is a median overhead of 3 s and a p99 of 10 s on 400 workers. It ran only at 51
machines, and misses both there: 9 for MooseFS, 8 store nodes, 28 workers of 3 slots, and 6 login machines of 8 cores. Commit 0a6433c.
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

## What sets the wait

**The median.** Even an edit of one member checks all 40,000 files, because the cell that opened them must be current. That takes
2.4 s, although 94% of the requests were merged with others. The cell that computes takes 1.5 to 2.0 s for at most 400 tasks.

**The tail.** I chose the 7 s pause by the tasks' own CPU time, which is negligible. That was wrong: the run saturated the cluster.
Store nodes used 75 to 90% of a core, which is all that one event loop gets, and a cell that only assigns the threshold took 1.1 s
instead of 0.2 s. Their profile is flat: frames, TLS, index reads and blob writes; granting leases had 16 and 34 samples of at most 480
on two nodes. Leases held 6 tasks on average. Routing divides a map by holder as well as by queue, here into 28 × 8 parts, so the
batching that gave 109,000 no-op tasks a second on four store nodes is probably lost. More workers would make the parts smaller still.

So 8 store nodes serve at most about 5,300 such edits an hour, or 670 each. An edit cost the login machine 4.6 CPU-seconds under that
overload, which is 780 edits an hour for a core.

| Option, none built | Expected effect |
| --- | --- |
| Send a worker all its calls of one map in one lease, and let the queues only record outcomes | Fewer messages by the number of queues |
| Group blocks into tasks, as 0.1.0 did (151 tasks for 2,400 blocks) | Few tasks, but a group's blocks have different holders |
| Run the edit's tasks while the check runs | Up to 2 s off the median |

## A failure of the measurement

For the profile I started a second generator while another still ran, with the same users. Two runs then shared a notebook file and an
answer file, and 7 of 240 answers failed their check. All 7 began after the second generator did. None of the other 862 edits failed, but I
did not reproduce the collision. Leftover background maps also ran during that profile, and I left the 38 edits that overlapped it out of
the lower rate's row.

The xarray first run of this archive took 388 s, against 78 s with tasks. `open_mfdataset` had 235 s, most of it CPU time of the client.
