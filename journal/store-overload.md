# One memory budget for each store node

## Problem

A server stopped reading from a connection at 256 MiB of unanswered requests, and had no limit of its own. With 200 clients that uploaded 24 MB each, a node
of three reached 1.6 to 2.0 GB. Small requests waited behind all of that, and one run in three had failovers.

## Decision

A frame's header declares its size. A frame of over 128 KiB reserves that size before its buffer is allocated, and its connection is not read until it has.
A read of blobs reserves its estimated size before it touches the disk, until the transport has sent the response.
[The manual](../docs/replication.md#overload) has the rules.

The alternatives were reasoned, not built:

| Option | Why not |
| --- | --- |
| Refuse and let the client retry | The node would receive and decrypt each refused message, so overload would add load. |
| Ask for credit before each upload | It avoids blocking small requests on the same connection, but costs a round trip, and covers only the methods that ask. Workers already send heartbeats on a connection of their own. |
| First come, first served | A checkpoint of 200 KB would wait behind 200 messages of 4 MB. |
| Smallest first | A stream of medium messages would starve the large ones. The queue orders by virtual finish time instead. |

Three cycles could deadlock, and each has a rule:

- Two primaries with full budgets write to each other as backups. Store nodes' messages never wait.
- Admitted requests wait for room for their responses. Requests and responses have half of the budget each.
- A routed file request waits for a worker's answer, which waits for the budget. Such a method is registered with `is_forwarded`, and holds nothing after it has arrived.

A budget also lets a slow client delay others, which it could not before. So a connection that stalls is reset, one request counts as at most 16 MiB, and under
contention a connection has one response at a time. Sixteen slow uploads can still occupy a node's request budget; that was not measured.

## The size

`python -m benchmarks.store_overload --clients 200`, one run each, on 32 shared cores at a load of 25 to 55:

| Budget, MiB | Upload, s | Peak after the upload; after the read, MB | Small map during the upload, median / maximum, s |
| --- | --- | --- | --- |
| None (0.3.0) | 7.5 | 1,654; 1,654 | 1.6 / 5.0 |
| 256 | 9.8 | 478; 657 | 1.4 / 3.0 |
| 128 | 9.0 | 362; 502 | 0.9 / 1.3 |
| 64 | 10.0 | 293; 412 | 0.4 / 0.7 |

We began with 256 MiB and expected small requests to be unaffected, since they never wait for the budget. They do share the event loop and the group commit
with whatever is admitted, so their latency follows the budget. 64 MiB is better still, but eight slow uploads would fill it, and 32 MiB in flight limit a node
to 320 MB/s when a replicated write takes 0.1 s. We chose 128 MiB.

## Results

Three alternating runs at a load of 75 to 90:

| | 0.3.0 | Now |
| --- | --- | --- |
| Peak with 20 clients, MB | 341 to 439 | 321 to 347 |
| Peak with 200 clients, MB | 1,724 to 2,019 | 484 to 501 |
| Upload of 200 × 24 MB, s | 12.3 to 25.3 | 11.6 to 14.9 |
| Reading it back, s | 5.9 to 12.5 | 6.2 to 7.9 |
| Slowest map during the upload, s | 7.2 to 20.9 | 1.4 to 1.9 |
| Slowest `recell run` edit during the upload, s | 11.2 to 25.6 | 5.8 to 6.5 |
| Slowest map during the read, s | 3.8 to 5.1 | 1.3 to 2.9 |

With 600 clients of 12 MB the peak was 642 MB (one run). The remaining growth is 0.4 MB for each connection, which fits its TLS state and the one read that
precedes its reservation. Small requests overtake, but a map still takes about 1 s on a node whose core is saturated, against 0.06 s on an idle one.

## Cost to a healthy cluster

`benchmarks.store_throughput` with two clients and blobs of 1 MB, three alternating runs on the shared machine. No difference exceeds the noise.

| | Before | After |
| --- | --- | --- |
| Store CPU per written MB, ms | 4.2 to 5.1 | 4.2 to 5.3 |
| Store CPU per read MB, ms | 1.6 to 1.9 | 1.6 to 1.8 |
| Store CPU per published entry, µs | 12.3 to 15.0 | 11.7 to 13.2 |
| Idle node, % of a core | 1.11 to 1.23 | 1.13 to 1.21 |

## Independent test

A worker's completion can exceed 128 KiB, for example with the results that a proxy stores. It then waits for the budget, and the worker's heartbeats wait behind it.
A claim expires after 4 s, but a stalled upload is reset only after 10 s. With four stalled uploads of 16 MiB and a proxied map of 600 tasks of 40 KB, four healthy workers
registered 12 times and lost 537 claims. They reclaimed most, so 604 tasks ran.

The queue now counts no silence while the node itself does not read the connection. A dead worker still expires once its message is admitted.
`tests/cluster/test_overload.py` loses 180 claims without that rule. The stalled uploads still delay large requests by 10 s.
