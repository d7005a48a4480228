# An index of immutable sorted runs

It replaces the LMDB index of [index-engine.md](index-engine.md). All figures are from a 32-core machine that other work shared,
at a load average of 25 to 60 (140 for the first cluster sizes), where Python ran at about half its idle speed. They are single runs unless a range is given.

## Problem

The target is 125 million entries on a node. LMDB had five faults that grew with the store, and one cause: it updates a tree in place.

| Fault | Evidence |
| --- | --- |
| A batch of random keys copies a page for each key | 9.4 KB of disk writes per entry at 12 million entries on 4 nodes |
| No checksum binds a page to its parent, so each start walked every row | 26 s for 3 million entries with a cold page cache |
| An [outdated page](bugs/stale-index-page.md) gave an entry's earlier version | An expected failure |
| A page fault blocks the event loop | 217 to 304 ms without a turn, with half of the index cached |
| A flipped bit in a page header is a wild pointer | SIGBUS at the next start |

## Candidates

Each took sorted batches of 200,000 rows of 123 bytes, then uniform lookups in batches of 500, all checked. CPU µs per row, cached.
RocksDB (rocksdict 0.3.29) had 10-bit filters, a 256 MiB block cache, no compression and no log. It and LMDB were on tmpfs.

| Engine, rows | Bytes written per row | Write | Hit | Verified miss |
| --- | --- | --- | --- | --- |
| LMDB, 1.2 M | 826 | 7.8 | 3.7 | 12.0 (2.5 unverified) |
| LMDB, 12.6 M | 3,618 | 13.6 | 5.0 | 27.5 (3.3 unverified) |
| RocksDB, 1.2 M | 240 | 2.1 | 8.0 | 1.1 |
| RocksDB, 12.6 M | 855 | 2.8 | 14.8 | 1.8 |
| Runs read by `preadv`, 1.2 M | 245 | 7.6 | 10.5 | 2.0 |
| Runs with a row directory, 1.2 M (chosen) | | | 4.8, beside LMDB's 3.5 | 1.3, beside LMDB's unverified 2.0 |

RocksDB writes best, and its hits take two to three times as long as LMDB's. Neither rocksdict, plyvel-next nor rocksdb-ng has wheels
for Python 3.15, which settled it. LMDB with batches in proportion to the index was not built: they would not fit in memory at the target.

## Design

- A flush writes one run. A manifest, replaced atomically, lists the runs with a random id and the CRC of each one's Bloom filter and fences.
- The id seeds the CRC of every block and row. Earlier contents of a sector are therefore invalid, and the manifest in memory vouches for every answer:
  a hit by its row, a miss by the filter or a whole block. No walk is needed, and the range checksums are gone.
- Runs merge when the newer ones add up to about three times an older one. Merges overlap, so that a long one does not hold up the small ones.
- A read first asks the page cache alone (`RWF_NOWAIT`). What is absent is requested in parallel, and a thread waits for it. An operation
  prefetches its names, and then still acts in one synchronous step.
- A row for each pack holds the size that its blobs need. The start compares these with the files, and visits the blob rows only if one is short.
- The log takes no new group while 600,000 rows wait behind a flush.

## The cost of a hit

The first version is the commit "Store a node's index as immutable checksummed sorted runs". It found a block by bisection, read it with `preadv`, and kept
64 MB of rows in a cache. On two nodes, a first lookup of 40,000 entries took 0.41 s instead of 0.17 s. Prototypes on one run of 1.2 million rows, without the filter's 0.9 µs:

| Path | µs per hit |
| --- | --- |
| LMDB | 2.9 |
| Bisection, `preadv`, search in the block; as chains of `map` | 6.6; 4.9 |
| Bisection and search in a mapping | 3.8 to 4.1 |
| Hash table of row positions, `preadv` | 3.8 |
| Hash table of row positions, mapping (chosen) | 1.9 |

Only the last can match LMDB, and a mapping blocks on a fault. So a batch first tests one random page for every 32 keys, and uses the mapping only after 256
successive pages were cached. Whatever fraction is evicted, about 64 faults are expected before a sample notices (reasoned: two pages for each key), and after a large eviction none.
The table is a hint that needs no checksum, and costs 12 bytes per row. Runs of over 33 million rows have none, because the writer holds it in memory.
A copy of the runs in private memory would never fault, but needs a budget that the page cache finds by itself.

