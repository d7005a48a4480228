# The CPU time of saving and reading large results

## Problem

Saving took 13 to 17 CPU seconds per GB, and reading 4 to 5. Store nodes and workers have no numpy, so they shuffled bytes
in pure Python, holding the GIL. The goals were 4 s to save and 1.5 s to read. **Reading meets its goal from the cache
only, and saving misses its goal.** At 055812c they take 8.1 s, 0.77 s from the cache and 3.4 s from the stores
([Fewer passes](#fewer-passes)).

## Codecs

1 MiB chunks on one core of an almost idle EPYC. Cells are the size as a fraction, then CPU seconds per GB to compress and
to decompress. BLAKE3 took 0.15 s per GB.

| Codec | Uniform float32 | Temperature | Anomaly | Temperature as float64 |
| --- | --- | --- | --- | --- |
| Byte shuffle with numpy, Zstandard | 0.62, 0.69, 0.49 | 0.54, 1.15, 0.64 | 0.55, 1.69, 0.80 | 0.30, 0.76, 0.47 |
| Blosc byte shuffle, Zstandard | 0.70, 1.32, 0.94 | 0.56, 1.66, 0.80 | 0.64, 1.23, 0.88 | 0.33, 1.19, 0.82 |
| Blosc byte shuffle, LZ4 | 0.75, 0.23, 0.07 | 0.59, 0.44, 0.21 | 0.70, 0.67, 0.13 | 0.38, 0.30, 0.12 |
| **Blosc bit shuffle, LZ4** | 0.66, 0.31, 0.19 | 0.55, 0.38, 0.19 | 0.59, 0.38, 0.17 | 0.28, 0.39, 0.20 |

I had expected to trade size for speed. The bit shuffle is within 7% of the old size. Zstandard without a shuffle stays for
data on which its sample is clearly smaller.

- `import blosc` takes 0.14 s, because it imports its tests and through them numpy. Only its extension module is loaded.
- Blosc shuffles bits in groups of 8 elements, so the last few bytes of a chunk follow the frame.
- Blosc has no public shuffle. Old blobs are unshuffled by wrapping them in a frame with one uncompressed block.

## Each change

`python -m benchmarks.data_path save save edit new`: 24 results of 50 MB, 3 store nodes and 6 workers, on an otherwise idle
32-core virtual machine whose host was busy. Three alternating rounds. Each variant is acd8220 with one change. CPU seconds
per GB of all processes, the tasks' own work included, as median (range):

| Version | Save | Of that, store nodes | Edit | Edit on new workers |
| --- | --- | --- | --- | --- |
| 9b181f8 | 16.1 (13.0-17.0) | 10.7 | 5.1 (4.0-5.1) | 5.2 (5.1-6.3) |
| acd8220 | 10.8 (7.8-11.3) | 5.7 | 0.89 (0.67-0.92) | 5.8 (4.5-6.7) |
| With the old codec | 17.5 (13.6-19.3) | 10.7 | 0.83 (0.66-0.87) | 7.1 (7.0-7.3) |
| With no compression | 8.7 (8.5-10.0) | 4.5 | 0.97 (0.91-1.03) | 6.0 (5.8-6.1) |
| Without verification on the backup | 9.1 (8.7-9.6) | 4.2 | 0.88 (0.83-0.91) | 5.6 (5.4-5.8) |
| Results streamed through the worker's socket, and not cached | 11.0 (10.2-11.6) | 6.0 | 5.1 (4.4-5.5) | 5.1 (4.9-5.7) |

- The codec is the whole gain in saving.
- Passing a result as a cache file costs no more than the socket did, so caching it is free. The worker compresses it while
  the slot runs the next task.
- Raw blobs would save a fifth on loopback, and add half to the network's bytes, to TLS and to two disks. Compression stays.
- The backup's verification costs 1.5 s. Some check must stay: otherwise one flipped bit in the primary's memory would damage both
  copies of a confirmed result.
- A download is hashed twice, as it arrives and as a file, because a cleaner may delete the file between two writes. That
  uses up the codec's gain on new workers.

## Roofline

At the rates of the first table, saving needs about 2.8 s per GB: 0.7 to hash four and a third times, 0.7 for the codec,
0.3 to write the cache file, 0.2 for two direct writes, and 0.9 for the benchmark's own random numbers. Two socket
transfers come on top. With all processes running at once, the same steps are two to three times slower: verifying a
cached file took 0.55 s per GB there, and 0.19 s alone.

No single step is left to remove. A store node's samples are 40% kernel (sockets, thread switches, page faults), 22% Python,
14% BLAKE3, 13% Blosc and 7% libc. Sending a result's chunks in batches for one node each lowered the stores' time from
4.2-5.1 to 3.8-3.9 s per GB, in single runs on a loaded machine. The first touch of a virtual machine's memory costs 2.4 to
3 s per GB, which a growing page cache pays. Direct writes avoid that, but the first mapped read then took 0.9 to 1.2 s
instead of 0.04, so the cache stays buffered.

## The designed task

`python -m benchmarks.data_path designed joblib --count 36`, 150 MB in and 50 MB out, on the same machine. Six runs each:

| System | Seconds, median (range) |
| --- | --- |
| 9b181f8 | 5.9 (5.5-9.0) |
| acd8220 | 3.1 (2.7-8.1) |
| joblib.Memory, with the results left on disk | 0.88 (0.82-1.04) |

The task computes for about 0.1 s. joblib writes one unverified copy to the page cache and reads no input twice. recell
adds 0.37 s per task and slot, to hash the input and make two verified, durable copies. I did not find the cause of the
one run of 8.1 s.

## Where the CPU time goes

`perf record -e cpu-clock -g` around `python -m benchmarks.data_path save save new new`, at load 26. Seconds per GB, from the
samples of the second save and of both reads. The processes' own counters gave 9.3 and 4.4 s, a fifth more than the samples.

| Term | Save: task | Save: worker | Save: stores | Read: worker | Read: stores |
| --- | --- | --- | --- | --- | --- |
| The task's arithmetic | 0.87 | | | | |
| Page faults | 1.40 | | 0.04 | 0.17 | |
| Writing and reading files | 1.26 | 0.06 | 0.14 | 0.54 | With the sockets |
| BLAKE3 | 0.09 | | 0.62 | 0.31 | 0.10 |
| Blosc | | 0.26 | 0.53 | 0.29 | |
| Sockets and thread wake-ups | 0.06 | 0.34 | 0.88 | 0.64 | 0.53 |
| Copies in user space | | 0.09 | 0.16 | | 0.08 |
| Python | 0.06 | 0.23 | 0.47 | 0.30 | 0.26 |
| All, with smaller terms | 3.81 | 1.16 | 3.10 | 2.37 | 1.08 |

Loopback connections are not encrypted, so TLS is absent. The task and the faults of its array take 2.3 s under any system.
Hashes, the codec and the files take 3.0 s, so **4 s is out of reach on this machine with a cache and two verified copies**.
Copying into the cache file is only 0.09 s. The rest of that write is the virtual machine's first touch of memory.

Second designs, alternately, in CPU seconds per GB:

| Design | Figure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Downloads in batches of 16 chunks, each with one `open` (0480fdc) | Read on new workers, three rounds | 5.6-6.5 | 4.3-4.4 | Yes |
| Task processes reserve 256 MiB of heap, so that large arrays reuse memory (937a71f) | Task processes in a second save, two rounds | 3.5-3.6 | 2.9-3.0 | No |
| Uploads in batches of 16 chunks, and messages of 11 MiB | Save, two rounds | 9.3-9.7 | 8.8-9.1 | No |
| A switch interval of 5 ms on store nodes | Stores in a save, three rounds | 4.4-4.9 | 4.3-4.8 | No |
| 3 disk threads instead of 16 | Stores in a save, two rounds | 4.8-4.9 | 4.5-4.8 | No |
| Blosc blocks of 64 KiB instead of 512 | Decompressing and hashing on one core | 0.31-0.33 | 0.30-0.39 | No |

- A batch of 4 chunks was divided among 3 store nodes, so most messages and thread switches served one chunk.
- With the heap reserve, a large `np.empty`, or a ufunc with `where=` and no `out=`, holds an earlier task's data. In plain
  Python an array above 32 MiB is normally a fresh mapping of zeros, and code relies on that by accident.
- Larger messages gain 5%, and every small request on the same connection would wait behind them.
- Built later ([Fewer passes](#fewer-passes)): the backup could compare a checksum of the compressed bytes that the
  primary takes before it verifies them. The table bounds the gain at 0.5 s.

## Fewer passes

### Every pass over a byte

CPU seconds per uncompressed GB, from `perf` at loads of 20 and 45. Compressed data is 0.66 of that. Loopback has no TLS.

| Process | Pass when saving | Before | After | Why it stays |
| --- | --- | --- | --- | --- |
| Task | Its own arithmetic and page faults | 1.1 | 1.1 | Any system pays it |
| Task | Hash | 0.23 | 0.21 | The result's identity |
| Task | Write the cache file | 0.40 | 0.39 | It is also the transfer to the worker |
| Worker | Read the file; compress | 0.07; 0.50 | 0.07; 0.48 | A third fewer bytes on the network and two disks |
| Worker | Copy into a message; send | 0.12; 0.22 | 0.11; 0.20 | msgspec has no scatter output |
| Stores | Receive twice and forward | 0.58 | 0.56 | Two copies |
| Stores | Decompress | 0.75 | **0.36** | The primary must refuse what a worker's disk damaged |
| Stores | Hash, and two checksums | 0.73 | **0.52** | The same; a checksum finds damage on a store's disk |
| Stores | Copy into a message and two aligned buffers; direct writes | 0.24; 0.08 | 0.27; 0.08 | Cheaper than the page cache |
| All | Python, and handing over the GIL | 1.8 | 2.0 | Per message; this includes idle time around the run |

| Process | Pass when reading | Before | After |
| --- | --- | --- | --- |
| Store | Direct read; checksum; copy into a message; send | 0.22; 0.19; 0.09; 0.23 | 0.18; 0.16; 0.11; 0.25 |
| Worker | Receive | 0.65 | **0.22** |
| Worker | Decompress; write the cache file | 0.38; 0.44 | 0.34; 0.39 |
| Worker | Read the file; hash | 0.09; 0.36 | 0.05; **0.20** |
| Task | Its own arithmetic, and mapping the file | 0.19 | 0.18 |
| Store and worker | Python, and handing over the GIL | 0.9 | 1.0 |

The second profile also had two compression threads and two download batches in flight, which were not adopted.

**Roofline.** With no Python at all, the remaining passes add up to 4.4 s to save (3.3 without the task's own work) and 2.1 s
to read. No pass exceeds 0.6 s, so the bottleneck is their number. Both goals are below this design's floor on this machine.

### Each change, and the designs that lost

`python -m benchmarks.data_path save save edit new --touch-memory --count 18`, in three alternating rounds at loads of 34 to
124 on 32 cores. The first four rows are cumulative. Each later row is 539af4c with one change. In the runs marked *, the
unchanged task processes were also a quarter to two thirds slower than in the first round.

| Version | Save | Read on new workers | Kept |
| --- | --- | --- | --- |
| 96f8f15 | 6.1, 6.0, 6.3 | 3.0, 3.4, 2.5 | |
| Only popular contents are kept for other workers (dde4c5e) | 6.3, 6.3, 6.4 | 2.9, 3.1, 3.1 | Yes |
| A download is hashed once, as a file (a06c5b4) | 5.9, 6.1, 6.1 | 2.8, 2.7, 2.8 | Yes |
| The backup compares the primary's record header (9b8989c) | 5.4, 5.6, 8.0* | 2.6, 3.1, 4.2* | Yes |
| 539af4c | 5.4, 6.1, 9.1* | 2.8, 3.0, 4.5* | |
| Only readers verify large blobs (b8dac30) | 5.6, 5.0, 4.9 | 2.8, 2.7, 2.8 | No: a damaged result would be confirmed |
| No compression (bb3b46e) | 5.4, 5.6, 6.0 | 3.4, 3.0, 3.1 | No: the larger copies cost what the codec did |
| Byte shuffle with Zstandard (5f58fa2) | 8.6, 8.4, 7.7 | 4.2, 4.1, 3.9 | No |
| Direct writes to the worker's cache (e130dd2) | 5.9, 6.0, 10.0* | 3.4, 3.1, 4.2* | No: a cached read costs 1.1 to 1.7 instead of 0.6 |

- **The place of verification.** In the first two rounds, the store nodes used 3.1 s with both replicas decompressing and
  hashing, 2.5 to 2.8 s with only the primary doing so, and 2.1 s with neither.
- I had rejected the backup's shortcut because one faulty primary could confirm two bad copies. That was wrong for a single
  fault. The primary computes the header first: an earlier change fails its own verification, and a later one fails the
  backup's comparison. The header covers the digest, the codec, the sizes and the children too.
- Every download used to stay in a worker's memory for its peers, up to 128 MiB, and each batch asked a tracker. Ending that
  is within the noise of the totals. It shows in the profile, and halves the round trips to trackers or better.
- Within the noise of two to five rounds each, and not committed: two compression threads per worker, choosing the codec
  without a sample, and uploads of 6 chunks with 3 disk threads.
- This virtual machine returns free memory to its host after 2 s. Writing a new file then costs 1.8 s per GB, against 0.32 s
  just after a deletion, and one read took 16 s per GB. `--touch-memory` pays that cost beforehand.

### On an idle machine

Three alternating rounds on 32 cores, with default settings and a host that does not take memory back. The first run of
96f8f15 touched its memory for the first time. The second save is shown.

| Version | Save | Of that, store nodes | From the cache | Read on new workers |
| --- | --- | --- | --- | --- |
| 96f8f15 | 13.1, 8.5, 8.0 | 5.2, 4.6, 4.2 | 0.79, 0.75, 0.75 | 4.0, 4.1, 3.8 |
| 055812c | 8.5, 8.1, 7.7 | 4.2, 4.0, 3.8 | 0.76, 0.77, 0.82 | 3.6, 3.4, 3.2 |
| That, with direct writes to the cache | 7.8, 7.8, 8.4 | 3.7, 3.6, 3.9 | 0.95, 0.85, 0.92 | 3.8, 3.2, 3.4, in 1.0-1.1 s instead of 0.6 |

The changes therefore gain about 0.35 s in saving and 0.6 s in reading. The rest of the difference from the earlier 10.8 s is
the machine. The same tasks cost 1.3 to 1.6 s when they discard their fields (`compute`). Every figure is higher here than on
the loaded machine, and I did not find why.

The designed task took 2.2 s (2.1-2.3) in six runs, against 0.96 s (0.70-1.96) under joblib.Memory.

## Shapes of task graphs

Of 14 shapes, the worst avoidable cost was a map of 3,000 tasks that share a list of 3,000 small Refs. Every task unpickled
each one. They are now loaded once per lease: 0.39 s instead of 2.03 s, in single runs. Two gaps remain. A serial chain
takes 9 ms a step against dask.distributed's 7, and a task that submits tasks costs 0.11 s of CPU time in its new process.
