# Hashing a whole input, or only what was read

## Problem

1,000 tasks that each read 4 KB of one 10 GB file made 6 workers read 120 GB, because each thread that found no digest
hashed the file itself.

## Options

**Whole file, once.** The file is split into ranges of 64 MiB. Requests for one range meet at one store node, which has it
hashed once. A worker that is the only one to ask hashes its own ranges, because its task has just put them into its page
cache. From 4 GiB, they are spread over all workers.

**Only the chunks read** (commit 1ad4966, removed by the next). The tracer also intercepts `read` and `pread`, and the
work depends on the 1 MiB chunks that they touched. A mapped file counts whole.

6 workers, local disk, warm page cache, load about 30, three alternating runs. Bytes are those read for hashing.

| Work | Whole file, s | GB | Chunks, s | GB |
| --- | --- | --- | --- | --- |
| 1,000 tasks read 4 KB of a sparse 10 GB file | 4.06, 1.76, 1.44 | 10.00 | 0.60, 0.60, 0.63 | 1.05 |
| 120 tasks read a third of a 6.6 MB netCDF file each | 0.78, 0.80, 0.80 | 0.80 | 0.73, 0.70, 0.63 | 0.50 |
| 24 tasks read one 64 MiB file in calls of 4 KB | 0.54, 0.49, 0.44 | 0.07 | 3.43, 3.57, 3.24 | 1.61 |

The limit for the whole file is 3.1 s of BLAKE3, divided by the cores, or the time to read it. The prototype cached no
chunk digests; with a cache, the first row would read 4 MB.

## Decision

Whole files. Chunks win where a small part of a huge file is read, and would also survive a change elsewhere in it. But:

- each intercepted read costs about 45 µs, in every execution, while a version is hashed once;
- netCDF touched 4 MiB of each file to read a third of it, so only 38% of the bytes were saved;
- a lazily opened dataset is identified by its file's digest before anything is read.
