# The main job on a shared file system

Every figure of 0.1.0 came from a local disk. On MooseFS its edit took minutes. This entry has the measurements on real machines;
the entries on file checks, layer summaries and worker caches have the designs. docs/performance.md describes the machines.

## How the benchmark checks an answer

Recomputing 16 GB for each edit would take longer than all the edits. While a member is generated, a weighted sum of its answer is
recorded for 8,192 thresholds, so any edit is checked by a lookup. To show that no filter ran again, the filter fails once a marker
file exists. A shared log of executions was rejected without a trial: 72 slots would contend for one file on MooseFS.

My first version gave each user a relative link to the data. A colleague's copy then executed `open_mfdataset` again, so the
notebooks use the archive's absolute path. I blamed xarray, but recell made only a flat list of paths portable. 8e59d44 fixed nested lists.

## Three rounds at 0a6433c

Three sets of 43 machines ran at once, each with its own file system and data. The order of the archive's first runs rotated between
sets, and edits alternated within each. Seconds for the whole command:

| Work | System | Set 1 | Set 2 | Set 3 |
| --- | --- | --- | --- | --- |
| Archive, first run | xarray | 50.1 | 50.1 | 52.7 |
| | xarray, 0.1.0 | 180 | 188 | 240 |
| | Tasks; 0.1.0 | 15.0; 19.4 | 14.2; 18.5 | 14.9; 18.6 |
| | Dask | 68.8 | 81.7 | 73.3 |
| Archive, edit | xarray | 4.19, 4.65, 4.06 | 4.36, 3.52, 3.99 | 5.88, 5.88, 6.00 |
| | xarray, 0.1.0 | 58.3 | 49.4 | 55.0 |
| | Tasks | 3.72, 3.34, 3.83 | 3.87, 2.93, 3.30 | 4.00, 4.59, 4.22 |
| | Tasks, 0.1.0 | 13.4 | 14.6 | 15.5 |
| | Dask | 6.87, 5.82, 7.28 | 6.90, 7.20, 7.68 | 8.97, 7.88, 9.51 |
| Heatwaves, first run; its reading cell | Now | 75.6; 62.4 | 62.5; 48.6 | 53.4; 39.6 |
| | 0.1.0 | 295; 277 | 164; 150 | 181; 165 |
| | Bare loop: slowest; median machine | 35.5; 24 | 48.9; 30 | 38.0; 27 |
| Heatwaves, edit | Now | 9.35, 4.87, 5.11 | 7.36, 5.90, 5.73 | 7.38, 6.40, 5.96 |
| | 0.1.0 | 194 | 136 | 136 |
| | Bare `stat`, empty caches: fastest to slowest machine | 2.0–13.5 | 4.4–16.0 | 3.2–16.5 |

The reading cell takes 1.76, 0.99 and 1.04 times the bare loop. That loop has fixed shards, so it waits for its slowest machine. Against
its median machine, which a balanced loop would approach, the ratios are 2.6, 1.6 and 1.5. I did not find why set 1 was slow.

Only the client's inode cache was emptied before an edit. The workers were long-lived, so their inode caches and result caches were
warm.

## Before and after that commit

| Commit | xarray first run | xarray edit | Task edit | Dask edit | Heatwave edit |
| --- | --- | --- | --- | --- | --- |
| 3210b08, other machines | 64 | 8.5, 5.5, 6.2 | 4.6, 4.8, 4.5 | 7.1, 6.6, 7.9 | 9.0, 6.9, 7.6 |
| 160e47f, set 2 | 55.9 | 3.86, 4.12, 4.21 | 3.10, 3.41, 3.69 | 7.14, 6.79, 7.38 | 7.40, 5.31, 5.46 |

After 3210b08, imports moved into the waits for checks and tasks, and checks on MooseFS began to wait 1.1 s for late timestamps.
After 0a6433c, work that reads large files there also waits 1.1 s before it is saved, which fixed a stale answer. That is the likely
cause of the slower first run, but it is one sample. The heatwave reading cell took 41.7 s at 160e47f.

## Roofline of the edit

