# What a running task loses to its worker

## Problem

40,000 one-second tasks on 400 one-core workers had 7.6 s of overhead, against a target of 3 s. Running tasks lost 4.9% of
their core, and a bare spin loop only 0.8% ([scheduling.md](scheduling.md)). The cause was not known.

## Isolating it

Eight one-core workers and 32 store processes on four machines reproduce a worker's connections on 20 cores. Each row removes
one more cost from 400 one-second tasks. Two alternating runs:

| Version | Share of the core that tasks lose | Own gain |
| --- | --- | --- |
| Unchanged | 3.1%, 2.7% | |
| No TCP keep-alive | 2.6%, 2.4% | 0.4% |
| Periodic work every 20 s: route polls, heartbeats, status, stall and package checks | 1.8%, 1.8% | 0.7% |
| Five tasks per lease | 1.5%, 1.5% | 0.3% |
| A bare spin loop, on eight machines | 1.0% (0.9–1.4) | |

The guess was that the three round trips of each task dominate. They were the smallest part. An idle worker already cost a
spin loop 1.2%, of which only 0.2% was its own CPU time. The rest went to the tunnel and the hypervisor, for its packets.

## Changes

- **Keep-alive** probes a connection every 4 s only while a message is expected on it, and otherwise every 25 s.
- **Routes.** A poll lasted 1 s, so that the failure of the polled node could not hide a failover. A worker now polls two
  nodes for 15 s each. Polling on demand was rejected: a worker in a long task has no request that could fail, yet it must
  move its claims within 0.25 s.
- **Leases** of a long, uncontended map last up to 5 s. A worker then takes 36 leases for 100 tasks.

Together they gave 2.0% (one run). Status reports cost 0.1% more, and the tick for heartbeats and checks 0.2% (one run each).
Both stay: rarer heartbeats would leave too little margin before claims expire.

## The price of long leases

A worker crash now repeats up to 5 s of finished work per slot. With 128 workers, a store node and 16 workers were cut off
9 s into a map of 4,480 tasks (one run). The other slots stayed busy, and the run took 41.2 s. The lost capacity alone explains
about 38.8 s; start-up and commit took 0.9 s.

A small edit must not wait for long leases, so its queue tells workers to release their unstarted tasks. Overhead of 12 edits
of 4 one-second tasks, behind one long map on 12 workers of one machine:

| Version | Median of each run, s | Maximum, s |
| --- | --- | --- |
| One task per lease | 1.08, 0.85, 0.85, 1.11 | 2.8 |
| Long leases; one worker is preempted per new lease | 1.46, 1.72 | 3.0 |
| Two workers, because the maps take turns at a queue | 0.68, 0.70 | 1.9 |

The limit on a lease's duration is kept by the worker, and grows with the time since it last released tasks or changed maps.
A limit at the queue fails: an edit reaches few queues, and the others would go on giving long leases.

The first version left slots idle for 1.3 to 2.2 s at the end of a map, against 0.3 to 0.8 s before. A queue with more than its
share of the map still gave long leases when the others were empty. A model of the queues reproduced that (2.1 s), and returned to
0.5 s once three standard deviations of the hashing were subtracted from the backlog.

Pacing the client's TLS handshakes, behind which its first request waits, gained nothing: 0.64 to 0.70 s until the first task,
against 0.65 to 0.72 s (medians of three alternating runs, 32 store nodes on one machine).

## Result

40,000 tasks on 400 slots, whole command, in seconds:

| Workers, store nodes | Overhead | Until the first task | Running task without its core | Idle slots | After the last task |
| --- | --- | --- | --- | --- | --- |
| 400 machines of 1 core, 32; before, on other machines | 10.53, 7.36, 7.58 | 1.07–4.12 | 4.82–4.91 | 0.83–0.99 | 0.51–0.63 |
| The same at a56d80b | 6.12, 5.74, 6.38 | 0.77–0.93 | 3.68–3.82 | 0.81–1.16 | 0.44–0.56 |
| 7 slots per machine of 8 cores, 8; one run | 2.67 | 0.86 | 0.37 | 1.04 | 0.41 |

The earlier limit of 0.8% was wrong for these machines. Their tunnel exchanges packets with every peer that a machine has
recently used, and that loop had run before there were any. Just after its worker was stopped, a spin loop lost 2.4%
(2.0–2.8, ten machines), at about 150 packets a second. Slots that end out of step idle for half a task. So a scheduler that
uses all 32 store nodes, and costs nothing at all, would have 2.9 s of overhead on one-core machines.

During a run, the same ten machines spent 0.23% of their core in the worker, 1.5% in the tunnel and other system processes,
0.8% in the kernel's memory monitor, and lost 1.2% to the hypervisor. That is the 3.7%. With a core left for those, the target
was met.

By the busy slots of each second in two runs, 0.5 to 0.9 s of the idle time is at the end of the map. The other 0.3 s is
the workers' staggered start and the round trip after each long lease.
