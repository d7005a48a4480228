# The first run of an xarray analysis on a shared file system

## Problem

`benchmarks.archive` has 2,400 netCDF files of 6.6 MB. The aim is half the wait of its Dask peer. On files that nobody has read it is
missed, at 0.59 to 0.67 of that wait.
Seconds on 43 machines with MooseFS and 72 slots, as single runs. Each commit had other machines.

| Commit | `open_mfdataset` | `compute` | Whole run | Task API | Peer |
| --- | --- | --- | --- | --- | --- |
| 3210b08 | 29.2 | 31.5 | 64 | 15.7 | 74 |
| 0a6433c | 21.2 | 24.5 | 50 | 15 | 69–82 |
| 5b8a27d | 13.7 | 18.5 | 35.6 | 15.3 | 53.5 |
| dc9ca96 | 16.4 | 18.5 | 39.0 | 16.6 | 65.7 |
| The same machines, after one and after two other systems had read the files | 12.5; 11.4 | 17.1; 12.1 | 31.0; 25.0 | 14.7; 19.8 | 67.1; 71.1 |

Before the second row, 74cc112 made the tasks of one file prefer one worker, loaded results while later tasks ran, and removed one task
per file. Those changes were not measured separately. The third row has the next two sections' changes.

At 3210b08 a worker's slots were idle half of the time, and opening took 64% of the rest. Three tasks opened each file: for its
metadata, for its block's digest, and for the function. One open by the netCDF library is three `open` calls, a `listxattr`, a `flock`,
an `lstat` and a read of 4 MiB. MooseFS keeps the page cache between opens, but each of those calls still reaches its master.

The local figures below come from one 32-core machine at a load of 35 to 116, so counts and CPU times say more than waits. Where
MooseFS is named, it is 3.0.117 with one mount per worker and 2 ms added to each message to or from the master. Designs alternated.

[first-run-client.md](first-run-client.md) continues this at 40,000 files on 400 workers.

## Concatenating in tasks

xarray concatenates in the caller, after the last file is open. For a grid of paths it first combines each column by an independent
call, and those calls are now tasks. The call to `open_mfdataset` on a local disk, with 10 workers:

| Each row adds to the one above | Client CPU for 2,400 files, s | Wait, s | CPU; wait for 10,000 files, once |
| --- | --- | --- | --- |
| xarray's own | 7.9, 8.8, 9.7 | 15.6, 15.9, 15.6 | 37.4; 58 |
| Repack Dask's results without `order` | 8.6, 8.7, 8.5 | 17.0, 15.7, 15.0 | |
| Pause the cyclic collector | 6.8, 7.1, 8.3 | 14.7, 14.4, 14.5 | |
| Columns in tasks, with no `delayed` objects | 1.4, 1.2, 1.4 | 8.5, 8.3, 9.3 | 4.2; 27 |

I had expected a quadratic step at 40,000 files, and found none: the cost was 3.7 ms a file at both sizes. A profile put 0.85 s in
Dask's `order`, which takes 0.1 s without collections, so that patch was removed in 7842ffa.

A flat list and `combine="by_coords"` get only the paused collector. Concatenating in parts would change results, because
`coords="different"` and `compat="no_conflicts"` compare all the datasets of one call. My first version dropped the global attributes,
since `combine_nested` and `open_mfdataset` have different defaults. A comparison with xarray's own result found that.

## The third open

A function's call is identified by the digest of its block, so that a rewritten file reruns only the blocks that differ. MooseFS, 4
workers of 3 slots, 400 files:

| Design | `compute`, s | `open` calls a file | Master requests a file | `compute` of 120 zlib files, s |
| --- | --- | --- | --- | --- |
| The function's task reads the block again | 14.2, 15.8, 15.1 | 11.0 | 58 | 4.1, 4.6, 4.5 |
| The hashing task leaves it on the worker's disk (chosen) | 10.7, 9.0, 10.4 | 8.1–8.3 | 37 | 3.5, 3.5, 2.9 |
| One task, identified by the file's digest and the slice | 11.4, 8.7, 10.7 | 8.0 | 35 | 2.8, 2.7, 3.1 |

The third is one condition in `StageBuilder._build_opaque_stage`, and was only measured: appending to a file, or editing an attribute,
would rerun all of its blocks. It also bounds the design that I had planned, in which a worker hashes the block, computes the
fingerprint and calls the function. That could save the tenth of the workers' CPU time by which the rows differ, but no measurable wait,
and workers would have to match entries against a client's view. It was not built.

