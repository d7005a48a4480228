# The institute's day

**The question for many machines.** Do edits keep their wait when 150 users share 1,000 workers that are all busy with long tasks, while `gc` runs,
workers expire and machines fail? On 32 cores, 1,000 workers and 150 clients wait for each other's processors, so every wait there is the machine's.
[time-breakdown.md](time-breakdown.md) also left open why one store node held up commits for 40 s, and whether several store processes on a machine help.

## Method

75 virtual machines with a tunnelled network, a round trip of 4 ms or more, and processors that differ by 2× or more. 1,008 one-slot workers
share 42 machines of 8 cores. Half of them belong to one-hour jobs that began at random times, so one expires and is replaced every 7 s or so.
16 store machines of 4 cores run two store processes each, and three of them etcd too. Nine machines serve MooseFS, and the 150 users share 8 of 8 cores.
The archive has 40,000 files and 60 GB, with 20 GB of intermediates for each of the two notebooks. The store is new, not a year old.

`benchmarks.archive.group_day` makes the edits, 3 a second, and checks every answer. `benchmarks.archive.background` keeps 20,000 sleeping tasks of
30 to 90 s queued, and runs one `gc` after another.

## The first run: 30439871

A sampling profiler took about an eighth of a core for each store process throughout. Each row is one run.

| Phase | Edits | Median | p90 | Maximum |
| --- | --- | --- | --- | --- |
| Idle workers | 151 | 10.7 s | 20.4 s | 28.0 s |
| Long tasks on every slot | 77 | 48 s | 82 s | 103 s |
| And `gc` | 57 that ended within 200 s | 145 s | 174 s | |

No answer was wrong. The faults were not tried, because the cluster had collapsed without any. There were two causes, and neither had shown on 8 workers,
where T45 is met, or on 400 idle ones. One is a storm of connections: see [connection-storms.md](connection-storms.md).

### Extra slots did not scale

Behind long tasks, a lease had 1.45 tasks instead of 5.0, workers spent 19,900 s fetching inputs instead of 419 s, and the store nodes sent about 800 MB/s
that workers had cached. One edit of 4,000 tasks, with no other edit, took 15 s for its map, and only 110 of about 1,000 holders ran any of it.

| Cause | Rule now |
| --- | --- |
| a. A queue asked 8 workers for an extra slot, and more only when a map stood still. Those 8 kept it moving, by fetching everyone else's inputs. | The wake-up that a proxy sends to every holder also asks for its extra slot. |
| b. A lease counted as running until its commit, which a proxy delays on purpose. After 2 s its map was no longer short work, and its user paid for the wait. | The charge ends with the report. |
| c. A proxy has a whole map, but compared it with its own 32nd of the slots. | It counts all slots. |
| d. A map that advanced slowly beside long tasks went back to the primaries, in leases of one task. | Short work stays while the proxy gets extra slots. |
| e. A worker's extra slot took other holders' tasks while its own waited at another queue. | An offer says so, and has the limit of an ordinary pull. |

`routed_edits --workers 160 --holders 160 --hosts 4 --members 100 --min-members 10 --users 12 --edits 30 --rate 4 --load 10 --load-seconds 60` reproduces it on 8 store
nodes. These are prototypes on a shared machine at a load of 40 to 50, two at a time, so the counts mean more than the times.

| Rules | Median wait | Tasks at their holder | Sent back to the primaries | Store CPU per task |
| --- | --- | --- | --- | --- |
| None (two runs; the second has other changes to proxies) | 23.1; 9.9 s | 66; 67% | 40; 18% | 4.5; 2.6 ms |
| a | 16.7 s | 84% | 21% | 2.9 ms |
| a, b | 8.5 s | 84% | 20% | 2.7 ms |
| a to d (two runs) | 8.0; 7.4 s | 86; 84% | 3; 7% | 1.8; 1.6 ms |
| All (two runs) | 5.9; 6.6 s | 90; 88% | 3; 1% | 1.3; 1.2 ms |

In the simulation, a, c and e take a map of 1,800 tasks on 60 busy holders from 4.1 s to 0.27 s. I considered telling a worker with each extra lease whether
its queue has more, which would save one empty offer per lease. It was not built: a wrong "no" strands a holder's tasks until the next tick.

Rule a exposed an older fault. Once the willing holders had run their own tasks, only those of holders that refuse were left: workers with a GPU, or with long
tasks of the same user. A queue asks holders first, so eight of them took all its requests, and nobody else heard of the map. With 14 such holders among 40 simulated
workers behind 60 s tasks, a map of 200 tasks took 55 s, against 0.6 to 3.4 s before these rules. Holders now get half of the requests for a map that stands still and
whose calls any worker may take. It takes 0.4 to 0.6 s, and 0.4 s instead of 4.1 if those holders are paused.

### The commits that waited for a minute

The xarray first run took 291 s, although its last reading task ended after 157 s. The median report of the filter took 7.6 s and the slowest 156 s, on the three
slowest worker machines, which stayed near 90% CPU with no traffic. I had taken the same symptom for a store node's in [time-breakdown.md](time-breakdown.md), and
first suspected the second hash of the inputs. But the reports of other tasks that read the same files took 0.2 s.

The slow tasks are those that test for an ignored file, the benchmark's marker, and find it absent. Each of their reports made six workers look for that path
([why](sick-workers.md)): about 240,000 lookups of one name on MooseFS, shared equally between fast and slow machines, and not cancelled by their timeout.
A queue now shares a comparison that found the paths nowhere, with every task that was leased before it began. That is exact, because such a task
could have run on a witness at that moment. A fixed lifetime would have been simpler, but would accept a sick worker's fallback just after the file's creation.

