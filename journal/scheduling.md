# Scheduling without a central scheduler

**Problem.** Tasks are hashed over the store nodes, so each queue sees a small random part of every map. Workers
must drain all queues evenly, find a single task at once, and share themselves among 60 users.

**Design.** Every worker registers with every queue and pulls from those with work in rotation. A worker that
finds a queue empty is parked there, and the queue wakes random parked workers when work arrives. The plan had
home nodes and stealing. That was not built: hashing already balances the queues, and a worker needs a
connection to every store node for its blobs anyway.

All runs use `python -m benchmarks.load` on virtual machines with a tunnelled network (2 ms round trip): two
cores per store node, one per worker, eight per client machine. They time a `map` until its results are
saved. Large clusters are costly, so several figures are single runs, and the versions before and after a change
were not alternated.

## A small edit during a storm

60 users each queue 40,000 one-second tasks while others rerun 1 to 4 tasks. Overhead of those edits in seconds:

| Version | Stores, workers | Edits | Median | p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| Fewest recent leases first | 8, 40 | 60 | 0.22 | | 14.7 |
| A short backlog also counts in a user's favour | 8, 40 | 60 | 0.11 | | 7.3 |
| The same, with a window per group | 32, 400 | 1,000 | 0.11 | 21.7 | 26.9 |
| Each worker shuffles its rotation | 31, 400 | 1,000 | 0.26 | 1.59 | 1.75 |

At first an edit waited until 60 new users, all with no recent lease, had received one each.

The remaining 7 s was blamed on store nodes that were busy with lookups. That was wrong, and the larger cluster
showed it: the maximum followed the number of queues. All workers were woken in the same order and kept it, so
they all pulled from one queue in the same second, and each queue was served once per rotation. Throughput does
not show this.

One more run of the last version had a p99 of 14.8 s. It began while workers were still joining, and one store
node had lost its network links to about a third of them. The table's run followed after that node was stopped.
Nothing removes a store node that its peers can reach and workers cannot.

## The window

The queues hold a window of each map. It was first kept per submission, which limited nothing, because the client
submits a map in parts: a storm queued 2.4 million calls, took 7.1 s to look up on 8 store nodes and left each
with about 750 MiB. The window is now per group, starts at 4,096 calls and grows as they start. On 31 or 32 store
nodes the slowest user's lookups then took 1.79 s (1.10-2.54, five runs), and the one node inspected peaked at
240 MiB. The window and the node count changed together, so the window's own gain in time is unknown.

## 40,000 one-second tasks

| Stores, workers | Bound, s | Overhead, s | Of which idle slots, s |
| --- | --- | --- | --- |
| 32, 400 | 100 | 6.74 | 1.30 |
| 31, 960 | 41.7 | 3.08 and 3.32 | 0.91 and 1.16 |

The target of 3 s is missed at both sizes. Most of the overhead is time in which a running task does not have its
core. A bare spin loop on 40 otherwise idle workers took 1.02 to 1.055 s per CPU second (median 1.03), which
alone is 3 s at 400 workers. Under load it is 1.05 s; the worker and the tunnel share that core.

## No-op tasks

One worker ran 18,000 per second, with 6 us of CPU per task in the worker process. One client's 40,000 took 0.47 s
(0.43-0.56) on 40 workers, but 1.11 s (1.07-1.43) on 400, where spreading each queue's backlog evenly gave leases of
six tasks. A lower bound of an eighth of a full lease gave 0.95 s (0.86-1.03), and 1.24 s (1.17-1.44) on 960
workers. A million tasks on 400 workers took 21.0 s and 301 MiB in the client.

Saved tasks per second, with 32 users and 100 workers:

| Store nodes | First run | Second run |
| --- | --- | --- |
| 8 | 113,000 | 82,000 |
| 16 | 175,000 | 138,000 |
| 32 | 274,000 | 193,000 |

That is 60% of linear, against a target of 80%. The cause was not profiled; the clients and workers did not grow
with the store. Second runs found the first run's entries in the index, and at 16 and 32 nodes some clients
started up to 2 and 6 s late. The runs on 4 nodes and all third runs gave no figure: they were scheduled by the
clock, too tightly.

## Duplicates and failures

- 60 users with the same 400 nondeterministic tasks caused 400 executions on 40 workers. With 4,000 tasks on 400
  workers, where 53 users raced and 7 came late, they caused 4,000.
- With 400 workers, one store node and 40 workers lost power 15 s into 16,000 one-second tasks. The map took 46.75 s,
  against 42.8 s for the remaining capacity. The promise checker ran beside it with 8 users and found no violation;
  it had no ordering between machines.
- On 1,000 nodes that test showed nothing: the map succeeded, but no claim was lost, so the fault missed it. Only the
  client's history was collected, so the checker could not match the values read to executions, and reported no
  other kind of violation.
- The seeded simulation hung in 3 of its first 20 seeds. A store node that loses power and restarts sends no reset,
  so clients and workers waited on idle connections. They now send a message at each placement change, and 400 seeds
  pass.
- A task that appends to a file and is then lost with its worker appends twice. A notice was tried first, but it let
  the run continue from doubled data, so the call now fails. After a queue is lost, the client cannot know which of
  its calls had started, so every appending call that it had sent there fails.

A new 1 MB argument reached 400 tasks on 400 workers in 0.66 s (0.52-0.98), and 960 on 960 in 1.07 s (0.98-1.17).