Store CPU µs per key on two nodes with a million entries, each step with LMDB running beside it:

| Change | First hit | Provisional miss | Publish |
| --- | --- | --- | --- |
| LMDB | 5.2 to 5.9 | 2.6 to 2.9 | 29.3 to 31.5 |
| `preadv` and the row cache | 15.0 | 4.4 | 26.8 |
| Row directory, no large cache | 8.0 | 3.3 | 24.5 |
| The table remembers its last batch | 8.2 | 2.6 | 22.6 |
| Hashes of 30 bits in parallel lists; use times compared by one `min` (not measured apart) | 7.1 | 2.7 | 20.9 |

The result, in three runs side by side with LMDB, for 40,000 keys or tasks:

| Operation | Seconds: LMDB | Runs | Store CPU µs per key: LMDB | Runs |
| --- | --- | --- | --- | --- |
| Map of new no-op tasks | 1.43 to 1.60 | 1.53 to 1.58 | 27.5 to 30.4 | 25.4 to 27.7 |
| Publish | 0.55 to 0.79 | 0.48 to 0.58 | 30.8 to 32.5 | 24.4 to 26.8 |
| Lookup that misses | 0.10 to 0.14 | 0.13 to 0.16 | 2.8 to 3.1 | 2.9 to 3.4 |
| Lookup of flushed entries | 0.21 to 0.26 | 0.24 to 0.29 | 5.5 to 6.1 | 6.7 to 8.1 |
| Map of saved tasks | 0.32 to 0.42 | 0.35 to 0.60 | 10.5 to 10.8 | 10.1 to 10.7 |

Hits therefore miss the aim of staying within 10% of LMDB. That loss buys the five faults above.

## Growth

`python -m benchmarks.node_index`, one node, with a blob for every tenth entry.

| | LMDB, 3 M | Runs, 3 M | Runs, 30 M |
| --- | --- | --- | --- |
| Index, MB | 885 | 468 | 4,681 |
| Index bytes written per insert | 1,710 | 286 | 510 (629 from 3 to 12 M) |
| CPU µs per insert, with its miss | 27.4 | 15.2 | 28.9 |
| Start with a cold index, s | 26.4 | 0.16 | 0.25 to 0.34; verified after 17 |
| Verified misses a second | 59,000 | 224,000 | 212,000 |
| Uniform hits a second: cached; half cached | 275,000; 15,000 | 135,000; 28,000 | 122,000; 23,000 |
| Zipf hits a second: cached; half cached | 278,000; 44,000 | 171,000; 68,000 | 125,000; 37,000 |
| Longest turn of the event loop, half cached, ms | 304 | 41 | 46 |

Huge pages for the filters took a miss at 30 million from 6.6 to 5.3 µs. Waiting only for a batch's last 8 reads took a half-cached hit from 50 to 43 µs. Both gains are near the noise.
With 200,000 empty packs, the target's number, a start took 6.1 s of CPU, and 3.4 s once recovery listed them only once. Loading the filters and fences is linear too:
extrapolated to 250 million rows, 2 s.

Four nodes with two copies, filled through the store client while another user ran small maps. The bytes include the log and both copies.

| Entries | Disk bytes written per entry | Largest RSS, MB | Restart until joined, s |
| --- | --- | --- | --- |
| 1.2 M | 588 | 277 | 1.5 |
| 12 M | 1,099 | 379 | 1.7 |
| 12 M in 0.3.0, on an idler machine | 9,443 | 2,623 | 4.3 |
| 4 M, side by side: LMDB; runs | 3,106; 873 | 941; 297 | 2.9; 1.3 |

Side by side, the fill ran at 77,000 and 102,000 entries a second, and the small map's median was 538 and 508 ms. Lookups add the mapped pages that they touch to the RSS.
Just after a fill, while merges ran, the map took 63 to 214 ms instead of about 40. Merge steps of 64 blocks instead of 256 gave 63 against 70 ms, and were not kept.

## What stands in the way

- **Hits on a large index.** Each run costs a key 0.5 µs for its filter, which is one cache miss and a few bytecodes, and 30 million entries had nine runs.
  A fan-in of 2 would mean a third fewer runs and nearly twice the writes (reasoned). One filter for all runs would have to be rebuilt at each start.
