# The store nodes' cost of routed maps

## Problem

On 400 workers and 16 store nodes, [the store processes' CPU time limited](time-breakdown.md) large edits, the day and the burst. Their profiles
were flat. On 1,008 workers and 32 store processes, 40% of the main threads' samples were inside the event loop's own code, where it makes its
system calls, and 16% more in sending, encrypting and decrypting. So the number of messages matters, and no single function does.

The workers' spans and the store machines' counters of the 400-worker runs showed more than the profiles:

| Job | Observation |
| --- | --- |
| Edit of 40,000 tasks | Five proxies were saturated while the other nodes used about half a core. Each had 8,192 tasks, and so a lease or two for every holder: 3,550 leases. |
| The same | The last 3,100 tasks waited in the client for the first commit, because of its window. That second wave took 1.2 s of 4.1. |
| Burst | 120,000 leases, with two tasks each in its second half. 160,000 calls had been redirected during that cluster's life. |
| Burst | The stores sent 15 GB, and the [budget for transfers](overload-locality.md) allows 11 GB in that time. |

**The limit.** A commit has two rounds, blobs and then entries. In each, a node gets one request, and sends a write and a disk mark to each of its two
backups. That is 10 calls per node, whatever the commit's size. A map needs one commit, two lookups per node, and five messages per holder. With 16 nodes
and 1,000 tasks on 370 holders, that is about 1,850 messages for the leases and 450 for the rest. `routed_edits` had over four commits per map.

## Changes

All figures are from `benchmarks.routed_edits` on a shared machine, at a load of 25 to 70 on 32 cores. The processes that host the simulated workers were
the bottleneck, so **waits show little, and counts are firmer than CPU times.** Nothing here has been compared on many machines.

| Change | Setting | Before | After |
| --- | --- | --- | --- |
| A map leaves its proxy by the mean cost of all its reports, not by the latest | 16 nodes, 160 workers; then 12 and 128 | 92% redirected, 13 ms per task (one run) | At most 0.9% redirected, 1.1 to 1.8 ms. This includes the later changes. |
| A small commit waits 1.5 s instead of 0.25, unless it ends a map | 12 nodes, 100 workers | 0.75 to 0.81 replica writes and 1.55 to 1.70 ms per task | 0.46 to 0.50, and 1.20 to 1.31 ms |
| A large map is divided by holder, in parts of 2,048 calls and one wave | 12 nodes, 200 workers, edits of 12,000 tasks | The busiest node: 0.25 to 0.31 ms per task | 0.12 to 0.13 ms, with the longer delay too. The load was higher for "before". |
| Busy workers leave the tasks of a holder that pulled within 2 s; fewer repeated checks | The queue alone, 10 maps on 400 late holders | 117 of 15,000 tasks moved; 0.87 to 1.01 s | None; 0.56 to 0.78 s |
| No heartbeat for claims in a proxy's commit | 16 nodes, 128 workers | 0.09 to 0.17 per task with the short delay | 0.08 to 0.12 with the long one, which alone had doubled them |
| A provisional lookup of absent tasks does not ask the backups | Counted from the code | 3 calls per node | 1 |

One slow report could redirect a whole map because a late worker first releases the rest of its lease, which discards the known cost, and then reports
alone. Every redirected task then has a lease, an upload and a commit of its own, which makes more workers late.

All changes together, alternately, two runs of two rounds each:

| Traffic | Version | Store CPU per task, ms | Replica writes per task | Median wait, s |
| --- | --- | --- | --- | --- |
| Burst: 16 nodes, 128 workers, 36 edits | Before | 2.60, 2.04, 3.50, 3.22 | 0.96 to 1.4 | 4.0 to 7.5 |
| | After | 1.96, 2.15, 2.01, 1.74 | 0.48 to 0.63 | 4.6 to 6.8 |
| Day: 8 nodes, 64 workers, 30% long tasks; side by side | Before | 1.52, 1.86, 1.77, 1.72 | 0.46 to 0.60 | 2.1 to 3.4 |
| | After | 1.49, 1.43, 1.38, 1.23 | 0.29 to 0.33 | 1.7 to 3.6 |

The day's 90th percentiles were 4.8 to 6.7 s before and 5.2 to 7.6 s after. That may be noise, or the price of the longer delay: behind a late holder,
the other results reach the client up to 1.25 s later. With 8 store nodes confined to one core, a burst took 38 s before and 26 s after, at 0.79 and 0.49 ms
per task. That was one run, without the last three changes, and workers had to move their claims in both versions.

### A straggler made every dependent call wait 1.5 s

At first only a map's last task or a full commit ended the wait. One long task of a group therefore delayed each of its other results by 1.5 s, and a client that
submits a call after each result paid that every time. A commit now also starts when no report has arrived for 0.25 s. That rule needs no count of unfinished
tasks, and a proxy that receives so few reports can afford the commits.

| Traffic | Fixed 0.25 s | Fixed 1.5 s | Until 0.25 s without a report |
| --- | --- | --- | --- |
| Simulation: 10 dependent calls beside a task of 60 s | 2.95 s | 15.6 s | 2.9 s |
| Day, 8 nodes and 64 workers, three rounds side by side: replica writes per task | Not run | 0.32, 0.35, 0.35 | 0.33, 0.41, 0.36 |
| The same: median wait, s | Not run | 1.2, 1.6, 1.4 | 1.2, 1.8, 1.7 |

While other maps keep a proxy busy, such a call still waits up to 1.5 s.

## Wrong guesses

- **Dividing by holder first looked worse,** with 0.10 leases per task against 0.08. A simulated worker reported its host's delay as its tasks' cost, so its
  leases were limited by time. The benchmark now reports the simulated duration, and such a map has 0.05. The first three rows above used the old
  benchmark, which exaggerates slow reports; real workers have them less often.
- **Group commit at the primaries.** Replica writes are the commonest message of an unsaturated node. A saturated one has long iterations of its event
  loop, and so batches by itself: 0.14 writes per task instead of 0.5. In the real burst's profile, the write streams had 1.4%.

## Not built

| Option | Why not |
| --- | --- |
| A result's blob stored with its entry | It would save one of the two rounds, but content is located by its digest alone. |
| Dividing small maps by holder too | One proxy grants the 640 leases of a median edit on 1,008 workers in series. Three would be faster, but would cost about half as many messages again. It needs many machines to decide. |
| A lease sent with the wake-up | It saves two of a lease's five messages. A queue knows only that a worker found it empty, not that the worker is idle. |

## What stands in the way

- **Leases.** A small edit has one for nearly every task, because neighbouring inputs were first computed on different workers. Placing the inputs of
  one member on one worker would remove most, and is the largest step left.
- **Messages that depend on time.** In the burst above, renewals of reservations are 0.15 to 0.2 per task, and announcements of downloaded inputs 0.2, of 2.1 to 2.6 requests.
  Each download is announced to every queue.
- **The slowest store machine.** Every commit waits for every node, twice.
