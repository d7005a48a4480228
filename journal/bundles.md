# Bundles

## Problem

A partner must carry on within minutes of receiving 500 GB, which takes 67 minutes to copy at 1 Gb/s. The export must
survive deletion, GC and failing nodes, and a foreign bundle must not be able to plant results.

## Design

- **Packs are planned from digests alone**, and named by them. A resumed export plans the same packs and finds the
  finished ones with one listing, so it needs no log. The name also covers the record sizes: a paused node that finishes
  late cannot replace a pack with a differently compressed one after its offsets were recorded.
- **Large blobs are packed in digest order**, which is partition order, and a pack goes to the primary of its median
  digest. Small blobs stay in task order, so that consecutive results of an attached bundle are one range request.
- **An export holds a pin and no GC session.** Rewritten records and included inputs go straight into packs. Putting
  them in the store would need a session, and a paused exporter would lose it.
- **Attached reads go through a store node**, not from each client and worker to the bundle. Only store nodes need
  credentials for the location, and a miss costs one extra request.
- **A plain import reads every pack**, even if the store has all of its blobs; otherwise it would accept a damaged
  bundle. Only packs that an interrupted attempt verified are skipped.
- **Attaching is opt-in**, because it commits before the results are verified. It publishes all task entries first, or
  an early edit would rerun saved tasks, so its time grows with the task count: 1.0 s for the 21,000 tasks of the
  heatwave example on one machine.

## One machine

`python -m benchmarks.bundles`: 4 GB of random data, 3 store nodes, restic 0.14.0, an otherwise idle 32-core AMD EPYC
machine with one disk. Six alternating runs, median and range.

| Step | recell | restic | Ratio per copy written |
| --- | --- | --- | --- |
| Export, or backup | 4.7 s (4.1 to 6.8) | 8.5 s (8.1 to 9.2) | 1.8, against a goal of 2 |
| Import of two copies, or restore of one | 6.9 s (6.5 to 9.0) | 9.6 s (9.4 to 10.5) | 2.8 |

`cp` with fsync took 3.5 s (3.2 to 3.6). A profile of an exporting node splits about evenly among verifying digests,
writing files and the loopback connection to its own store, so a node now reads its own blobs straight from disk. That
was measured only at a load average of 45 to 70, where the disk is the limit (`cp` took 8.4 s). In three alternating
pairs, export went from 8.1, 7.5 and 7.6 s to 7.8, 7.2 and 6.7 s. The tables here are from before that change.

## Pauses

An exporter that was stopped for over 610 s, longer than any timeout, while its notebook was deleted and GC ran five
times, finished with the same digest as an earlier export. In a first attempt at this, run as a background shell job,
the exporter ended with no output, and the cause was not found. Its pin held, and repeating the command finished it.

## Two clusters, 80 ms apart

`python -m benchmarks.bundles export URL --size-gb N`, then `import URL --attach`. Each cluster has 8 machines of 4
cores, with TLS and two copies. The bundle is in SeaweedFS on 8 machines of 2 cores at the author's site. Traffic passes
through tunnels that use the machines' own cores. One run per size, with every result checked at the partner.

| | 5 GB | 50 GB |
| --- | --- | --- |
| Export | 11.5 s, 433 MB/s | 93.3 s, 536 MB/s |
| Attach | 3.8 s | 5.8 s |
| First variable, 16 MiB, in a new process during ingestion | 4.0 s | 4.7 s |
| First rerun, nothing executed | 1.7 s | 1.2 s |
| From the start of the import until durable | 19.6 s, 255 MB/s | 138 s, 362 MB/s |
| Client's peak memory, export and import | 78 MB, 74 MB | 109 MB, 85 MB |
| One store node's peak memory since it started, author and partner | 412 MB, 484 MB | 454 MB, 623 MB |

Limits measured on the same machines, summed over eight pairs:

| Limit | MB/s | 50 GB transfer as a share of it |
| --- | --- | --- |
| TCP, author to object store | 788 | Export 68% |
| Plain `s3fs` writes | 509 | Export 105% |
| TCP, object store to partner | 837 | Import 43% |
| Plain `s3fs` reads | 521 | Import 69% |
| That TCP transfer and one among the partner's machines (1,057 MB/s), in series, for the second copy | 467 | Import 78% |
| The partner's disks, for two copies | 855 | Import 42% |

Neither direction reaches 70% of raw TCP. At 50 GB the attach and the first variable together take 10.5 s, against a
goal of 10 s. After this run, the listing of packs, the reading of records and the nodes' access check were made
concurrent, and a bundle of over 1,000 files has only a sample of its sizes checked. Neither change has been measured at
this scale.

Extrapolated to 500 GB on these machines: 16 minutes to export, and 23 until durable. If the 2 s between the two attach
times all grows with the pack count, attaching takes about 25 s; without the listing, only the manifest still grows.

The first 5 GB export ran at 82 MB/s, and its import took 36 s. SeaweedFS had put every volume on one machine. The
table is from after creating volumes on all eight.
