# Scheduling without a central scheduler

**Problem.** Tasks are hashed over the store nodes, so each queue sees a small random part of every map. Workers
must drain all queues evenly, find a single task at once, and share themselves among 60 users.

**Design.** Every worker registers with every queue and pulls from those with work in rotation. A worker that
finds a queue empty is parked there, and the queue wakes parked workers when work arrives, those whose home it is
first. A worker does not prefer its home when it pulls: hashing already balances the queues, and a queue without
home workers would starve.

All runs use `python -m benchmarks.load` on virtual machines with a tunnelled network (2 ms round trip): two
cores per store node, one per worker, eight per client machine. Unless stated, they time a `map` until its
results are saved. Large clusters are costly, so several figures are single runs, and the versions before and after a change
were not alternated.

## A small edit during a storm

60 users each queue 40,000 one-second tasks while others rerun 1 to 4 tasks. Overhead of those edits in seconds:

| Version | Stores, workers | Edits | Median | p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| Fewest recent leases first | 8, 40 | 60 | 0.22 | | 14.7 |
| A short backlog also counts in a user's favour | 8, 40 | 60 | 0.11 | | 7.3 |
| The same, with a window per group | 32, 400 | 1,000 | 0.11 | 21.7 | 26.9 |
| Each worker shuffles its rotation | 31, 400 | 1,000 | 0.26 | 1.59 | 1.75 |
| Home workers and lease sizes from the queue (a751697) | 32, 400 | 1,000 | 0.27 | 1.04 | 1.89 |

[fair-shares.md](fair-shares.md) has since replaced the lease counts with slot-seconds. At first an edit waited until 60 new users, all with no recent lease, had received one each.

The remaining 7 s was blamed on store nodes that were busy with lookups. That was wrong, and the larger cluster
showed it: the maximum followed the number of queues. All workers were woken in the same order and kept it, so
they all pulled from one queue in the same second, and each queue was served once per rotation. Throughput does
not show this.

One more run with the shuffle had a p99 of 14.8 s. It began while workers were still joining, and one store
node had lost its network links to about a third of them. The table's run followed after that node was stopped.
Such workers now relay through another store node.

## The window

The queues hold a window of each map. It was first kept per submission, which limited nothing, because the client
submits a map in parts: a storm queued 2.4 million calls, took 7.1 s to look up on 8 store nodes and left each
with about 750 MiB. The window is now per group, starts at 4,096 calls and grows as they start. On 31 or 32 store
nodes the slowest user's lookups then took 1.79 s (1.10-2.54, five runs), and the one node inspected peaked at
240 MiB. The window and the node count changed together, so the window's own gain in time is unknown.

## 40,000 one-second tasks

The first runs timed only `map`: 6.74 s of overhead on 400 workers, and 3.08 and 3.32 s on 960. `load notebook` times
the whole command, and divides the overhead by the tasks' own timestamps. Seconds, with 32 store nodes:

| Workers | Overhead | Until the first task | Running task without its core | Idle slots | After the last task |
| --- | --- | --- | --- | --- | --- |
| 400 machines of 1 core | 10.53, 7.36, 7.58 | 4.12, 1.07, 1.16 | 4.82-4.91 | 0.83-0.99 | 0.51-0.63 |
| 50 machines of 8 cores, 8 workers each (one run) | 4.88 | 1.22 | 2.43 | 0.78 | 0.45 |
| 960 machines of 1 core | 4.68, 4.46, 4.71 | 0.93-0.97 | 2.08-2.19 | 0.86-1.13 | 0.52-0.70 |

The target of 3 s is missed everywhere. Scheduling is near its limit: slots that end out of step idle for half a
task, 0.5 s, and the measured 0.9 s was 0.9 to 1.3 s before. The cause of the 4.12 s is unknown. That run began about
20 s after the cluster started, just after some workers had failed to reach one store node.

The largest part is the 5% of a core that a task does not get. On three one-core workers (217927c), the worker process
took 1.4 to 1.6%, the machine's own services and tunnel 2.4 to 3.1%, and the hypervisor 1.4 to 1.6%. A bare spin loop
with no node running lost 2.0 to 3.9% there, but only 0.8% (0.4-2.8, 40 machines) on the 400, before they had any
connection. So much of the loss probably follows from our 64 connections per worker through the tunnel. That was not
isolated. Fewer timers in the worker (one stall poll per pool, no polling of a lease's last task, one heartbeat a
second) were expected to save 1%. The total stayed at 4.9%.

[worker-overhead.md](worker-overhead.md) isolates that loss, and has the later runs.

