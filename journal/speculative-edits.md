# Checking the inputs before the edit, or beside it

## Problem

In a group's day, a small edit waited 2.4 s for the check of 40,000 files before its first task started ([group-day.md](group-day.md)).
On MooseFS the check cannot begin until 1.1 s into the run. It then takes 1 s alone, and about twice that when it has to wait for
other users' check. Only imports overlapped it, and almost every check finds no change.

The 1.1 s cannot be skipped for old files. An overwritten file shows its *old* times for that second, so it looks exactly like one
that has not changed for years. The wait can only be hidden.

## Design

`recell run` restores the cell on the assumption that its files are unchanged, and lets nothing leave the process until the check
confirms that (`notebook/speculation.py`). Otherwise it replaces its process, so there is nothing to roll back.

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| How does a cell's effect wait? | The supervisor holds every intercepted call that is not a read. | Audit events alone miss native code. Denying the call and restarting would hit every notebook that saves a figure. |
| What if the held call keeps the GIL, which the check needs? | Heartbeats stop, the call fails after 0.5 s, and the run restarts. | A check in another process needs its own connections, and has to hand back 40,000 stamps. |
| How does a task's effect wait? | Its worker denies it, and the client submits the task again after the check. | Holding it needs a path from the client to the worker, and blocks a supervisor that other tasks share. |
| What about a task that writes after an hour? | Once the files are confirmed, tasks that make no progress for a second are submitted again. | Letting it be denied wastes the hour. |
| Which of several saved executions is assumed? | The newest, unless the notebook's last run used another. | Always the newest would restart every edit after an input is reverted. |
| Jupyter | The kernel only imports during the check. | It cannot replace its process. |

## Measurements

`python -m benchmarks.archive` on MooseFS, on one quiet 32-core machine with 3 stores and 24 workers, at f022481. "Before" is that
commit with speculation disabled, so it still imports during the check. That path stays in the product, for restarts. Each figure is
the median of five edits of all members, the versions alternate, and every answer was checked.

| Edit | Before, s | Beside, s |
| --- | --- | --- |
| 2,400 files, xarray | 2.61, 2.48, 2.54 | 2.36, 2.68, 2.56 |
| 2,400 files, tasks | 2.25, 2.17, 2.24 | 2.00, 2.23, 2.16 |
| 40,000 files, tasks | 4.55, 5.08, 4.83 | 4.12, 4.15, 3.93 |

The cluster was restarted for each five, and the slowest of those with 40,000 files took 8.4 to 8.9 s before and 7.5 to 7.7 s beside.

I expected up to 2 s. The gain is 0.7 s, and none for a small archive, because the "wait for the check" was mostly imports, which
speculation only moves. The cost is a restart if a file did change: 2.87 s (2.51-3.07) against 1.65 s (1.49-1.97), for five edits of 300 files at load 60.

Other changes, each by itself, alternately on a loaded machine:

| Change | Without | With |
| --- | --- | --- |
| The kernel imports during a check. Run All in a new kernel, five runs: | 3.95 s (3.73-4.02) | 3.55 s (3.20-3.80) |
| The kernel limits the spinning of OpenBLAS, as `recell run` did. Its CPU time, median of four: | 5.13 s | 4.02 s |
| A switch interval of 0.5 ms during imports; rejected | 2.42 s (2.19-2.61) | 2.81 s (2.30-2.91) |

## What was wrong in the first version

A review of 9e0410e reproduced four faults, which ccc89b5 fixed.

1. **A wrong result was saved.** I had argued that a record is valid for its key whatever the check finds, as if the file had changed
   just after it. But a replay or a reopened handle reads the *new* file for a variable with the *old* identity. That record was
   restored once the file changed back. Records are now published after the check, and a lost race restarts the run.
2. Holding one thread's write made another thread's timeout expire, with no input changed. Starting a thread now waits.
3. A thread that outlived its cell printed an outdated value. The same rule covers it.
4. Interval timers and resource limits survive `exec`. Setting them now waits.

Three gaps remain. A cell's own clock advances while it waits, so a loop with a time budget does fewer steps, and `asyncio.wait_for` can
expire. Native code can crash on outdated values before the check ends; each version of a notebook therefore speculates once. And effects that
need no intercepted call are not held: a signal sent from C, or a use of a descriptor that the kernel had before the check.
[A later review](speed-work-review.md) closed that gap for pipes opened by name and for the open files of task processes.

## A suspected loss of overlap

On real machines with MooseFS and an emptied inode cache, the xarray edit of 2,400 files took 2.8 to 2.9 s at 5b8a27d and 3.3 to 4.0 s at
dc9ca96. The time outside cells rose from 0.45 s to between 1.1 and 1.7 s, which suggested that imports no longer overlapped the check.

They still do. Commit ccc89b5 moved the imports for cell 5 from the save of cell 4 to the gap after it, which no cell's `wall_s` includes.
Timelines of both versions have the same imports in the same order, also when the check is delayed by 1.2 s. The table has medians of ten
alternating edits on one machine, with MooseFS, a grid of 8 by 8, 8 workers, warm caches and a load near 70. "Later" is main after ce821cb.

| Files | Version | Wall time, s | Client CPU, s | Cell 4, s | Cell 5, s | Outside cells, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,200 | 5b8a27d | 3.11 (2.68-4.89) | 2.44 | 0.99 | 1.26 | 0.37 |
| 1,200 | Later | 2.89 (2.54-3.98) | 2.35 | 0.22 | 1.12 | 1.24 |
| 2,400 | 5b8a27d | 3.90 (2.69-4.91) | 2.61 | 1.02 | 1.63 | 0.46 |
| 2,400 | Later | 3.73 (2.51-4.34) | 2.42 | 0.24 | 1.55 | 1.10 |

So the longer total was not reproduced. A slower client would explain it, because the edit is bound by one core: in the second set of
real runs, cell 1 took 19% longer, the plot 32% and the peer 10%. Only alternating both versions on the same machines can confirm that.

## Where the rest of a small edit goes

An xarray edit of 2 members of the 40,000 files at load 36, which took 3.04 s and 2.81 s of CPU time:

| Stage of the main thread | ms |
| --- | --- |
| Python and recell's imports; connecting | 150; 40 |
| Cell 1, with the import of the shell | 200 |
| Cells 2 and 3: fetching and assuming 4.4 MB of observations | 170 |
| Cell 4, mostly importing Dask for its options | 240 |
| Importing SciPy, xarray and `dask.array`; loading variables | 1,030 |
| Building and submitting the graph | 100 |
| Importing pyplot, while the tasks run. The check ends here, at 2.15 s. | 610 |
| Capturing and saving cell 5 | 90 |
| The plot; its capture and save; the commit | 290; 45; 20 |

The edit is bound by one GIL. Library imports hold it for 53% of the samples, the check for 10%, recell's imports for 5% and the first
snapshot of library state for 3 to 6%. No module of recell takes over 2.1 ms to import. A plain script with the same imports and plot is
the roofline: 1.76 to 1.93 s of CPU time, alternating with edits of 3.05 to 3.18 s.

| Not built | Why |
| --- | --- |
| Skipping or caching the docstrings that Dask, matplotlib and SciPy build on import, about 10% | It changes the libraries. |
| Reading the installation ahead on a local disk. With an empty page cache, the imports took 0.2 to 1.1 s longer. | It helps only a machine's first run. |
| Importing xarray only at the statement that names it, so that a map starts first | The import would follow the cell's own changes, unlike in a fresh run. |