- **Half the rate with half of the index cached** is missed. Here a parallel read of a cold page costs the caller 17 µs of CPU (150 µs of waiting if serial), so even a perfect
  design would go from 8.2 to 16.7 µs. The rest of the 43 µs is the block path and probing the filters again after each wait, probably; it was not profiled.
  Rows stored in the order of their fan-out would need one read for hundreds of keys, but a scan would then need one for each row.
- The memory limit was emulated by dropping pages, not by a cgroup.
- Erasing a partition's records still passes its tombstones on the event loop. The last pass must not yield, because writes under the old placement may arrive.

## Faults that a review found

| Fault | Cause | Fix |
| --- | --- | --- |
| One failed read during a start lost a single copy's entries | Only `open` required a read error to repeat. The scans after it reported EIO as damage, which cleared the index | Each failed read of a start marks the index as suspect and ends the start |
| A bad sector under the log position failed every start | That read was outside `open` and set no marker, so a run of over 64 MiB was never verified | The same rule |
| One failed read during the migration lost the entries | EIO in a mapped page is SIGBUS, as a wild pointer is. Release 0.3.0 needed two crashes | The file is read by system calls, and then converted once more |
| A deleted row could read as empty, and a deleted blob as present | The directory listed tombstones, and took the key's last two bytes and the nil for a row. One seed in 2³² gives them a valid CRC | It lists no tombstone |
| A scan over 600,000 deleted rows blocked the event loop for 818 ms | Tombstones stay until the oldest run merges, and each start scans the released partitions | After 4,096 tombstones a thread repeats the scan and saves its result: longest turn 43 ms, and 1.2 s in all |

A saved scan is valid only for the runs that it read. Eight flushes or merges that each end during an attempt therefore make it block after all.

Damage in an older run is found after the node has joined, so the node now executes its own command again. Rebuilding inside the running process was not tried:
the disk's identity may change, and every service holds state derived from it, whereas the fault tests already cover a restart.
A read error does not restart it, because an immediate second error would clear an index that an operator could have saved.

Nothing else failed in 39 seeds of a model with power loss and ENOSPC at each sync and rename. Omitting either sync of a new run, or dropping tombstones in each merge, fails that test.
Four stores of 90,000 to 106,000 entries that release 0.3.0 wrote, compacted and was killed on equalled their model after about 20 kills each during the migration, and after four more under load.

`prefetch_rows` had 77 of 1,429 samples on a loaded store node, and was suspected of reading each row twice. It is the first read: the lookup's own read after it had
1 sample. The only repeated read of note is that of the use times after the confirmation, with 9 samples, and was left alone.

## Wrong guesses

- A system call for each hit was expected to cost 1 µs more than LMDB. It cost 5, most of it in bytecodes around the call.
- The large row cache was meant to hide that. Even its hits were slower than LMDB's (6.5 against 5.2 µs), because each request passes through two large dicts several times.
- The directory prototype trusted the row's CRC, which is seeded with the key's hash. Keys with equal hashes would then have received each other's values. The key is compared too, and a test forces such collisions.
- The stores in the compatibility fixtures never flushed, so their LMDB files are empty and exercise no migration. The test flushes them first. An index of 660,000 rows that
  release 0.3.0 itself wrote and compacted was whole after three kills during its migration, which took under 2 s.

## Release 0.4.0

`node_index` at 7599bcfc, once, beside three other benchmarks on the same disk.

| | 3 M | 30 M |
| --- | --- | --- |
| Index bytes written per insert | 439 | 531 |
| CPU µs per insert; slowest 1% of batches, ms | 18; 105 | 25; 171 |
| Start with a cold index; until verified, s | 0.02; 2 | 0.35; 14 |
| Misses a second | 970,000 | 202,000 |
| Uniform hits a second: cached; half cached | 348,000; 30,000 | 101,000; 16,000 |
| CPU µs for each of them | 2.9; 33 | 9.9; 64 |
| Zipf hits a second: cached; half cached | 365,000; 64,000 | 114,000; ended by the time limit |

**Half the rate is missed for CPU time, and not for the disk.** With half of the index cached, the rate times the CPU time of a hit is 1.0 core at both sizes. Half of the hits read a cold page, so each such read
adds 60 µs of CPU time at 3 million entries and 107 µs at 30 million. The target allows 6 and 20 µs, and the read alone [costs 17](#what-stands-in-the-way).
