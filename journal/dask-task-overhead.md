# Where a first run of the geoscience suite spends its time

## Problem

A first run took 1.62 times as long as dask.distributed's, and nothing had been profiled. All figures are single runs of `--scale 0.3 --workers 4`
(630 MB), with 3 store nodes, on a shared 32-core machine at load 7 to 55. Counts and CPU times say more than waits.

## The measurement

Each task logged the time of its phases, and py-spy sampled the task processes, idle ones included. Before any change:

| Share of the slots' busy time | `regrid` | `rechunk` |
| --- | --- | --- |
| The graph's own steps, including reading and decoding Zarr | 43% | 23% |
| Waiting for transient inputs from other workers | 0% | 22% |
| Writing blocks and results to the worker's disk, and reading them back | 23% | 8% |
| Hashing | 8% in `hash_value` | 13% |
| First imports in a process, such as pint by xarray | 7% | 11% |
| The rest: uploads, library state, tracing | 19% | 23% |

| CPU seconds | Task processes | Worker services | Store nodes | Dask's workers and scheduler |
| --- | --- | --- | --- | --- |
| `regrid`, 1,265 MB stored | 24.4 | 7.5 | 12.9 | 15.0 |
| `rechunk`, 400 MB stored | 7.9 | 5.6 | 6.4 | 16.5 |

Both systems wait 2.5 to 3.5 s for the client's imports before the first task, which is 40% of a run of this size. The tail is the last of a few long tasks:
the 6 first tasks of `rechunk` take two rounds on 4 slots, and flox's single combining task of `anomaly_mean` compiles numba code for 4 s while three slots idle.

## Changes

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| The hooks for locks and `memory://` no longer count as a change of dask, xarray and fsspec | `regrid` | 62 processes for 62 calls | 4 |
| flox's import of `packaging` after a read no longer ends the process | `anomaly_mean`, `zonal_average`, `satellite_filter` | A new process, and numba's compilation, after each first task | Not measured alone |
| A worker fetches a lease's transient inputs before the lease has its slot | `rechunk` | 8.5 s inside the 100 merging tasks, at load 37 | 1.0 s, at load 7 |
| A task prefers the worker that keeps most of its transient inputs | `spectrum`; `many_chunks` | 231; 629 MB between workers | 42; 541 MB |
| Parts of a result are uploaded while the next task runs, and enter the worker's cache | `many_chunks`, `rolling_mean` | The slot compressed them and waited for both copies | Not measured alone |
| The inexact input of a library call is transient | `spectrum` | 1,102 MB stored | 636 MB |
| A task writes each file of `save_mfdataset` ([dask-kernel-writes.md](dask-kernel-writes.md)) | Its cell, 6 files | 16.0 s | 7.4 s |
| Calls start during translation | `(x.map_blocks(f) > 1).sum()` over 250,000 Zarr chunks | First submission after 50 s of CPU time | 0.3 s |
| A recipe's code is an input of one template, instead of a template of its own | The same over 20,000 chunks | 8.4 s to plan and submit all | 4.0 s, with the row above |

The first row was a regression that no test covered: **every call of a user function paid for a fork,** and for the imports and compilations that its process lacked.
I had expected hashing and compression to lead, and found it only because the harness counted process ids.

Prefetching recognizes a transient input by the bytes of its inline reference. A field in each call was the alternative, but the client would have to find the references
in the same way. The digests of blocks with recipes look alike, so a worker prefetches only for a group whose tasks have asked it before.

A window of calls starts early only if no step in it has several uses, and the graph stops at no summary. An outdated summary restarts the submission, and equal
random calls would then take further samples. The anomaly `x - x.mean(0)` before a function is therefore still planned whole.

**A transposed block never came from the worker's cache.** A digest covers the order of axes in memory and the writable flag, and `numpy.save` keeps neither. The copy
failed its check, and the call read its input again. `save` also writes a strided array item by item: 131 ms instead of 19 ms for 21 MB. That was the largest item in a later profile of `regrid`,
at 85 of 789 samples, and more than the interpolation. With the layout in the file, its workers took 19.9 CPU seconds instead of 22.3, in one run each. `apply_ufunc` transposes such blocks whenever a core dimension is not last.

## Not built

| Option | Why |
| --- | --- |
| Reading a transient file of another worker on the same machine | It would flatter this benchmark, whose workers share a machine, and leave the network path untested. |
| Fusing two library calls, such as the two interpolations of `regrid`, so that only the second is stored | It is safe for P3, since the inner result has one use in one task. But it must not fuse across a named array, and only a later cell knows the names. The defining cell and the next one would then have different tasks, and repeat both calls. |
| Keeping a library call's result transient if it drew no random numbers and was quick | The result's form would depend on timing, or on a flag. In the fingerprint that flag repeats the call as above. Outside it, a later graph could get a digest where it needs the value. |
| Listing whole modules such as `scipy.ndimage` as cheap steps | `median_filter` of a small block would no longer be saved. |

## The archive on 400 workers

Its first xarray run took 183 s after these changes, and 128 s before ([time-breakdown.md](time-breakdown.md)). The tasks are not the cause:

| | Before | After |
| --- | --- | --- |
| 400 workers: CPU time of an open; a digest; a filter | 87; 17; 66 ms | 35; 19; 36 ms |
| 400 workers: tasks | 120,674 | 120,349 |
| 1,200 files, 2 workers, shared machine, one run each: tasks | 3,662 | 3,662 |
| The same: CPU time of the task processes; workers; store; client | 435; 26; 16; 17 s | 89; 13; 8; 11 s |

The opening tasks took 10 s longer, with the chunk servers at 91% of their CPU instead of 70%. The largest loss is one episode. From 124 to 164 s, one store machine stayed at 71 to 81% of its
CPU and received 21 to 28 MB/s, while most others fell to 5 to 13 MB/s. In the earlier run it had received up to 64 MB/s. Up to 6,550 saves were open, on all workers, and the longest took 76 s.
No store node logged a warning, and no profile covers that period, so why that node slowed down is unknown. Faster tasks may have pushed it into overload.

The test of kept processes first passed without its fix: its function used only NumPy, in which recell installs no hook.

## What stands in the way

A saved byte costs about 13 ms of CPU time per MB of compressed data on the store nodes, and about 7 in the worker. Dask's first run saves nothing.
The workloads that save as much as they read therefore use more CPU time than Dask, and are level with it only where cores are spare.
`regrid` still stores 2.5 times its variable, and `spectrum` twice: a call's result is always saved, and the complex spectrum is twice its amplitude.
