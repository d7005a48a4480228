# A first edit on busy store nodes

## Problem

In [the institute's day](institute-day.md), a small edit took 8.5 s, and 3.4 s of that was "restoring". I took that for the input check, and was wrong. On 400 workers the check ended
about 2 s into the run. Nearly every edit of the day is its user's first of that notebook, so it has no [preload server](preload-servers.md) and is bound by one core:
2.4 to 3.6 CPU-seconds here, against 1.0 to 1.3 s in a fork. Library imports have 42% of the samples, and the rest is flat.
The other cost is about 20 sequential round trips, each of which waits for the busiest store node that it touches.

`benchmarks/run_spans.py` records one edit's stages, requests and garbage collections. It showed three kinds of waste:

- The kernel imported pyplot, which only the last cell needs, just before the check ended. An import cannot be interrupted, so the edit waited for it.
  On 400 idle workers, the tasks notebook finished restoring 0.45 s later than the xarray notebook, whose check is the same.
- It was idle during the search for saved cells and during the save of the threshold's cell, with imports still ahead of it.
- A map of 40,000 tasks made three or four full collections, which scanned the libraries. Only import statements and servers had frozen those.

## Changes

| Change | What it removes |
| --- | --- |
| During a check, the kernel imports for the first new cell that needs a library. If imports have taken 0.6 s by then, those of later cells wait for a second, or else for the tasks. | The overrun |
| While a new cell is saved, the kernel imports for the next one, if that reads one of its variables and the cell changed no setting | The save's three steps, for a cold kernel |
| The shell is imported during a search that takes over 80 ms | Up to two round trips |
| A deferred import freezes all objects while the notebook has no data. A later one no longer ends that. | Scans of the libraries |
| A list of Refs of up to 8 MiB is fetched with the small variables, and a dependent map uploads its function while it waits | Two or three reads, and one replicated write |
| A task's `Candidate` allocates no tracked object, and tasks with one record of observations report it once | Five objects for each task |

## Measurements

`benchmarks.archive --members 1000 --years 40 --grid 2 4` on one MooseFS mount, with 10 store nodes, 12 workers and `RECELL_PRELOAD=off`. The versions alternate, and every answer was checked.
**The machine had a load of 45 to 100 on 32 cores, so the waits are noisy.** The client had a raised priority. To imitate busy nodes, each store process was stopped for 20 to 90 ms
after every 10 to 30 ms, which gives saves of 0.3 to 0.7 s, as in the day. The changes were not timed apart; the stages of the timeline separate some. The threshold of 0.6 s came afterwards.

| Seconds | Before | After |
| --- | --- | --- |
| Busy nodes, tasks, 3 members | 8.08, 6.06, 6.54 | 7.22, 5.95, 5.37 |
| From the check's end to the threshold's cell (the first change) | 0.54, 0.09, 0.45 | 0.02, 0.01, 0.01 |
| From the computing cell's start to its first submission (the Refs) | 0.69, 0.47, 0.43 | 0.36, 0.41, 0.29 |
| Busy nodes, xarray, 3 members | 9.95, 7.93, 6.81 | 9.54, 6.39, 6.93 |
| From the threshold's cell to the first submission (the second change) | 2.40, 2.33, 1.60 | 2.72, 1.68, 1.69 |
| Idle nodes, tasks, 3 members | 5.90, 4.25, 3.46 | 6.18, 5.18, 3.84 |
| Idle nodes, xarray, 3 members | 5.06, 5.06 | 5.74, 4.42 |
| Idle nodes, tasks, 990 members: collections (the fourth and sixth changes) | 0.98, 1.09, 1.12 | 0.23, 0.36 |
| The CPU time of that cell process | 6.00, 6.39, 6.26 | 5.58, 5.33 |

The gain for xarray is within the noise. **The small edit on idle nodes got slower,** by 0.3 to 0.9 s: this one mount's check takes over a second and had hidden pyplot's import, and tasks of 0.15 s
cannot. On 400 workers the check is shorter and the tasks' wait longer, so I kept the rule. A kernel whose imports are quick keeps the old order, because its overrun is short;
the machine was too busy to measure that case. Not promoting pyplot's objects costs a small edit 0.06 s of collections during its tasks. Nothing here was run on many machines.

## Tried and dropped

| Option | Result |
| --- | --- |
| Two executions of a check's shard at once, on different workers, so that a request need not wait for one that is too old for it ("Run two executions of a file check at once") | `check_tail --rate 1.2`, one run each: median 1.84 to 1.77 s, maximum 2.34 to 2.88 s, and 12% more executions. At 7 a second: 2.13 to 1.94 s, 2.46 to 3.15 s, and 59% more. Removed. |
| Importing the shell during every search | It had overlapped the check of the first cell's libraries, which then left the kernel idle for 0.2 s. |
| Fewer TLS handshakes | One costs each end 4.4 ms of CPU time with OpenSSL 3.0. For 32 nodes and 2.4 edits a second, that is 1% of each node, and it overlaps the check's 1.1 s. Not built. |
| Asking MooseFS's master for one listing with attributes, through the port that its own tools use | Not built. It would replace 32 listings and 80,000 FUSE requests, but needs a private protocol that differs between versions, and that CI could not test. |
| Accepting a prefetched miss for a cell that has never executed | Not built. It saves one round trip, but would execute a cell that a colleague saved during the check. |
| Saving a cell of literals behind the next one | Not built, for the reasons in [exchanges.md](exchanges.md#options). It would hide four round trips. |

## What stands in the way

- The imports of the notebook's own libraries, 1.4 to 2.2 s on the login machines, which hold the GIL. A first edit also starts two servers, which repeat them for the next edit.
- Three saves of three steps each, two maps of two or more, and the commit. With busy nodes as above, the saves alone took 1.5 s.
- In a fork, the first snapshot of library state (0.12 s) still follows the check.
- A large edit confirms each executed task and each linked result once more before its commit.
