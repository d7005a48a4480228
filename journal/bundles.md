# Bundles

## Problem

A partner must carry on within minutes of receiving 500 GB, which takes 67 minutes to copy at 1 Gb/s. The export must
survive deletion, GC and failing nodes, and a foreign bundle must not be able to plant results.

## Design

- **Packs are planned from digests alone**, and named by them. A resumed export plans the same packs and finds the
  finished ones with one listing, so it needs no log. The name also covers the record sizes: a paused node that finishes
  late cannot replace a pack with a differently compressed one after its offsets were recorded.
- **Large blobs are packed in digest order**, which is partition order, and a pack goes to a replica of its median
  digest. Small blobs stay in task order, so that consecutive results of an attached bundle are one range request.
- **An export holds a pin and no GC session.** Rewritten records and included inputs go straight into packs. Putting
  them in the store would need a session, and a paused exporter would lose it.
- **Attached reads go through a store node**, not from each client and worker to the bundle. Only store nodes need
  credentials for the location, and a miss costs one extra request.
- **A plain import reads every pack**, even if the store has all of its blobs; otherwise it would accept a damaged
  bundle. Only packs that an interrupted attempt verified are skipped.
- **Attaching is opt-in**, because it commits before the results are verified.
- **Attaching reads nothing that grows with the results.** The manifest used to list every pack (about 5 MB at 500 GB,
  read by the client and each node). The list is now a separate file, and the table of contents names packs directly.
- **Task entries are published behind the commit.** Publishing them first took 1.0 s for 21,000 tasks. An early edit
  must not rerun saved tasks, so task lookups in the namespace wait for the node that publishes. Restoring a cell looks
  up no task, and does not wait. Task trees and input lists are still copied first, by all nodes in parallel.

## One machine

`python -m benchmarks.bundles`: 4 GB of random data, 3 store nodes, restic 0.14.0, an otherwise idle 32-core AMD EPYC
machine with one disk. Three alternating runs, median and range.

| Step | recell | restic | Ratio per copy written |
| --- | --- | --- | --- |
| Export, or backup | 3.06 s (2.93 to 3.47) | 8.27 s (7.98 to 8.41) | 2.7 |
| Import of two copies, or restore of one | 5.56 s (5.21 to 5.71) | 9.41 s (9.39 to 9.49) | 3.4 |

`cp` with fsync took 3.49 s (2.97 to 3.59), so the export is at the disk's limit.

| Change | Effect |
| --- | --- |
| A node reads its own blobs from disk, not through a loopback connection | Export 4.7 s (4.1 to 6.8) to 3.08 s (2.95 to 3.09), on different idle machines. Alternated under load: 7.6 to 7.2 s. |
| It does not hash those blobs a second time | None on one disk: 3.08 against 3.06 s |
| 8 packs per node instead of 4, together with the store's direct writes | Import 6.66 s (6.42 to 6.69) to 5.56 s. Not separated. |

With `--attach --size-gb 0.1 --small-tasks N` on a loaded machine, attaching took 0.55 s for 10,000 tasks and 0.62 to
0.78 s for a million. Publishing a million entries in files of 16,384 then starved other requests:

| Entries per publish | First variable | First rerun | Until durable |
| --- | --- | --- | --- |
| 16,384 | 2.57 s (2.48 to 2.59) | 3.62 s (3.55 to 4.08) | 13.3 s (12.2 to 13.9) |
| 1,024 (chosen) | 0.97 s (0.90 to 1.02) | 0.69 s (0.59 to 0.73) | 15.4 s (14.7 to 16.8) |

Exporting a million tasks takes 14 s and 270 MB in the client, which decodes one cell's task tree whole.

## One machine, two sizes

Commit a9a6a37 and its parent, which differ only in documents, on an idle machine. Two further runs at 10 GB exceeded the
145 s that I had allowed for a whole run, and printed nothing. The one below took 143 s.

| Seconds | Export | restic backup | Ratio | Import | restic restore | Ratio per copy | `cp` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GB, three runs | 1.41 (1.37 to 2.35) | 2.92 (2.71 to 2.97) | 2.1 | 2.21 (2.09 to 2.44) | 3.11 (2.94 to 3.19) | 2.8 | 1.11 |
| 10 GB, one run | 6.39 | 19.5 | 3.0 | 26.3 | 22.5 | 1.7 | 11.9 |

The import of 10 GB misses the goal of 2. It took 2.6 s per GB, against 1.4 s at 4 GB, and about as long as two runs of
`cp`. I did not profile it. At 2 GB on a loaded machine, a later commit took 4.7 s, and the one before the changes of
[bulk-transfers.md](bulk-transfers.md) 4.4 and 6.2 s.

## Pauses

An exporter that was stopped for over 610 s, longer than any timeout, while its notebook was deleted and GC ran five
times, finished, and its bundle imported cleanly.

In a first attempt at this, run as a background shell job, the exporter ended with no output. When a process group
becomes orphaned while a member is stopped, the kernel sends it SIGHUP. A stopped child of a background job whose shell
exits dies that way in a small reproduction, and survives in a process group of its own, which the tests now use. The
first attempt's exit status was not kept, so this explanation fits but is not proven.

The test of an import whose session expires once failed with empty output, and its log has neither the status nor
standard error. It passed 28 of 28 times on Python 3.13 with 14 copies sharing two cores. Stopping the importer before
each of its 29 requests in turn, expiring its session and running GC did find a race, at two of them: the check of task
effects read from the store, reads carry no epoch, and so the import failed with "The store lacks content" instead of
starting over. That check now reads from the bundle, and all 28 stopping points pass. The failed test has no stored
effects, so its cause is still unknown; it now reports the status and standard error.