| Stage of the xarray edit at 160e47f | Seconds | Limit |
| --- | --- | --- |
| Start, first lookup, commit and exit | 0.7 | Python and recell's imports |
| Checking 2,400 files, with library imports meanwhile | 0.8–1.1 | Cannot begin until 1.1 s after the start |
| `compute`: remaining imports, planning, 2,435 tasks over 5.3 GB | 1.5–2.1 | The same maps take 0.8 s through the task API once imports are done |
| The threshold's cell and the plot | 0.5–0.6 | matplotlib; the peer pays it too |

Half of the peer's wait is 3.6 s, and the edit takes 0.58 to 0.60 of that wait. The task API takes 0.48 to 0.53.

## With tiles, proxies and execution during the check

One set of 43 machines for each commit. 0.1.0 was not run again. The designs and their own gains are in [block-tiles.md](block-tiles.md),
[proxy-queues.md](proxy-queues.md), [speculative-edits.md](speculative-edits.md) and [xarray-first-run.md](xarray-first-run.md).

| Commit and data | Order | First run: xarray; tasks; Dask | xarray edits | Task edits | Dask edits |
| --- | --- | --- | --- | --- | --- |
| 5b8a27d, 16 GB | xarray, tasks, Dask | 35.6; 15.3; 53.5 | 2.80, 2.85, 2.93 | 2.89, 2.69, 2.62 | 5.81, 6.00, 6.69 |
| dc9ca96, 16 GB | xarray, tasks, Dask | 39.0; 16.6; 65.7 | 4.01, 3.65, 3.26 | 2.97, 3.06, 2.71 | 6.71, 6.53, 9.79 |
| New data | Dask, xarray, tasks | 31.0; 14.7; 67.1 | 3.91, 4.22, 3.86 | 3.21, 3.35, 2.97 | 7.85, 6.69, 6.75 |
| New data | Tasks, Dask, xarray | 25.0; 19.8; 71.1 | 3.97, 3.77, 3.53 | 3.34, 3.28, 3.19 | 8.04, 7.68, 7.96 |
| 4 GB | xarray, tasks, Dask | 12.8; 7.8; 18.7 | 3.48, 3.24, 3.46 | 2.91, 2.39, 2.72 | 4.47, 4.59, 5.21 |
| 64 GB, with one copy in MooseFS | xarray, tasks, Dask | 116; 49.6; 310 | 5.89, 4.57, 4.77 | 5.85, 3.73, 4.00 | 18.4, 23.6, 14.9 |

**The order matters to xarray's first run, and not to the peer's.** It takes 0.59, 0.46 and 0.35 of the peer's wait as the first, second and
third reader. A later reader probably finds files in the workers' page caches, and the very first run also starts the task processes. So
the median meets the aim of a half, but the case that a user has does not.

The xarray edit takes 0.503 of the peer's wait, and 0.26 at four times the data. At 5b8a27d it took 0.48. Alternating the two commits
on one machine showed no loss, and the second client was slower in cells that did not change, but they were not alternated on these
machines. From 4 to 16 GB the edit grows by only 0.4 s: it is the client's imports, plot and start-up. Run All in a new kernel took 4.75,
4.78 and 4.69 s; the kernel waits for the check.

Other layouts of 4 GB, once each, with one copy in MooseFS:

| Layout | First run: xarray; Dask | Edit: xarray; Dask |
| --- | --- | --- |
| zlib | 12.7; 19.6 | 3.44; 4.88 |
| Deep tree | 13.5; 18.8 | 2.93; 4.63 |
| Zarr | 13.6; 19.1 | 4.97; 4.92 |

## 400 workers

At 6edba0e, with 400 one-core workers, 16 store nodes and 8 cores for the MooseFS master, the heatwave first run took 38.5 s and four
edits took 4.41, 4.19, 4.28 and 4.37 s, of which the check had 1.2 to 1.4 s. A bare `stat` of 100 files on each machine, with empty
caches, took 1.1 to 5.2 s (median 3.3). That loop is a lenient limit: other machines were still listing the directory while it ran.

## Conda and ordinary accounts

On 12 machines with conda-forge's Python and workers under a service account, one user ran an xarray notebook of 400 files that writes
Zarr and netCDF. A third machine overwrote one input in place, and a second user at once edited cell 9. At 83d9716 and at 6edba0e, the
answer equalled a plain loop's, only that file's tasks ran again, and each user owned their outputs.

The first of those runs showed that outputs were published one request at a time. Writing 400 chunks took 31 s, and 13 s at 6edba0e.