## Why one map was slower on a larger cluster

One client's 40,000 no-op tasks took 0.47 s on 40 workers, 0.95 s on 400 and 1.24 s on 960. The number of messages grew
with workers times queues:

- A queue woke one worker per queued task. Most had just been woken by another queue, declined, and later pulled
  from every empty queue.
- Each worker measured a map's cost for itself, from a first task that included loading the function. On a large
  cluster nearly every lease is a worker's first, so leases had about six tasks.
- Every lease sent the client two updates.

Now the queue keeps one cost per map, without the set-up, and wakes one worker per lease, home workers first. A claim
alone sends no update. The same map takes 0.54 s (0.41-2.31) on 400 workers and 0.57 s (0.43-1.51) on 960, six runs
each. The 2.31 s was the first map of a new cluster. On the same machines, six runs before and then six after the
queue's changes (with other commits between them) gave 0.77 and 0.65 s on 400 worker processes, and 0.53 and 0.56 s on 40.

## The queue's CPU per task

The state machine was suspected, but took only 2.3 us per task, of about 27 us in a store node. Keeping tasks in sets
that split when their histories diverge, instead of one object per task, gave 1.1 us (best of seven, in one process).

## Scaling with store nodes

The first test grew only the store, and reached 60% of linear from 8 nodes (82,000 and 113,000 tasks per second) to 32
(193,000 and 274,000). Now every 4 store nodes get 6 users and 16 workers, and each user saves six maps of 40,000.
Eight separate clusters of 4, running together on the same 32 machines, separate the machines' share of the loss from ours.

| Version | 4 nodes | 8 clusters of 4: sum; 8 times the slowest | 32 nodes | Leases per map on 32 |
| --- | --- | --- | --- | --- |
| f7d6144, with a profiler on 8 nodes | 109,000 | 759,000; 566,000 | 284,000 | 510 |
| 07ac2d0: the three changes below | 116,000 | 782,000; 669,000 | 487,000 | 271 |
| a751697 | 100,000 | 838,000; 704,000 | 524,000 | 265 |
| a751697 again | 104,000 | 830,000; 729,000 | 554,000 | 258 |

In the first row one machine lost 28% of a core to its hypervisor and limited the other 31, which were 38% busy. About
45% of its time went to messages, and overload made that worse: it learned a map's cost only after a commit, and idle
workers took single tasks until then. It now records the cost on arrival, leaves a large map of unknown cost to home
workers, and clients lengthen their lookups with the node count. The rows ran on different machines, so each change's
own gain is unknown.

The target of 80% is still missed: 32 nodes reach 52 to 67% of linear, and 73 to 76% of 8 times the slowest small
cluster. Smaller batches probably cause the latter gap: a map takes three times as many leases as on 4 nodes.
The machines cause the rest. Every map waits for every store node, and hashing gives each the same share. A fixed
Python loop took 0.18 to 0.49 s on these machines, and CPU traces show the slowest four nodes saturated throughout while
the others idle in waves. [store-scaling.md](store-scaling.md) continues from here.

A million tasks on 400 workers took 21.0 s and 301 MiB in the client, before these changes.

## Duplicates and failures

- 60 users with the same 400 nondeterministic tasks caused 400 executions on 40 workers. With 4,000 tasks on 400
  workers, where 53 users raced and 7 came late, they caused 4,000.
- The first fault run on 1,000 nodes showed nothing, because the fault missed the map. The generator now reports
  the busy slots of each second. One store node and a tenth of the workers lost power during a whole `recell run`,
  beside the promise check (a751697, one run each):

  | Workers | Tasks | Wait, s | Busy slots | Claims lost | Idle per slot, s | Of which dead slots, s |
  | --- | --- | --- | --- | --- | --- | --- |
  | 400 | 20,000 | 58.9 | 398 in second 17, 353 in second 20 | 39 | 4.9 | 4.0 |
  | 960 | 60,000 | 74.0 | 959 in second 22, 850 in second 25 | 91 | 6.05 | 5.1 |

  The rest of the idle time equals that of a healthy run. Workers pull from the other queues during the failover.
- The seeded simulation hung in 3 of its first 20 seeds. A store node that loses power and restarts sends no reset,
  so clients and workers waited on idle connections. They now send a message at each placement change, and 400 seeds
  pass.
- Appending tasks have [their own entry](appending-tasks.md).

A new 1 MB argument reached 400 tasks on 400 workers in 0.66 s (0.52-0.98), and 960 on 960 in 1.07 s (0.98-1.17).
