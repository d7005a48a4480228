# Where the time goes

**The question for many machines.** On 32 cores with a local disk, an edit is mostly the client's fixed cost. Is that still so with 400
workers, 16 store nodes and the inputs on a shared file system, where each `stat` is a round trip and some machine is always late?
One machine cannot say: 400 workers would share its cores, and its file system has no latency.

## Method

79 virtual machines with a tunnelled network, a round trip of 2 ms or more, and processors that differ by up to 2×: 400 one-slot workers on 50
machines of 8 cores, 16 store machines of 2 cores, 9 for MooseFS, and 4 login machines of 8 cores. **The counts are those of the full job,
and the bytes are not:** 40,000 files, but 1.4 GB of them for the heatwave notebook and 60 GB for the archive, where the full job reads 6 TB.
A machine has 32 GB of disk. Every answer was checked, except in the runs under a profiler.

`benchmarks.time_breakdown` merges three logs: each worker's spans (fetch, execute, save, file check), with the kernel's run and run-queue
times of the task process; each machine's CPU, network and disk counters, ten times a second; and the client's report. A machine has finished
a phase when its last span ends. Shares are of all 400 workers' time, from the phase's first span until 90% of its machines have finished.
"Saving" means that a worker has nothing to do but wait for a commit, so it is a kind of waiting.

The limits come from bare loops on the same 50 machines, with 32 threads each:

| Bare loop over 40,000 files | Median machine | Slowest |
| --- | --- | --- |
| `stat`, with empty caches | 3.1 s | 8.6 s |
| `stat` again, 8 s later | 0.65 s | 1.0 s |
| Reading the heatwave files | 3.1 s | 3.7 s |
| Reading the third of each archive file that the notebook uses | 29 s | 30 s |

An edit's limit is the sum of four steps that depend on each other: 1.1 s until MooseFS shows every earlier write
([fresh-file-status.md](fresh-file-status.md)), 0.65 s of `stat`, the affected tasks' CPU time over 400 slots plus 0.1 s to grant and
commit them, and the cells' own code (0.7 s for the heatwave notebook, 0.4 s for the archive). Imports fit into the first two.
Cells may not run before the check ends ([why](bugs/cells-executed-on-unchecked-inputs.md)).

## Before: ef04e81d

Times are seconds since the command's start. Each row is one run; the first column has the range of all runs.

