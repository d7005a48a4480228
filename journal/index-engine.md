# LMDB against an LSM index

The choice below was [reversed](sorted-runs.md) once the store had aged.

## Problem

The index must hold 100 million entries across the cluster. Keys are random, which is a B-tree's worst case for writes.
Lookups that hit are on the path of every edit.

## Options

Both engines ran behind the same log and in-memory overlay (storage-log.md), so neither is fsynced before an
acknowledgement. RocksDB (rocksdict, 10-bit Bloom filters, 256 MiB block cache) is commit fa43055, where
`python -m benchmarks.node_index --rocksdb` selects it.

One node grew to 6.25 million entries of 150 bytes, its share of 100 million with two replicas on 32 nodes. The whole
cluster was not run, so figures for it are extrapolated. Inserts are durable put-if-absent in batches of 500, including
the final flush. Hits are fan-outs of 1,000 keys with Zipf popularity. Every answer is checked. Ranges are three
alternating runs on a shared 32-core VM whose load average was about 40, with the index in the page cache.

| Thousands a second | LMDB, 40,000 | LMDB, 1 M | LMDB, 6.25 M | RocksDB, 40,000 | RocksDB, 1 M | RocksDB, 6.25 M |
| --- | --- | --- | --- | --- | --- | --- |
| Hits | 432–800 | 338–418 | 263–356 | 332–464 | 126–173 | 83–118 |
| Misses | 539–1,638 | 416–646 | 334–468 | 427–628 | 365–704 | 178–323 |
| Inserts | 93–256 | 95–166 | 45–54 | 163–206 | 107–125 | 101–113 |
| Bytes written per insert | 411 | 1,033–1,161 | 3,217–3,231 | 383 | 580 | 572 (837–877 before) |
| Size, MB | 8 | 354–390 | 1,996–2,006 | 7 | 198 | 1,242 |

## Choice

LMDB. At full size it answers hits 2.6 times faster (medians), and a user waits for those. RocksDB inserts twice as fast
and writes about a quarter of the bytes, but 50,000 saved tasks a second on 32 nodes is 3,100 inserts a second per node,
7% of what LMDB sustains, and 10 MB/s of disk.

RocksDB would win for a few nodes that ingest at full rate for hours, and probably for an index much larger than memory,
which was not measured.

## Wrong guesses

- The first runs showed LMDB writing 20 KB per insert, ten times its whole file, and nearly decided the matter. That was
  the kernel's per-process `write_bytes`, which seems to charge a whole folio for each dirtied page. The bytes passed
  to `write` are in the table. Device traffic could not be isolated on a shared machine.
- Turning readahead off did not change that figure. It stays off because the reads are random.
- The slowest insert batch took 449–855 ms while a flush sorted all its keys in one call, and 69–365 ms after the sort
  was split into steps. The machine's load varied between those runs, so the size of the gain is uncertain.

## 100 million entries on real machines

32 two-core store nodes with two copies, 16 one-core workers. `benchmarks.index_fill` published 100 million entries in
175 s from 8 client processes, with no failover. One node then had 1.6 GB of index.

| Seconds, median and range | Nearly empty | 100 million entries |
| --- | --- | --- |
| Map of 40,000 new no-op tasks, 7 runs | 0.70 (0.52–0.84) | 0.56 (0.53–0.76) |
| Map of 1,000,000, one run | 12.7 | 12.1 |
| Lookup of 40,000 flushed entries, 5 runs | 0.17 (0.15–0.18) | 0.15 (0.12–0.16) |

The size does not show per task: inserts into LMDB are off the path of a request, and one map does not saturate 32
nodes. The index fitted in each node's 8 GiB. The order could not alternate, so the later runs were also warmer.
