# Small routed tasks on many workers

## Problem

In [a group's day](group-day.md), 8 store nodes saturated at 6,700 tasks a second, although 4 once saved 109,000 no-op tasks a second.
A map is divided by fingerprint among the queues, and by input among the holders. With 16 queues and 1,000 workers, a lease has one task.

`benchmarks.routed_edits` reproduces this on one machine. It runs real store nodes and hundreds of real workers with simulated task
processes. An edit maps over inputs of 0.5 MB, and reduces each 40 results of 1.2 KB. Sizes follow Zipf's law, 30% of the slots run
one-second tasks, and every answer is checked. The first run showed two causes:

- **Messages.** A task cost the store nodes about 15 messages, sent or received: wake-up, pull, grant, upload, report, read, replication,
  heartbeats and cache announcements. I had assumed 15 µs for each. Dividing the CPU time gives about 130 µs on these virtual machines,
  much of it in system calls and in waking threads.
- **Congestion collapse.** A loaded queue took its own delay for the holder's, and let other workers take the tasks. Each of those downloaded
  its input and announced it to every queue. Only 40% of the tasks ran at their holder.

**Roofline.** Batched, a task needs two lookups, a publish and a small blob written twice and read once: about 0.1 ms, estimated from the
rates in [recovery-under-load.md](recovery-under-load.md). An edit also needs five messages per holder and a few per store node.

## Options

| Design | Messages per edit | Verdict |
| --- | --- | --- |
| Keep tasks at their primaries; pace wake-ups, outcomes and announcements; give holders time | Workers × stores | Built (5c50399). No gain by itself. It remains the path of all other maps. |
| No routing | Transfers instead | Measured below. A transfer of 0.5 MB costs more than the messages. |
| **One queue schedules the map, and the primaries only record it** | Workers + stores | Built and kept (a403edd). |
| Choose the queue by holder | Workers + stores² | Not built. The client does not know the holders, and with 32 nodes the median edit has one task per pair of nodes, so forwarding would batch nothing. |
| Choose the queue by input, and cache inputs only at that queue's workers | Workers + stores² | Not built. Every intermediate would move once, away from its producer. |
| Larger inline results | | Not built. It changes the identity of stored contents. |

I first wanted every client to derive the same proxy from the map, so that equal calls merge. That fails for overlapping selections, and all
Dask maps would share one node. Reserving each task at its primary lets the client choose freely, and travels with a lookup that is needed anyway.

## Result

16 store nodes and 300 workers, of which 100 hold the 16,000 inputs, on an otherwise idle machine of 32 cores. Three alternating runs of
`--members 400 --edits 30 --rate 1.5 --seed 2 --rounds 1`, 97,080 tasks each. CPU times and counts include idle nodes and the background map.

| | Before (0178b8f) | After (ce62a20) |
| --- | --- | --- |
| Store CPU per task, ms | 3.46, 3.10, 3.01 | 0.49, 0.44, 0.42 |
| Requests to store nodes per task | 7.2, 6.7, 6.7 | 0.64, 0.60, 0.59 |
| Leases per task | 0.64, 0.64, 0.63 | 0.074, 0.071, 0.069 |
| Tasks at their holder | 55 to 57% | 99% |
| Worker CPU per task, ms | 4.2, 3.1, 2.9 | 1.1, 1.1, 1.1 |
| Median wait, s | 2.04, 1.80, 1.55 | 0.56, 0.44, 0.47 |
| Longest wait, s | 11.5, 8.4, 5.9 | 1.38, 1.31, 1.26 |

The later commit also has faster downloads. With 1,000 workers and 40,000 inputs, at 8,700 tasks a second, a task cost 0.62 ms and the longest
wait was 4.9 s (one run). That is four to six times the roofline. Idle nodes take 0.04 to 0.09 ms of it. I did not divide the rest among the
background map, which has one lease and one commit per task, the downloads, and the proxy.

## Each change

12 store nodes, 200 workers, 60 holders, 8,000 inputs; one run each, per task. The machine was shared, at a load of 76 to 112 on 32 cores.
A starved holder loses its tasks, so the share at the holder shows how disturbed a run was, and small differences mean nothing.

| Version | Store CPU, ms | Leases | Uploads | Reads | Announcements | At the holder |
| --- | --- | --- | --- | --- | --- | --- |
| 0178b8f | 3.52 | 0.68 | 0.96 | 0.74 | 1.36 | 54% |
| Pacing, and 0.15 s for the holder (5c50399) | 3.51 | 0.65 | 0.96 | 0.80 | 0.48 | 47% |
| A proxy from 64 calls per node (a403edd) | 1.30 | 0.19 | 0.11 | 0.25 | 0.29 | 94% |
| Small caches woken first; redirect by progress (ef668bb) | 2.38 | 0.34 | 0.24 | 0.58 | 0.44 | 69% |
| Holders leave unrouted tasks to others (c303a40) | 1.53 | 0.22 | 0.12 | 0.35 | 0.28 | 91% |
| A proxy from 4 calls per node; fewer commits (a74c5b1) | 1.12 | 0.16 | 0.05 | 0.29 | 0.16 | 92% |
| Small inputs travel with the lease (557c361) | 1.05 | 0.18 | 0.04 | 0.11 | 0.21 | 91% |
| That, with announcements ignored (no routing) | 3.36 | 0.34 | 0.52 | 1.00 | 0.60 | 0 |

At a load of about 40, the fourth row took 1.43 ms and the seventh 0.78 ms. The two rules that keep holders free have no measured gain of their own.

## Wrong guesses

- **Small maps do not need a proxy.** They have few of the tasks, but 7% of the tasks caused nearly half of the map leases and most wake-ups.
  The price is that one node grants their leases in series, about 1 ms for each holder.
- **Commit when no report has come for 20 ms.** Late workers then caused a round to every node each. A proxy now waits 0.25 s, unless the map's last task has reported.
- **Return calls to their primaries after 3 s,** for fairness. Under overload, 82% of the calls then took the path that costs more, and waits
  reached 49 s. The rule now looks at the cost of the tasks and at progress.

## Cold workers

The first task of a worker waits seconds for imports. With 904 of 1,000 workers cold, nearly every early edit would include one. Workers now report
what their tasks imported, and the queues pass that on. With real workers, the first xarray edit after 16 had joined 4 took 2.25 s in its computing
cell, against 1.99 s before they joined. I did not time that case without the change.

## 1,000 idle workers

An idle store node uses 2.2% of a core with 1,000 workers, and 2.1 to 2.4% with 300. These simulated workers send no status reports. Workers never
contact the coordinator, and a client does nothing per worker. Joining is expensive: 904 workers cost each of 16 nodes 12 CPU-seconds over 17 s,
for two TLS handshakes each (OpenSSL 3.0). That was left.

## Faults

| Fault | Setting | Longest wait without, with; s |
| --- | --- | --- |
| The controller and a tenth of the workers paused | 16 nodes, 1,000 workers, 40,000 inputs | 4.9, 10.7 |
| One node runs for 25 ms of every 100 | 16 nodes, 300 workers, ef668bb | 8.0, 6.7 |
| `gc --keep-unused 0s` and exports of the inputs in a loop | 12 nodes, 200 workers, shared machine | 2.2, 3.5 |

Each is one run, with the fault in the second of two rounds, whose caches are warmer. In the first row, edits in progress wait for the failover
and for the 4 s after which claims expire, and then compete with the edits that arrived meanwhile. Two further costs were removed before that run:

- A recovery published a routing table for each step, and every worker answered each table with a message to every node: 83,000 heartbeats in a
  round that otherwise has 8,000. Steps that change no primary are no longer published, and workers probe only restarted nodes.
- A silent worker without claims stayed registered until its connection timed out, and every map waited for it. An unanswered wake-up now expires as a claim does.

A slow disk was not tested. Every commit of its partitions would wait for it.

The promise check also runs with every call forced through a proxy (`tests/promises/test_faults_under_load.py`).
