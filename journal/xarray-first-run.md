# The first run of an xarray analysis on a shared file system

## Problem

`benchmarks.archive` has 2,400 netCDF files of 6.6 MB. The aim is half the wait of its Dask peer, about 37 s. It is missed.
Seconds on 43 machines with MooseFS and 72 slots, as single runs:

| Commit | `open_mfdataset` | `compute` | Whole run | Task API | Peer |
| --- | --- | --- | --- | --- | --- |
| 3210b08 | 29.2 | 31.5 | 64 | 15.7 | 74 |
| 0a6433c | 21.2 | 24.5 | 50 | 15 | 69–82 |

Between them, 74cc112 made the tasks of one file prefer one worker, loaded results while later tasks ran, and removed one task per
file. Those changes were not measured separately.

## Where the time goes

**Workers.** Three tasks open each file: for its metadata, for its block's digest, and for the function. At 3210b08, opening took 64% of
a worker's task samples, reading arrays 12% and the filter 11%. The netCDF library reads 4 MiB in each open.

**The client.** On one loaded machine, opening 2,400 small files took 6.6 s of CPU time in the main thread, of which 0.7 s was garbage
collection. In a profile of 600 files, xarray's own concatenation had 98 samples, deserializing the datasets 41, and saving all cells 26.
Deserializing overlaps the tasks. Concatenation is serial, starts after the last of them, and is paid by the peer too.

## Roofline

The task API opens each file once, and takes 15 s. The xarray form needs two passes, because `open_mfdataset` returns before the
function is known, and its pass hashes each whole file. Two such passes and the concatenation come to about 35 s (extrapolated), or less
where a worker's page cache serves the second.

## Options

None was built.

| Option | Gain | Cost |
| --- | --- | --- |
| Pause garbage collection during concatenation | At most 0.7 s | Another patch of xarray |
| Hash a block and call its function in one task, if the function has no saved call | One of three opens | A call's fingerprint has its block's digest, so workers would have to compute fingerprints. |
| Keep files open between tasks | Up to two opens | A cached handle hides the next task's reads from the tracer. |

The second is the next step: it alone removes a pass and weakens no check.
