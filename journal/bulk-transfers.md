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
| Direct reads | `preadv` was 21% of a store node's samples, and readahead fetched up to a quarter more than was asked for. A node's CPU time per MB read fell from 5.0–7.8 to 2.1–4.0 ms. | Yes. A blob that is read again soon does enter the page cache, so shared inputs do not stay on the disk. |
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