| Job: wait, and limit | Phase | First | 50% | 90% | Last | Workers until 90% | One request: p50; p99 | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Heatwave edit: 6.0 s** (5.2 to 7.7, 11 runs). **Limit 2.6 s** | Check | 1.16 | 1.71 | 2.79 | 3.60 | 3% checking, 97% idle | 0.39; 2.0 s | Slower machines with equal shards. A second attempt began only after 1.2 to 2.2 s. |
| | 1,000 tasks | 3.36 | 3.80 | 3.81 | 3.82 | 2% computing, 2% blocked, 33% saving, 63% idle | Lease 22; 133 ms. Commit 324; 380 ms | No tail: all wait for one commit. |
| | Cells 11 to 15 | 3.82 | | | 6.03 | Idle | | The client alone: imports, the plot, and saving cells one at a time. |
| **Archive edit, tasks: 8.2 s** (7.4 to 9.7). **Limit 2.4 s** | Check | 1.18 | 1.58 | 2.83 | 5.14 | 3% checking | 0.32; 3.0 s | As above. The last attempt had been superseded. |
| | 40,000 tasks | 3.11 | 6.17 | 6.19 | 6.20 | 6% computing, 4% blocked, 1% fetching, 63% saving, 26% idle | Lease 25; 156 ms. Commit 0.85; 1.26 s | The last 3,600 tasks were submitted only after the first commits. |
| **Archive edit, xarray: 8.4 s** (7.8 to 12.6). **Limit 2.4 s** | Check | 1.18 | 1.96 | 2.94 | 4.80 | 4% checking | 0.70; 3.5 s | As above |
| | 633 tasks | 4.19 | 5.90 | 6.15 | 6.54 | 8% computing, 1% fetching, 3% saving, 86% idle | Lease 128; 309 ms. Commit 30; 159 ms | Waiting for the client, which submitted over 1.7 s. |
| **A group's day: median 8.2 s**, maximum 14.8 (167 edits, 2.4 a second). **Limit 2.4 s** | All | | | | | Checks 13%. The tasks' map: 3% computing, 48% saving, 46% idle | Check 0.47; 2.6 s. Commit 1.0; 2.3 s | The MooseFS master sent 204 MB/s. |
| **150 edits within 10 s: 144 s**, median 125. **Limit 19 s** (600 CPU-seconds on 32 login cores) | 390,000 tasks | 9.5 | 138.0 | 138.2 | 138.3 | 3% computing, 42% fetching, 45% saving, 7% idle | Fetch 37; 1,147 ms. Commit 1.8; 21 s | Waiting for the store nodes, which sent 140 GB that workers had cached. |
| **Heatwave first run: 26 s. Limit 5.5 s** (the bare read, 334 CPU-seconds of tasks, and the client's 1.5 s) | Reading | 2.63 | 13.52 | 13.54 | 13.71 | 6% computing, 90% blocked in the file system | Lease 0.14; 1.6 s | No tail |
| **Archive first run, tasks: 53 s. Limit 30 s** | Reading | 2.24 | 43.99 | 44.31 | 44.89 | 7% computing, 82% blocked in the file system, 4% saving | Lease 0.30; 5.7 s | No tail. The chunk servers sent 62 GB. |
| **Archive first run, xarray: 128 s. Limit 30 s** | Opening | 8.47 | 38.45 | 38.50 | 38.63 | 29% computing, 6% without a core, 62% blocked | Task 258; 763 ms | No tail |
| | Reading | 68.07 | 97.12 | 97.15 | 97.16 | 6% computing, 34% blocked, 8% fetching, 31% saving, 20% idle | Commit 0.47; 3.1 s | The client worked alone from 43 to 68 s. |
| | Filtering | 74.39 | 115.98 | 116.69 | 122.29 | 16% computing, 28% blocked, 44% saving | Commit 2.6; 12 s | Waiting for commits |

During a heatwave edit, the store machines used 13 to 18% of their CPU, the workers' machines 3 to 5%, and no disk was busy for more than 2%
of the time. The only traffic was 100 MB from the MooseFS master, about 40 listings of the directory. In the burst, the store machines used 69%
of two cores, which is all that one process gets, and each sent 67 MB/s.

### What it changed in my mind

- I expected the client's imports to dominate, as on one machine. **A preload server gained nothing here:** the imports were already hidden in the check.
- Machines mostly wait, so the work is in coordination: the check's tail, commits, and the order of the client's steps.
- The edit was slower than 0.2.0's 4.3 s on similar machines, which executed cells during the check.
- The burst was not a slowdown but a collapse, six times the target. See [overload-locality.md](overload-locality.md).
- An overloaded file system quarantined workers 46 times during the first runs, although none was sick.

## After: 9ff69556

**The second question.** Do the changes that this table led to, each measured alone on one machine, remove the check's tail and the
collapse on real machines, and what is slowest then?

These are other machines of the same sizes, with new data. The two commits were **not alternated** on them, so a small difference means
nothing: the archive's reading tasks took 7% more CPU time here, its counting tasks 48% more, and the heatwave's counting tasks 34% less.

| Job: wait (before), and limit | Phase | First | 50% | 90% | Last | Workers until 90% | One request: p50; p99 | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Heatwave edit: 4.8 s** (4.0 to 5.2, 10 runs; was 6.0). **Limit 2.6 s** | Check | 1.16 | 1.65 | 2.37 | 3.51 | 4% checking, 96% idle | 0.43; 1.8 s | Slower machines. Second attempts began at 1.95 s, and the last two spans had been superseded. |
| | 1,000 tasks | 2.54 | 2.78 | 2.79 | 2.79 | 2% computing, 1% blocked, 25% saving, 71% idle | Lease 19; 42 ms. Commit 153; 184 ms | No tail |
| | Cells 11 to 15 | 2.79 | | | 4.78 | Idle | | The client alone. The plot's cell takes 0.7 to 1.1 s. |
| **Archive edit, tasks: 8.7 s** (8.6 to 10.0; was 8.2). **Limit 2.4 s** | Check | 0.26 | 1.62 | 1.72 | 1.86 | 5% checking | 0.43; 0.68 s | No tail |
| | 40,000 tasks | 2.29 | 6.38 | 6.39 | 6.40 | 6% computing, 3% blocked, 1% fetching, 73% saving, 16% idle | Lease 38; 118 ms. Commit 1.5; 1.9 s | Waiting for commits |
| **Archive edit, xarray: 7.0 and 7.4 s** (was 8.4). **Limit 2.4 s** | Check | 0.31 | 1.63 | 2.02 | 5.82 | 5% checking | 0.46; 0.94 s | Not examined; the tasks did not wait for it |
| | 633 tasks | 2.86 | 4.75 | 4.94 | 5.10 | 5% computing, 2% fetching, 3% saving, 89% idle | Lease 75; 267 ms. Commit 52; 149 ms | Waiting for the client |
| **A group's day: medians of 10.5 to 18.4 s** on the four login machines, maximum 31 (129 edits, 2.0 a second; was 8.2) | 379,000 tasks | | | | | 5% computing, 3% fetching, 64% saving, 25% idle | Check 0.52; 2.7 s. Commit 3.2; 6.1 s | Store processes were saturated for part of the minute. |
| **150 edits within 10 s: 78 s** (was 144), medians of 50 to 64. **Limit 19 s** | 343,000 tasks | 4.9 | 73.8 | 73.8 | 73.8 | 5% computing, 6% blocked, 5% fetching, 73% saving, 10% idle | Fetch 2; 433 ms. Commit 2.5; 7.4 s | Store processes were saturated. They sent 15 GB. |
| **Heatwave first run: 30 s** (was 26). **Limit 5.5 s** | Reading | 3.39 | 17.34 | 17.36 | 17.37 | 4% computing, 90% blocked in the file system | | No tail |
| **Archive first run, tasks: 64 s** (was 53). **Limit 30 s** | Reading | 3.08 | 52.56 | 52.97 | 56.79 | 6% computing, 86% blocked, 5% saving | | |
| **Archive first run, xarray: 183 s** (was 128). **Limit 30 s** | Opening | 11.06 | 51.14 | 51.21 | 51.32 | 9% computing, 83% blocked | | No tail |
| | Filtering | 73.77 | 176.19 | 176.21 | 176.23 | 4% computing, 19% blocked, 4% fetching, 56% saving, 17% idle | | Waiting for commits |

The bare loops were not repeated, so the limits are those of the first machines. The heatwave edit is now within twice its limit. Quarantines
of healthy workers fell from 46 to 21. **The group's day and all three first runs got worse,** and I did not find out how much of that is the machines.
On one idle machine, a burst of 129,000 tasks costs the store nodes no more with the new index than just before it
([figures](overload-locality.md#on-real-machines)). The write logs and the profiles came earlier, and were measured alone at 10 to 19% more CPU
time per publish and at up to 4% of a no-op map.

The xarray first run's 55 further seconds are not in its tasks, whose CPU time fell by half. The chunk servers were at 91% CPU while the files were
opened (13 s). Later one store machine stayed at 71 to 81% CPU for 40 s while the others nearly idled, and 6,500 commits waited for up to 76 s (35 s).
It logged no warning, and no profile or full log of that time was kept.

## What stands in the way

| Job | Obstacle | Measurement |
| --- | --- | --- |
| Heatwave edit | 1.1 s of waiting for MooseFS, and the client's cells, which may not overlap the check | 2.0 s follow the last task. About 1.0 s of the run is the cells' own code, 0.6 s capturing and saving them. |
| Large edits, the day and the burst | A store process's CPU time per small task: two lookups, a reservation, a blob and an entry, each written twice | The store machines used 4.5 ms of CPU per task in the burst, tunnels and etcd included. In two nodes' profiles, the largest part is the queue's tick (8%), and no other part of the event loop has over 5%. These machines had one store process; a larger one now runs several. |
| xarray edit | The client builds and submits the tiles' tasks on one core | Workers are 89% idle for 2.1 s. |
| First runs | The file system's requests per file | Tasks are blocked for 83 to 90% of the time, and the reading tasks take 1.7 to 3.8 times the bare read. [They were counted afterwards](file-system-requests.md). |