## The second run

**The question.** Do those fixes remove the collapse on real machines, and what do the faults cost, which the first run never reached?

Other machines of the same sizes, with new data, at 8dd885f1, which also has [cheaper commits](commit-rounds.md) and [a cheaper client](client-cpu.md). The two commits were
**not alternated**, and each user now has a session of their own, so only large differences mean anything.

| The second run's day, each condition added to those above | Edits | Median, s | p90 | Maximum |
| --- | --- | --- | --- | --- |
| Workers otherwise idle | 154 | 10.2 | 15 | 27 |
| Another user's tasks of 60 s on every slot | 177 | 9.2 | 15 | 22 |
| `gc` | 163 | 17.7 | 28 | 40 |
| One store machine with 200 disk operations a second and 50 ms of delay | 198 | 15.5 | 24 | 95 |
| For this row only, 24 workers lack the mount and 24 hang on it | 179 | 14.3 | 29 | 66 |
| Another store machine is lost | 148 | 41.3 | 58 | 94 |
| An export of 13 GB, which took 154 s | 402 | 24.8 to 28.6 | 38 to 46 | 56 |

All 1,852 answers were right. A burst behind the long tasks took 51 s. One edit of all blocks took 11.7 s with tasks and 9.5 s with xarray.

| Work | First run | Second run |
| --- | --- | --- |
| The day's median on idle workers | 10.7 s | 10.2 s |
| Behind long tasks | 48 s | 9.2 s |
| And `gc` | 145 s, with unavailable partitions | 17.7 s |
| First run of the archive: tasks; xarray | 109 s; 291 s | 68 s; 169 s |

So the collapses are gone, and **the healthy wait did not move.** The export's bundle passed `inspect --verify`. It raced only a cycle with the default retention:
my `gc --keep-unused 0s` queued behind that one, and began after the export.

### Where the time goes

Medians on idle workers, in seconds. The limit of [time-breakdown.md](time-breakdown.md) is 2.4 s, and was not measured again on these machines.

| Edit | Wait | Restoring, mostly the input check | The cell that sets the threshold | The computing cell | The plot |
| --- | --- | --- | --- | --- | --- |
| Up to 400 tasks | 8.5 | 3.4 | 0.5 | 2.8 | 0.9 |
| Over 4,000 tasks | 13.9 | 2.8 | 0.4 | 7.3 | 0.9 |
| xarray, up to 400 blocks | 7.1 | 1.7 | 0.5 | 2.4 | 0.9 |
| xarray, over 4,000 blocks | 12.6 | 1.9 | 0.5 | 7.2 | 0.8 |

| Condition | Executing a lease: median | Its commit: median; p99 |
| --- | --- | --- |
| Idle workers | 36 ms | 1.8; 3.1 s |
| Long tasks | 28 ms | 2.3; 5.0 s |
| `gc`, partly under a profiler | 25 ms | 3.8; 9.5 s |
| A slow and a lost store machine | 25 ms | 8.3; 15.1 s |

### What stands in the way

- **The slowest store process.** About 6,000 tasks a second keep the store machines at 54% of their CPU on average, from 34 to 81% by machine, tunnels included. Every map touches
  all 32 processes, and a commit waits for its slowest. A process's profile is flat: frames, TLS and dispatch of small messages, with no function of the queue or the index over 5%.
  A lease still has only 4 to 5 tasks, because a map's inputs lie on 1,000 workers. Workers with many slots would divide the messages by their number; that was not run.
- **No margin.** `gc` had 2% of the event loops' samples, yet the median doubled, and the cycle needed about 14 minutes, against 28 s for a smaller store before the first day's edits.
  It yields to other work, so I do not know how much of that doubling is `gc`, and how much the profiler that ran for 30 s of that phase. Losing a 16th of the stores, with a 32nd
  [kept out](#a-node-that-could-not-return) and a 16th slow, cost 2.7×.
- **The input check.** It cannot take less than 1.1 s plus a `stat` on MooseFS, and the master sent 220 to 260 MB/s of listings. Alone it leaves no room for a median of 2.5 s.

The slow store machine was not evicted. It was first noticed over four minutes after its fault, once the other machine was lost, when partitions needed it. Its 50 ms are below the
100 ms that the rule asks for. The 24 workers that hung were quarantined one by one, and edits that were running then waited for up to 95 s.

### A node that could not return

17 s after the loss, a store process on one of the slowest machines stalled and was declared down. It never came back. For nine minutes `gc` kept it out as a node that had failed twice,
which is the documented rule. Afterwards it was declared down about 2 s after each return, 12 times in ten minutes.

A profile of three returns had 60% of its event loop in `update_cache`: all 1,008 workers announce their whole caches to a queue that joins. Their TLS handshakes used to spread
that over many steps of the loop, and [keeping the sockets](connection-storms.md) had removed those. So the fix for one storm made another.
Announcements are now applied 4,096 contents at a time. They are only hints, so nothing waits for them.

My first test was a restart, which proved nothing: with handshakes, the node joined with and without the change. After a pause of 6 s with the change, it was declared down
once more within 50 ms of its return, returned 1.4 s later, and stayed for the remaining 20 s. That is one trial, and the day was not repeated with it.
