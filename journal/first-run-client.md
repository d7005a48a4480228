# The client and the page cache in an xarray first run

## Problem

The archive's first run (40,000 files, 60 GB, 400 workers) took 169 to 183 s with xarray and 64 s with tasks ([time-breakdown.md](time-breakdown.md)).
xarray makes 42 requests to the MooseFS master for each file, and netCDF alone 11, so I expected the requests to be the cause. They were not.

## Where the time went

The spans and counters of 1b339b03 on 400 workers, in steps of 4 s. The opening is from one run. The rest is from a run that continued it after three
minutes of other work, with no cache dropped, and from that other work.

| Part | Measurement | Limit |
| --- | --- | --- |
| Before the first open | 8 to 11 s in earlier runs | The client planned all 40,040 tasks first. |
| Opening | 38 s, with the chunk servers at 96% CPU and 1.6 to 1.7 GB/s, and the master at 47% | Bytes. netCDF reads each file whole to open it. |
| Combining the columns | 2.2 to 3.4 s each, after the last open | One task of 1,000 datasets |
| Hashing blocks, and filtering | **The chunk servers sent 0.9 to 1.5 MB for each task of both kinds.** A task took 120 to 330 ms. | Bytes again, although each file was in a page cache |
| Gaps within those | Twice, workers ran almost nothing for 4 s or more. | The client was planning a window of 32,768 or 65,536 nodes. |
| After the last filter | About 10 s | Summaries 2.1 s, freeing the plan 1.4 s, the last reductions, the plot and the commit |

A local mount's `.oplog` gave 44 requests per file. Each of the two tasks that open it makes netCDF's 11, the supervisor's 3 and the worker's 2 or 3.
xarray adds 4 when it guesses the engine and reads the time, and the benchmark's marker costs 4.

## Changes

The local figures are from a machine at a load of 40 to 100, so the counts and CPU times mean more than the waits. **None of these changes had run on many machines when
this was written.**

### Tasks stay with the page cache

A queue reserves a call for its preferred worker for as long as a store node would need to send the reserved bytes, and lets anybody take a call that lasts 20 times as long as
its transfer. For a block of 1.5 MB that is 150 ms. On a saturated file system a reread makes a task take longer than that, so it counts as cheap to move, and the next one is
read again too. I inferred that loop from the counters and the rules, and reproduced it only in simulation. With 16 real workers, each with its own mount of a MooseFS
limited to 500 Mbit/s, and 4 queues, a file of 1.53 MB cost 1.72 MB: small clusters do not show it.

If the client has a shared mount, such a call now declares 18 MiB more. `benchmarks.file_affinity` runs the real queues with simulated tasks. In it 15% of the files were opened
by another worker than the preferred one, so about 0.15 rereads are unavoidable. The simulation is seeded, and each cell is one run.

| Workers; queues; files planned a second for each worker | Rereads per file, and seconds: before | 8 MiB more | 18 to 19 MiB more |
| --- | --- | --- | --- |
| 100; 8; 3 | 0.91; 18.1 | 0.50; 16.7 | 0.29; 16.8 |
| 200; 16; 3 | 1.07; 16.9 | 0.82; 13.7 | 0.31; 13.5 |
| 200; 16; 6 | 0.56; 10.0 | 0.51; 9.3 | 0.32; 8.6 |
| 100; 8; 6, with long tasks on half of the workers | 1.04; 20.9 | | 0.35; 13.2 |

At 3 files a second, the planning alone takes 16.7 and 13.3 s. My first choice was 8 MiB, which 16 queues showed to be too little.

The costs: a lease of such calls has at most three, and an idle worker waits longer for a busy one. By the formula, 20,000 calls whose holders run long tasks would be reserved
for 137 s, so a call with an affinity now waits at most 10 s. With a limit of 3 s, the last row had 0.71 rereads and took 15.9 s; the table's figure is without a limit. With
10 s and 3 files a second it had 0.41. The client cannot tell which mount a block comes from, so local files count too if any shared file system is mounted.

### The client

| Change | Before | After |
| --- | --- | --- |
| The opens of a grid of paths start by window, as calls on blocks do. | The first task follows the plan of all files. | It follows that of the first 8,192. The time was not measured; by the client's rate it is 6 to 8 s less at 40,000 files. |
| Windows with calls keep 8,192 nodes. | Up to 65,536 | Not measured alone |
| One-task layers that differ only in their names are translated once. CPU seconds for 1,000 files, as the median of three in each of three alternating processes | 0.39, 0.27, 0.26 | 0.17, 0.15, 0.16 |
| The results of a map with over 256 unfinished tasks are matched at most ten times a second. Submissions for two dependent maps of 3,000 tasks on 4 workers | 789, 765 | 362, 250, 401 |
| The same: the client's CPU seconds | 2.26, 2.21 | 1.49, 1.01, 1.52 |
| The same: the wait, which the machine's load decided | Over 40, 25.1, 25.0 | 31.6, 21.1, 35.4 |

All together, a first run over 6,000 local files on 3 workers took the client 26.2 s of CPU before and 26.1 s after, in one pair of runs at a load of 100 that also differed by other commits.
Three workers keep no client busy, so that pair shows only that the answers are right.

## What failed, or was not built

| Option | Outcome |
| --- | --- |
| Freezing the heap while a large plan's tasks run | On 400 workers, 7 s of the event loop's samples were on one line that only allocates, which I take for a full collection. With `gc.freeze` during the wait, the collection of 0.5 to 0.8 s at 6,000 files only moved to after it, once into the plot's cell, where nothing overlaps it. Leaving the heap frozen would keep the user's cyclic garbage. Not kept. |
| Fewer requests | Waiting for late timestamps instead of hashing twice would save about 4 of 44. The master was at half of its CPU while the chunk servers were saturated, so none was removed. |
| Using the opening task's digest instead of the next task's first hash | It would miss a write that is undone within MooseFS's second of delay. |
| Combining columns as their files are opened | Their tasks are now submitted early, but a worker serves its own calls first. The last column would take as long anyway. |

Three runs that I started at once gave two wrong answers. They shared one notebook and one output file; with a directory each, every run was right.

## What stands in the way of 60 s

- **The opening takes 38 s** on these chunk servers, and nothing else can start before `open_mfdataset` returns. The task API's reading took 44 s.
- **The client then works alone** for 1.9 s at 6,000 files, so about 13 s at 40,000 (extrapolated): 1.0 s to pack three layers per file into the variable, 0.3 s for the next cell, 0.2 s in
  Dask's copies of the layer table, and 0.4 s for the first window. The profile is flat. Removing it needs the column tasks to return stored segments with inner layers.
- **Planning** still takes about 0.4 ms per file on one core, which it shares with the event loop and the matching thread.
- A worker's profile is flat too. Per file, the user's filter is a quarter of the task process's samples, `open_dataset` a fifth, and no part of recell over 5%.

These add up to about 90 s (estimated), even if no file is read twice.