Opening from memory (`netCDF4.Dataset(memory=...)`) would save several requests of each open. It was not built either: it skips HDF5's
lock against writers, and I could not show that a virtual dataset would still find its source files.

The recipes of a layer's calls are now serialized once. At 12,000 files they had been 106 of about 350 samples of translating and
planning. At 6,000 files, all of submitting is now 9 of 229.

## Keeping a file on one worker

At 5b8a27d a chunk server sent 40% as many bytes during `compute` as during opening. Function calls become ready a few at a time, so
their lane is short and its reservations end at once. Lanes took turns, and busy workers took each other's calls. A worker now serves its
own calls of a user's lanes first. MooseFS, 12 workers of one slot, 400 files of 6.65 MB:

| Each row adds to the one above | MB a file from MooseFS | Other traffic, MB a file | `compute`, s |
| --- | --- | --- | --- |
| Lanes in rotation | 9.8, 10.0, 9.8 | 4.3, 4.2, 4.2 | 10.6, 12.1, 8.6 |
| Own calls first (chosen) | 8.7, 8.7, 8.7 | 4.3, 4.2, 4.2 | 12.0, 9.0, 9.1 |
| Boxes of 8 neighbouring files share a worker (4095502) | 8.6, 8.2, 8.5 | 3.6, 3.4, 3.6 | 11.8, 8.1, 8.9 |

Loopback has no bandwidth limit, so the waits do not separate these. Boxes spare the first reduction part of the gathering of its tiles.
They lost on two arguments, neither measured: 300 boxes cannot occupy 400 workers, and a later process, which knows only a file's path,
would miss the page cache that has it.

## Small files

Inputs under 4 MiB on MooseFS are hashed at the open and at the end of each task ([fresh-file-status.md](fresh-file-status.md)). Waiting for
late timestamps instead took 1,000 files of 0.4 MB from 11.2 to 8.4 opens and from 42 to 37 requests each, but from 31.0 to 34.7 s in one
run each. It was not kept.

At 5b8a27d, 40,000 files of 1.5 MB on 96 slots took 188 s (76 to open, 106 to compute), against 62 s with tasks. At 0a6433c, on 84 slots
of other machines, they took 388 s (235 to open) against 78 s. Locally xarray makes 52 requests for each small file, and the task API 21.

## Roofline

From the CPU and network counters of a repeat at 5b8a27d:

| Stage | Seconds | Limit |
| --- | --- | --- |
| Imports, plot and commit | 3 | Python |
| Opening and hashing | 14 | 10.5 s in which the sampled chunk server used both cores, at 200 MB/s |
| Planning, until the first result reaches a store | 3 | 1.1 s for MooseFS's timestamps |
| Filtering and saving | 11 | The sampled store node used 1.75 of 2 cores, at 75 MB/s |
| Gathering tiles for the first reduction | 3 | Nothing, if results were made where they are reduced |

The task API reads and saves at the same time, in 11 s. xarray cannot, because `open_mfdataset` returns before the function is known, and
the library alone reads 63% of each file to open it. These limits add up to 26 s, and half of that day's peer is 27 s.

Two steps remain, neither built. Workers could gather a tile from each other's caches instead of the stores (2 to 3 s, estimated). Hashing
tasks could start during translation (0.6 s; 10 s at 40,000 files, extrapolated).

## Other layouts

MooseFS, 120 blocks of 2.9 MB and 6 workers, at which size imports are most of every figure. Seconds for recell; the peer:

| Layout | First run, once | Edits |
| --- | --- | --- |
| zlib | 15.1; 17.8 | 4.3, 3.9; 4.6, 4.2 |
| Deep tree | 14.1; 16.6 | 4.4, 4.7; 5.5, 5.2 |
| Zarr | 13.1; 13.2 | 4.4, 4.6; 4.2, 4.7 |

Zarr gains nothing. It opens chunks from several threads, and the tracer's supervisor checks and hashes them one at a time; in a worker's
profile those threads were nearly always waiting in `open`. That is not fixed.

In the Jupyter kernel, the cells of a first run over 2,400 small local files took 20.2 s, against 21.2 s under `recell run`. Those of
the edit took 3.2 s.
