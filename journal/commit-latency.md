# Why a commit took seconds

## Problem

In [the institute's day](institute-day.md), a lease executed in 36 ms and its commit took 1.8 s, although the store machines used about half of their CPU.
A day of 53 s on 400 workers and 16 store nodes had 266,000 tasks, which cost the store processes 1.7 ms each:

| Received by the store nodes | Count | Per task |
| --- | --- | --- |
| Pulls, offers and reports of 42,000 leases | 157,000 | 0.59 |
| Replica writes, disk marks and epoch checks | 75,500 | 0.28 |
| Reads of blobs | 47,200 | 0.18 |
| Ends and renewals of reservations | 18,900 | 0.07 |
| Uploads; forwarded commits; reservations | 11,900; 4,300; 4,100 | 0.08 |
| Fsyncs of the log, without those of the marks | 38,200 | 0.14 |

The profiles were flat, on those machines and with a CPU-time sampler under `routed_edits`. No count explains a wait of seconds, so I counted what is sequential.

| Step of an edit's map, and again of its reduction | Waits for | Iterations of a primary's event loop, from the code |
| --- | --- | --- |
| The client's lookup | Every node | 2 |
| The proxy's reservation, with epoch checks | Every node | About 6 |
| The read of a reduction's inputs | Every node | 12 for each 64 blobs of a node |
| Further reports | The map's last task, or 0.25 to 1.5 s | |
| The commit: blobs, then entries | Every node, twice | About 28 |

An iteration handles every socket that is readable. While a node is the proxy of a map, that is hundreds of workers' messages, and with six maps a second some node
nearly always is. **Every commit therefore ran at 28 iterations of the busiest proxy.**

`benchmarks.commit_latency` isolates that: workers pull from one node as fast as it answers, and a client commits 200 results at a time. With 1,000 workers a commit
took 1.84 s instead of 0.03 s. That it equals the day's figure is chance, but the mechanism suffices for it. That run already had the new disk marks. A run without
them was unusable, because a node's counters vanished from the cluster's status during it.

## Changes

The machine was shared, at a load of 40 to 50 on 32 cores. The versions of a table ran side by side, three times each. **Nothing here has been compared on many machines.**

### Workers' messages in slices

A store node reads a registered worker's bytes at once, but decrypts and handles them in arrival order, for 4 ms in each iteration, or for as long as the rest of the
iteration took. Store nodes and clients are served at once. Three store nodes and 600 workers:

| Slice | Median commit, s | Pulls a second | Commits in 3 s |
| --- | --- | --- | --- |
| None | 1.32, 0.75, 1.07 | 18,900, 15,700, 15,600 | 3, 5, 3 |
| 2 ms | 0.10, 0.13, 0.13 | 9,600, 7,800, 8,700 | 26, 20, 20 |
| 6 ms | 0.23, 0.24, 0.23 | 12,700, 10,000, 10,000 | 13, 12, 13 |

**The price is throughput of the busy node:** a third to a half of these empty pulls. The further commits explain part of that. I did not divide the rest between the
further iterations and the wake-ups of the load generators, nor measure it for real leases, which cost several times as much. 4 ms lies between the two, and was not run here.
A saturated node also [batched its replica writes by itself](commit-rounds.md#wrong-guesses), and now does so less.

Long iterations had a use that I nearly removed: whatever judged a worker late ran only after all earlier messages. Without that, a queue would take its own backlog for the
holders' delay, which once caused [a collapse](proxy-queues.md). The queue's tick and the router of file checks therefore wait for their turn in the same order. I first overlooked the router.

### The disk mark travels with the write

A batch of up to 1 MiB waits for the primary's fsync and carries its mark, which the backup logs in the same fsync as the writes. Five nodes, commits of 100 results:

| Version | Replica calls per commit | Store CPU per commit, ms | Median commit, ms |
| --- | --- | --- | --- |
| A second round | 41 | 69, 81, 71 | 29, 37, 28 |
| With the write | 21 | 60, 70, 64 | 29, 37, 30 |

Each round has four fsyncs per node instead of six, but three in series instead of two. A commit of one result took 15 ms instead of 13 (one run each), and a slow disk will pay more.
Larger batches and three replicas keep the second round, which now starts after the first one's receipt: one more round trip for a large upload.

### Smaller changes

| Change | Evidence |
| --- | --- |
| A proxy reads a reduction's inputs during the reservation, in requests of 64, and keeps what has arrived at its timeout | 2,500 reducing leases that each ask 16 nodes make 40,000 of the day's 47,200 reads, and their fetches took 100 ms against 1 ms on an idle cluster. A read of over 64 blobs is paced by iterations, so I infer that it timed out, which discarded all of it. The gain was not measured. |
| A commit ends its reservations without a message, and a renewal follows after 0.8 s instead of 0.4 | `routed_edits`: 0.19 and 0.08 messages per task against 0.25 and 0.35, at a load of over 100. |
| `recell_queue_proxy_{reservation,delay,blob,entry}_{rounds,milliseconds}_total` | They divide a commit's time on a real cluster. |

`routed_edits` could not show a gain in waits. At that load its workers' hosts were starved: medians were 13 and 20 s before and 21 and 14 s after, and a commit's two rounds took about 0.05 s each.

## Wrong guesses

- **That the number of calls per commit is the cause.** Halving it saved about 12% of a commit's CPU time, and none of its wait.
- **That workers fetch each edit's function.** 480 reads per edit fitted 400 workers, but the function does not change with the threshold.
- **A sampler that sees runnable threads.** On a loaded machine it put 60% into the event loop, where processes wait for a core. A timer of CPU time put 12% there.

## Not built

| Option | Why not |
| --- | --- |
| Blobs and entries in one round | An entry could be found before its content has two copies. |
| The primary's next mark, sent before its fsync | After a crash, its intact disk would count as an old copy. |
| No epoch check for a reservation | A deposed primary's miss would run a saved task again. |
| Commits every 0.5 s during a large map | The client could process outcomes meanwhile, but commits would triple. It needs the new counters from many machines. |

## What stands in the way

- Leases are about half of the requests above, and one proxy grants a map's leases in series.
- A commit still waits for every node twice, and for the map's slowest worker.
- By the code, a node with any writes makes about 12 fsyncs and 25 calls a second for generations, probes and log trimming.
