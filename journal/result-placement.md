# Large results: by hash, or near their producer

**Problem.** With placement by hash, a result crosses the network three times: to its primary, to the backup
and to its consumer.

**Built.** In commit 2982316 the producing worker keeps a copy of each result, up to 512 MiB in all. The
outcome names the producer, and the queue reserves a consumer of at least 256 KiB for that worker for 0.5 s.
That saves the third transfer. The copy does not count as a replica, because batch systems kill workers. A
durable first copy on a machine with both roles would save the first transfer too, but needs an index of
locations and was not built.

**Measured** on 50 virtual machines (8 two-core store nodes, 40 one-core workers), alternately, with new data,
by `python -m benchmarks.load mixed`. Wait per edit in seconds, median (range):

| Traffic | Seed | By hash | Near the producer |
| --- | --- | --- | --- |
| 6 users, 60 tasks of 0.5 s and 1 MB, 2 edits | 1 | 4.29 (3.24-7.49) | 4.68 (3.27-6.95) |
| | 2 | 4.46 (3.13-7.98) | 4.85 (1.46-9.25) |
| | 3 | 5.59 (2.57-8.41) | 5.67 (2.25-8.34) |
| 2 users, 100 tasks of 0.05 s and 8 MB | 1 | 6.56 (5.77-7.35) | 4.47 (4.20-4.74) |
| | 2 | 5.77 (5.16-6.39) | 4.85 (4.24-5.47) |
| | 3 | 8.82 (6.81-10.84) | 6.18 (4.94-7.43) |

1,476 reservations were used and 137 expired.

**Chosen: by hash.** Locality is 16 to 32% faster when tasks produce 160 MB per CPU second, and 1 to 9% slower
at 2 MB per CPU second. The main job writes 2 TB in 2,000 core-hours, which is 0.3 MB per CPU second. An edit
also reads results of a run that ended hours earlier, which no worker still holds. Locality is worth restoring
for pipelines that are bound by the network.

## Inputs that every task shares

One blob has one primary, so a shared argument is served by one node per chunk. That node numbers the workers
that ask for a chunk within 10 s, serves the first 12, and sends each later one to an earlier reader, four to
a reader. Its load is then independent of the number of workers. The price is one more round trip per input
of 128 KiB or more, and a TLS handshake per peer. A 16 MB argument reached 40 tasks on the machines above in
0.99 s (0.97-1.10). [scheduling.md](scheduling.md) has the larger clusters.

Caches on the workers' disks have since reversed the choice of the first section ([worker-caches.md](worker-caches.md)).