Reading for races found another fault. One timeout removed a node from a transfer for good, so a client that was paused
for long copied the rest through its own link. Unreachable nodes are now tried again.

## Another environment

The report of versions missed what the author's work found absent or read from the site: an optional package that only
the partner has, plugins, environment variables. The bundle now carries those observations, and the ordinary validator
checks them. For the heatwave example, a new virtual environment made from the lock file (31 packages), with another
home directory and an otherwise empty environment, had all 15 cells planned as restored.

## Two clusters, 80 ms apart: first run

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
goal of 10 s.

The first 5 GB export ran at 82 MB/s, and its import took 36 s. SeaweedFS had put every volume on one machine. The
table is from after creating volumes on all eight.

## Options tried on four nodes per cluster

4 GB, 80 ms, the same machines throughout. Their TCP rates differed by a factor of five (89 to 430 MB/s).

| Option | Result | Kept |
| --- | --- | --- |
| Import with 3, 6 or 10 packs per node, one run each | 35.9, 24.7 and 22.8 s | 8, to bound memory |
| Export by the primary; idle nodes steal freely | 10.8 s (9.5 to 11.3) | No |
| Export by either replica; other nodes steal one pack at a time | 10.2 s (9.0 to 10.4), faster in each of three pairs | Yes |
| That, with packs cut at digest prefixes so that none spans two partitions | 9.9 s (9.1 to 10.6) | No |

With free stealing, the last eighth of the packs took a third of the time: a thief still fetches every blob from the
slow primary. A backup has them on its own disk.

## Two clusters, 80 ms apart: second run

Commit 49fccb3, on three separate sets of machines at once, one run per set and size. A set is 8 author store nodes, 8
machines with SeaweedFS and the author's 24 worker slots, and 8 partner nodes, all of 4 cores, and a 2-core client at
the partner. The commands add `--small-tasks` (12,000 and 120,000) and `--input-gb 1`. Columns list the sets in order.

| Seconds | 5 GB | 50 GB |
| --- | --- | --- |
| `recell run` whose tasks write 16 MiB results | 10.1, 13.0, 15.7 | 74.0, 102.1, 108.4 |
| `recell run` whose tasks read them | 6.3, 5.2, 7.3 | 34.0, 46.8, 67.4 |
| Export | 12.3, 12.4, 12.7 | 55.9, 62.7, 66.8 |
| Attach | 3.6, 3.4, 3.6 | 3.6, 2.7, 2.6 |
| First variable, during ingestion | 5.3, 4.9, 4.7 | 3.2, 3.3, 4.2 |
| First rerun, inputs absent | 2.2, 3.5, 2.3 | 2.1, 3.2, 2.0 |
| Until durable | 19.7, 21.4, 17.6 | 100.2, 170.3, 107.8 |
| A later rerun that first hashes 1 GB of local inputs | 1.7, 1.9, 1.2 | 1.3, 1.1, 1.0 |

The 5 GB runs came first, so they include each node's import of `s3fs`.

| Peak memory, MB | 5 GB | 50 GB |
| --- | --- | --- |
| Exporting client; importing client | 87; 73 | 127; 73 |
| Author's store nodes, over all three steps | 675 to 915 | 819 to 1,159 |
| Partner's store nodes | 391 to 631 | 528 to 691 |

`benchmarks.tcp_limit` sent plain TCP along the same routes from all eight machines at once, with the second copy
forwarded, and `dd` with fsync measured the disks (1,730 to 1,870 MB/s per eight). The **sum** adds the machines' rates.
It overstates the limit, because a slow machine speeds up when the others finish. Hashing gives every node an **equal
share**, so the slowest one sets the pace of a write.

| 50 GB, MB/s | recell | Slower of TCP and disk: sum | Fraction | Equal shares | Fraction |
| --- | --- | --- | --- | --- | --- |
| Write results | 675, 490, 461 | 760, 865, 897 | 89, 57, 51% | 528, 740, 760 | 128, 66, 61% |
| Read results | 1,470, 1,069, 742 | 2,498, 2,385, 2,477 (TCP only) | 59, 45, 30% | 1,152, 1,640, 1,424 | 128, 65, 52% |
| Export | 894, 798, 749 | 1,745, 1,452, 1,212 | 51, 55, 62% | 512, 760, 704 | 175, 105, 106% |
| Import (limit: mean of two runs) | 499, 294, 464 | 870, 802, 880 | 57, 37, 53% | 560, 496, 616 | 89, 59, 75% |

Fractions above 100% show that the equal-share figure is no strict limit: it also charges for the slowest peer, which
recell can avoid. Against the sum, the goal of 70% is missed.

- Export reaches 89 to 93% of plain `s3fs` writes from the same machines (1,007, 898 and 803 MB/s).
- An ingesting store node used 0.5 to 0.7 of a core, and the tunnel about as much again. About a third of its busy
  samples were TLS for the second copy, and an eighth hashing. No disk or processor was saturated there.
- The second set imported at about the same low rate at both sizes, and logged no fault. Three of its eight routes
  carried only 62 to 65 MB/s of plain TCP. Placement weighted by node speed might help; it was not built.

Giving attached reads priority, by limiting the serving node to one pack meanwhile, is commit c16a7dd. The first
variable at 5 GB took 4.5, 5.0 and 3.1 s, and the first rerun 2.2, 5.4 and 2.0 s. That is no clear gain, so it was removed.

Extrapolated to 500 GB on these machines: 9 to 11 minutes to export, about 3 s to attach, 6 to 9 s until the first
variable, and 17 to 28 minutes until durable.

[bulk-transfers.md](bulk-transfers.md) has the profiles of these transfers, the changes that followed and a third run.
