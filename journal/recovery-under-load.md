# Failover and recovery under load

Unless stated, figures are from three store nodes on one shared 32-core machine with a load average of 20 to 50.
Steady throughput varied by 3× between runs, so only large differences count.

## Time to fail over

Virtual seconds until every partition accepts a write, 8 simulated nodes, range over 10 seeds:

| Fault | Ordinary node | Controller |
| --- | --- | --- |
| Killed | 0.6–0.7 | 2.0–2.3 |
| Power loss | 1.8–2.0 | 1.9–2.3 |
| Paused | 1.8–2.1 | 1.9–3.6 |
| Isolated | 1.8–2.0 | 2.0–3.7 |
| Outbound messages lost | 1.8–2.1 | 2.0–3.0 |
| Inbound messages lost | 3.5–4.1 | 2.3–3.6 |
| One broken link | 3.6–3.7 | 1.8–2.0 |

## Recovery starved the clients

`benchmarks.store_failover` showed a failover of 1 s, but then a quarter of the throughput for as long as the
backfill ran. Three alternating runs of each variant, with 200,000 entries and one node killed. A round writes 8
blobs and 100 entries and looks up 100 old ones.

| Variant | Rounds/s in recovery | Recovery, s | Rounds/s in rejoin | Slowest round in rejoin, s |
| --- | --- | --- | --- | --- |
| First version | 63, 38, 46 | 6.4, 7.2, 6.9 | 58, 37, 45 | 1.6, 1.5, 1.7 |
| Plus scans that do not re-sort unflushed keys | 96, 76, 68 | 4.5, 4.2, 4.5 | 90, 59, 65 | 1.4, 1.7, 1.2 |
| Final | 134, 81, 118 | 9.4, 16.2, 9.8 | 141, 87, 121 | 0.35, 0.43, 0.30 |
| Final without the backfill's pause | 59, 72, 100 | 7.9, 6.4, 5.6 | 90, 100, 117 | 0.43, 0.42, 0.42 |
| Final, with a complete primary still asking its peers | 124, 83, 114 | 10.2, 12.2, 10.6 | 99, 76, 111 | 0.30, 0.49, 0.37 |

The first guess was the extra round trip to the peers. Removing it alone gained nothing (79, 81, 104 against 94,
100, 146), and its gain in the final version is within the noise on loopback. It stays because it saves every miss and
publish a round trip and an fsync wait. A profile then showed the causes: 31% of a node's time re-sorting unflushed
keys for each scan, and 28% (overlapping) rescanning released partitions at every placement version.

The stall at a rejoin was the returning node erasing stale records after it had become a primary, which grows with
the index. It now erases them before it reports itself up.

Pausing the backfill for as long as each page took lengthens recovery by about 1.7× and gives clients about 1.5×.
With a pause of three times, the benchmark did not finish in 70 s in any of three runs; that is too long with one copy.

## Overload caused false failovers

Two of the early runs of `benchmarks.store_throughput` took 22 s and 41 s for lookups that usually took 4 s. Twelve
clients did not reproduce it. Sixty did: they put about 4 s of work into a node's socket buffers, the event loop ran
it without a turn for heartbeats, and each false failover added recovery work. A primary now admits 4,096 keys per
loop iteration. Seconds to publish 2.4 million entries from 60 client processes:

| | Runs |
| --- | --- |
| Unbounded | benchmark stopped at 80, stopped at 80, 7.5 |
| Bounded | 10.1, 7.1, 10.0 |

Killing one of the three nodes during that saturating load gave right answers, in 17 to 27 s. Looking up all entries
right afterwards took 20 to 29 s instead of 3 s, because each hit is copied on demand. Those runs still had one false
failover each, from stalls of up to 3.3 s in which a scan sorted a large backlog of unflushed keys. After the storage
engine capped that sort, three more runs had none: publishing took 26 to 27 s and the lookups 16 to 17 s.

Python's cycle collector took 4 µs of each publish: 14.4, 15.1 and 14.4 µs of store CPU at the default thresholds,
against 10.0, 10.3 and 20.6 (one of the two slow runs above) at 100,000 allocations.

## 100 store nodes

One run with 100 node processes, 2,048 partitions and 1,000 clients following the routing table, at a load average
of 79. An idle node used 1.5% of a core and 57 MB, and the busiest 9%. After the controller was paused, the slowest
round took 5.6 s, all clients learned the new table, and all answers were right. Six live nodes were briefly declared
down. The likely cause is TLS handshakes: every node connects to the new controller, and a node that waited too long
polled all 98 others. A new controller now allows 20 ms more per member, and a poll asks four nodes.
That change was not measured again at this size.

## Final figures

An otherwise idle 32-core AMD EPYC virtual machine, loopback, three runs, every answer checked.

| Work | Median | Range |
| --- | --- | --- |
| 2.4 million misses from 60 client processes, 3 stores | 1.44 s | 1.42–1.77 |
| The same as hits, directly after publishing them | 4.5 s | 3.9–5.2 |
| Publishing them, two fsynced copies | 187,000/s | 184,000–249,000 |
| One publish; one lookup (medians of 2,000) | 1.9 ms; 0.54 ms | 1.7–4.0; 0.51–0.97 |
| Writing 2 GiB of 1 MiB blobs, two copies on one disk | 615 MB/s | 607–695 |
| `dd` with fdatasync on that disk, one copy | 1,900 MB/s | 1,800–2,000 |
| Reading those blobs, verified by store and client | 1,417 MB/s | 1,215–1,774 |
| Writing; reading 16 KiB blobs | 30,900/s; 57,800/s | 30,400–32,600; 46,200–60,600 |
| Slowest round under load, 8 stores, a member killed | 0.67 s | 0.61–0.85 |
| The controller killed | 2.13 s | 2.02–2.23 |
| The controller paused | 2.21 s | 2.14–3.68 |

Blob writes reach 65% of half the `dd` rate. The index is bound by one Python thread per node: 1.7 µs of store CPU
for a miss, 5.8 µs for a hit and 17 µs for a publish on both replicas.

## A clean placement map is not proof of recovery

The seeded-defect test replaced one disk, and sometimes missed the defect because that node held no entry that was read
again. Replacing each of the three disks in turn, waiting for recovery in between, then lost data with no defect seeded in
7 of 8 runs. The wait trusted one node's placement map, which stays clean until the controller notices the restart, so
the second disk was wiped before the first had been refilled. The wait now asks every member whether its present boot
is in the map and whether its own map is clean. Both variants then passed 12 of 12 runs.

## Three saturated nodes

`store_throughput --clients 4 --kill-after 3` kills one of three nodes while they publish 2.4 million entries. On a
loaded machine, one run each, publishing took 26.8 s against 14.7 s. Two nodes must do the work of three, so even a free
recovery would need 3 + 0.7 + 1.5 × 11.7 = 21 s, which adds more than the 5 s of the target. The store CPU per entry
rose from 18.3 to 23.1 µs, for the backfill and for indexes half as large again. The target needs spare capacity.
