# Bulk transfers between machines

## Problem

Writing and reading 16 MiB task results, exporting and importing reached 45 to 57% of plain TCP on the same routes
([bundles.md](bundles.md)), against a goal of 70%. I had blamed the slowest machine, and had not profiled the first two.

I recorded each machine's traffic, disk use and CPU time per process every second, and ran `py-spy` on store nodes and
workers. The trials below used 6 store nodes and 6 machines with workers and SeaweedFS, all of 4 cores, and 10 GB.
Each is one run, so differences under about 10% mean nothing.

## Trials

| Cumulative change | Write, s | Read, s | Export, s |
| --- | --- | --- | --- |
| None | 19.0 | 10.2 | 21.3 |
| Read from the least busy replica; write a worker's input chunks straight to its file; 16 packs per node | 19.8 | 8.7 | 23.2 |
| Read large blobs with `O_DIRECT`; 256 MiB of uploads per worker instead of 64 | 21.5 | 6.5 | 20.9 |

| Change | Its own effect | Kept |
| --- | --- | --- |
| Direct reads | `preadv` was 21% of a store node's samples, and readahead fetched up to a quarter more than was asked for. A node's CPU time per MB read fell from 5.0–7.8 to 2.1–4.0 ms. | Yes. A blob that is read again soon does enter the page cache, so shared inputs do not stay on the disk. The price is that the second read is not yet cached. |
| No assembly of a worker's inputs | On one machine, the worker's event loop took 0.75 ms per MB instead of 1.12, and 0.7 to 0.8 instead of 1.8 under more load. This includes `mallopt`, which alone gave 1.0 to 1.6 in the second case. | Yes |
| The least busy replica | Not separated from the previous row. Nodes then served 265 to 367 MB/s each, instead of equal shares. | Yes |
| A larger upload window | None | No |
| Decrypting into the frame's buffer | 0.82 ms per MiB instead of 0.89 to 0.93, in a microbenchmark | No |
| 16 packs per node instead of 8 | With a saturated object store, none. With a larger one, export ran at 1,310 MB/s instead of 1,180. Import took 28.7 s instead of 24.5 s, with a longer tail. | 12 |
| An idle node imports 3 packs of others at a time instead of 1 | One slow route had left most nodes nearly idle for the last 7 of 24 s. Not measured alone. | Yes |
| Nodes load `s3fs` while the client selects the task entries | Not measured alone | Yes |

Two wrong guesses concerned the first 5 s of an export, in which nodes used 1.5 cores and sent nothing: that each thread
creates its own S3 client, and that concurrent first requests do. fsspec and s3fs prevent both.

The disks' limit had been measured with buffered `dd`, at about 250 MB/s. With `oflag=direct`, as the store writes, such
disks take 0.8 to 3.1 GB/s. The network is therefore the limit of every transfer.

## A stream that never regained its order

In a write of 50 GB, one store node sent 113 MB/s and the others 68, its two backups received the excess, and it grew to
5.5 GB. It logged nothing. Its event loop was saturated, and every worker waited for it.

A backup refuses a batch that does not follow the last one. Each of a stream's 8 senders retried on its own after
50 ms, and took a new batch once it succeeded. That batch overtook the ones still waiting, and was refused too. In a
model with one failed call among 500 batches, three of five seeds made 548 to 981 calls. Now no batch is sent while an
earlier one has failed and is unacknowledged, so a failure repeats at most one window. My first fix woke the waiting
senders through an event, and the sender that set it overtook them: 567 calls.

The memory was a second fault. A failed call's future formed a cycle with the frame that held the request, and a store
node rarely runs the cycle collector. Both have tests. Neither could lose data.

## Two sites, 80 ms apart

The commands and machines are those of the second run in [bundles.md](bundles.md), with two changes that keep the object
store from being the limit. Its machines, which also run the workers, have 8 cores instead of 4: SeaweedFS used 2 to 2.8
cores for 150 MB/s. Each S3 gateway also writes to its own machine's volumes.

Set A ran before the two fixes above, with 8 packs per node, and its partner read through the author's gateways. Sets
B and C ran commit 1dbae1c, with a gateway on each partner node that read the author's volumes across the 80 ms.
Every result was checked at the partner. Columns list A, B and C.

| Seconds | 5 GB | 50 GB |
| --- | --- | --- |
| Write results | 11.8, 8.2, 10.4 | 93.9, 65.4, 74.5 |
| Read results | 3.9, 3.7, 4.7 | 23.6, 24.3, 23.0 |
| Export | 11.9, 11.9, 12.4 | 54.6, 39.5, 47.4 |
| Attach | 4.0, 4.0, 3.6 | 4.0, 4.2, 3.6 |
| First variable, during ingestion | 4.1, 4.7, 6.2 | 5.4, 5.7, 5.5 |
| First rerun | 1.9, 1.9, 2.0 | 1.4, 2.2, 3.0 |
| Until durable | 20.4, 22.0, 18.5 | 111.7, 115.1, 102.5 |

| Peak memory in B and C, MB | 5 GB | 50 GB |
| --- | --- | --- |
| Exporting client; importing client | 88; 73 | 125; 74 |
| Author's store nodes | 824 to 1,048 | 1,095 to 1,428 |
| Partner's store nodes | 610 to 800 | 621 to 958 |

`tcp_limit` measured each limit in two ways, for 4 to 15 s. With a **fixed size**, as in bundles.md, a sender gives each
route an equal share, as hashing does. With a **fixed time** (`--seconds`), fast routes carry more. Such short samples
are noisy: A's first write figure is below what recell then sustained.

| 50 GB, MB/s | recell | TCP, fixed size | Fraction | TCP, fixed time | Fraction |
| --- | --- | --- | --- | --- | --- |
| Write results | 533, 765, 671 | 387, 935, 711 | 138, 82, 94% | 1,019, 1,397, 756 | 52, 55, 89% |
| Read results | 2,121, 2,056, 2,176 | 2,043, 2,574, 2,570 | 104, 80, 85% | 2,961, 2,892, 3,238 | 72, 71, 67% |
| Export | 917, 1,268, 1,056 | 1,314, 2,083, 1,660 | 70, 61, 64% | 1,431, 2,197, 1,673 | 64, 58, 63% |
| Import | 448, 435, 488 | 785, 589, 795 | 57, 74, 61% | 999, 746, 747 | 45, 58, 65% |

What remains in B and C:

- **Writing** saturates no processor: a store node's event loop is about 60% busy, 39% of that in the socket calls and
  uvloop and 35% in TLS. Each node must receive an equal share, so the fixed size is the limit that applies.
- **Export** moves packs for 32 and 38 s, at 74 and 79% of the fixed-size limit. The other 7 and 9 s do not depend on
  the results' size. A timeline in A showed 1.7 s to start, 2.4 s to select 120,000 task entries and about 1.5 s until
  the nodes reach their rate.
- **Import** starts moving packs after 7 or 8 s, and most nodes finish 76 to 88 s later. In each set one link from a
  primary to a backup then ran on alone, at a steady 31 and 55 MB/s between otherwise idle machines, for about 27 and
  7 s. No choice of the importing node avoids that link. I did not test whether more connections would have helped, and
  did not build placement by link speed. Without those tails the imports would have reached 570 and 520 MB/s.

The first variable now takes 8.1 to 9.9 s with the attach, against 6.0 to 9.0 s before and a goal of 10 s. A had already
risen with 8 packs per node, and I did not separate the effects of the machines, the gateways and the 12 packs.

Extrapolated from B and C to 500 GB: 6 to 8 minutes to export, 9 to 10 s until the first variable, and 16 to 19 minutes
until durable.
