# The kernel's share of the wait

## Problem

After the cell 9 edit with 40,000 files, restoring cells 1 to 8 takes 0.3 s, nearly all of it one listing and 40,000 `stat` calls.
The whole command took about 4.6 s. Profiles showed library imports and the notebook's own plotting as most of the rest.

## Imports

Whole command in seconds, on a quiet 32-core EPYC with 3 stores and 12 workers. Nine alternating runs each, with a warm client cache.

| Change, alone unless stated | Median | Range | Kept |
| --- | --- | --- | --- |
| None | 4.59 | 4.36-5.00 | |
| Collector paused during imports and capture | 4.58 | 4.09-5.09 | No |
| That, with `gc.freeze()` after imports | 4.35 | 4.02-4.67 | No: it also freezes the user's cyclic garbage |
| Restored imports on a thread that has no seccomp filter | 4.16 | 3.80-5.06 | Yes |
| Importing for later cells while tasks run | 4.64 | 4.14-4.86 | Yes, see below |
| All four | 3.94 | 3.70-4.85 | |

The example's tasks take only 0.3 s, so importing during them gains nothing there. With a 3 s task followed by a cell that needs
xarray and pyplot, the two cells took 3.26-3.40 s against 4.25-4.36 s (three runs each, loaded machine).
Pausing the collector did not help the capture of 100,000 small dictionaries either: 0.44-0.61 s against 0.44-0.50 s.

Two changes were not timed alone. Imports of the large scientific packages wait until a cell uses them. A figure is serialized once for
all of its variables, where `figure, (a, b) = plt.subplots(2)` had cost four serializations.

## The timeline of one edit

`python -m benchmarks.edit_overhead --timelines 5`: the main thread's median wall time, on an idle 32-core EPYC with 3 stores and
12 workers. This machine ran the plain script of cells 11 to 15 in 2.10 s, against 1.70 s on the machine of
[the comparison with the baseline](final-against-baseline.md), so the two pages' times are not comparable.

| Stage | ms | Limit, or what the time is |
| --- | --- | --- |
| Library imports | 1,668 | 1,500 in plain Python. xarray's `unstack` imports `dask.array`, which the earlier figure for imports omitted. |
| The cells' own code | 651 | Up to 600 in plain Python; mostly drawing the figure |
| Start-up, then the shell and tracer | 118, 154 | 144 to start Python and import IPython, asyncio, click, msgspec and uvloop |
| Interpreter start (twice, for the hash seed) and exit | 128 | 15 for each start |
| Connecting | 31 | A TLS handshake and one coordinator transaction |
| Input validation | 140 | 40,000 `stat` calls on 8 cores are estimated at 20. Fetching, decoding and naming the observations is serial. |
| Cell lookups | 82 | Sequential round trips, and the other stores' handshakes |
| Loading variables | 104 | Mostly the first snapshot of library state |
| Fingerprinting 1,000 tasks | 6 | 6 µs each |
| Dispatch, fork, execution, upload, replication and fsync of the tasks | 16 | The rest of their time is hidden behind the import of pandas |
| Fetching the results | 27 | 1,000 values to verify and load |
| Capturing state | 265 | The figure is the largest part: 44,000 objects, at 6.5 times the cost of C pickle |
| Saving seven cells | 107 | Two or three replicated, fsynced writes each, in sequence |
| Commit | 8 | One such write and one transaction |

The target of 0.89 s without imports is not reached. The cells' code and the start-up limit already take about 0.75 s of it,
and the engine's 1.2 s is spread over a dozen stages.

## Each change by itself

Seven rounds of alternating edits on that machine, with every answer checked. Overhead in seconds, median (range).

| Version | Overhead | Without imports |
| --- | --- | --- |
| Before these changes (a35813a) | 4.49 (3.98-4.77) | Not comparable: it did not time the imports inside cells |
| After them (1c16fcd) | 3.41 (3.25-3.75) | 1.80 (1.61-2.04) |
| Without pausing the collector | 3.69 (3.22-4.00) | 1.88 (1.60-1.98) |
| Without the large frame chunk | 3.52 (3.27-4.30) | 1.83 (1.67-2.24) |
| With `stat` in one process | 3.29 (3.21-4.07) | 1.81 (1.73-2.14) |
| With a commit after every cell | 3.29 (3.08-3.96) | 1.84 (1.68-2.02) |

The total gain is clear, although the later version also watches library state and observes imports. **No single one of the four is
larger than the noise of a whole edit.** The evidence for them, and for the others, is from narrower measurements on a loaded machine:

| Change | Its own measurement |
| --- | --- |
| The collector is paused during imports and capture. `gc.freeze()` then `gc.unfreeze()` promotes the survivors unscanned, and leaves them collectable. | Collector time per edit: 406 to 16 ms |
| One 512 KiB frame chunk. CPython maps and unmaps a 16 KiB chunk on every call that crosses the end of one. | `munmap` calls per edit: 7,182 to 259 |
| `stat` in up to 8 subprocesses | Validation: 175 and 212 ms before, 116 to 143 ms after |
| Commits wait 0.2 s for the next cell | Not isolated further |
| The supervisor starts while the shell is imported | Waiting for it: 112 to 13 ms |
| The encoder resolves each library class and function once, and writes attribute names and constants inline | A figure: 8.6 to 5.3 times the time of C pickle, without audit hooks |
| One scan of the loaded modules for all bare `object()` sentinels, without `id()` | A figure in the kernel, with the row above: 631 to 138-208 ms |
| The filter passes reads of library bytecode, marked by a reserved directory descriptor | Waits for the supervisor while importing: 1,534 to 726 |
| The ids of plain containers are read from a list's memory | 100,000 dictionaries: 173 to 130 ms |

`id()` raises an audit event. With the kernel's two hooks it takes 313 ns instead of 54, which profiles outside a kernel do not show.

## What did not work

| Attempt | Result |
| --- | --- |
| Importing the shell on a thread while cells are restored | Cells 1 to 9, 11 alternating runs: 0.81 s (0.71-0.92) without, 0.82 s with, and 0.78 s (0.72-0.90) with a 0.2 ms switch interval. Both need the GIL. |
| Exiting without finalizing the interpreter | 59 and 79 ms instead of 128 and 92. A module's open log file would lose its buffer. |
| Inlining floats and short strings in the encoder's loops | 6.5 to 6.3 times C pickle, within the noise |
| A C callable as the audit hook | No faster: raising the event is the cost |
| Looking for a sentinel in the payload's own modules first | A wrong guess. A figure's six sentinels belong to no module. |

Forking for the `stat` calls took 51 ms in a bare test. Subprocesses were chosen because a fork runs the handlers of OpenBLAS and of
user code, and is slow in a large kernel. A resident process with the libraries imported would remove half of the wait, but the
kernel would no longer be fresh; it was not built.

## 1,000 edits

`python -m benchmarks.edit_distribution --users 16`, 40,000 files, every answer checked and exactly 1,000,000 executions:
median 6.23 s, p99 9.51 s, maximum 9.83 s. Without imports: 3.54, 5.97 and 6.35 s. The 16 kernels, 12 workers and 3 stores shared
32 virtual CPUs, so this is the distribution on a busy machine. One user's p99 would take an hour and was not measured.

## Moving work off the main thread

"Without imports" now subtracts the imports' time in plain Python. The figures above subtract each edit's own, which is longer.

Nine checked edits per version, in three alternating rounds on the idle machine. The plain script took 2.1 s, and its imports 1.36 s.
The later version also has the changes of [kernel-overhead.md](kernel-overhead.md) up to that commit.

| Version | Overhead, s |
| --- | --- |
| f7a999a | 3.78 (3.47-3.98) |
| de3d36f | 3.26 (2.91-3.97) |
| That, with input files checked in the kernel's process | 3.53 (3.11-3.90) |
| That, with the interpreter's finalization | 3.42 (3.05-4.08) |
| That, with OpenBLAS's default spin | 3.34 (3.03-3.87) |

All ranges overlap, so the evidence for each change is again its own stage, on a loaded machine:

| Change | Its own measurement |
| --- | --- |
| A subprocess decodes and checks the record of 40,000 observations. If some cell has never executed, the shell starts meanwhile. | Validation and shell start: 340 to 180 ms |
| Exit without destroying modules, unless a file is open for writing | Interpreter start and exit: 200 to 125 ms |
| `OPENBLAS_THREAD_TIMEOUT=22`. numpy and scipy each start 31 threads, which spun for 0.1 s. | Their CPU time: 5.3 to 0.1 s. No measured gain in one user's wait. |
| One lookup for both phases | A miss: three round trips to one, about 2.5 ms each cell |
| A cell's small files join its one write | 20 and 12 ms in sequence, to 24 ms |
| Reading the shell's settings no longer imports its lazy magics | The executor's start: 17 to 8 ms |

The exit's test found lost data. A file that a local module held open was never flushed, because the audit hooks keep it alive through
finalization. Such files are now closed explicitly. Two mistakes followed: without `gc.freeze()`, IPython's exit handler collected for
0.25 s, and `gc.get_objects()` omits files that an import has frozen.

### The bound, and the rest

`edit_overhead --edits 5 --timelines 3` at 5439179, idle machine: overhead 3.71 s (3.23-3.77), or 2.31 s without the plain imports' 1.40 s.
The plain script with IPython imported, no garbage collection and no finalization took 1.70 s (1.62-2.21). That bounds one fresh process,
and the target leaves 0.7 s above it. The instrumented edits took 3.39 s:

| Stage of the main thread | ms |
| --- | --- |
| Library imports | 1,750 |
| The cells' own code | 564 |
| Start-up; shell and tracer; interpreter start and exit | 216; 182; 94 |
| Capturing state; loading variables, with library snapshots | 182; 92 |
| Saving seven cells; commit | 104; 8 |
| Input validation; cell lookups; connecting | 62; 54; 42 |
| Fingerprinting, waiting for and fetching 1,000 tasks | 36 |

All threads were idle for only 165 ms of that, and the I/O thread ran for 104 ms: the wait is Python code under one GIL.
A sampling profile had no function of recell above 60 ms.

Alone and without the collector, the imports take 1.15-1.27 s. Per-module timings put the hooks and the I/O thread at 14 to 21% more.
The remainder appears soon after the cold run, and is probably the virtual machine's first touch of memory. In one comparison, an edit then took 3.47 s with
0.85 s of system time, and 3.02 s with 0.47 s after another process had touched 1 GiB. Later rounds showed no such difference (2.99-3.26 s).
Two CPUs, or one BLAS thread, changed nothing.

### Rejected

| Option | Result |
| --- | --- |
| Importing later cells' libraries during each save | Idle time 214 to 190 ms in six alternating runs, and an interrupt could no longer cancel a save |
| Faulting in Python's heap on another thread, or with huge pages | About 0.09 s less system time in the plain script. It replaces the arena allocator through ctypes. |
| Running the next cell on a value that is not saved yet | Not built. It gains at most the 104 ms of saves, and the value may lose a race (P3). |
| A second kernel that imports the later cells' libraries, then takes over from the checkpoint | Not built. The timeline suggests 0.4 s, which still misses the target. State that cannot be observed would be lost within one run. |

A wrong guess: on the loaded machine the target looked nearly met. The plain script is a third slower there, and its imports are what is subtracted.

## Importing while the kernel waits

On 43 machines, the archive's edit through the task API took 4.5 to 4.8 s, of which about 1.2 s was its tasks and 0.4 s
the check of its files. The kernel was idle during both, and imported libraries before and after them. Imports for later
cells ran only while a finished cell's tasks were pending, but a cell usually waits inside `result()` or `compute()`.

They now also run inside those waits, and while workers check files. With a task of 1.2 s followed by a plot, the command
took 2.98, 3.08 and 3.16 s against 3.35, 3.41 and 3.50 s, alternately on a loaded machine. That is the whole import of
pyplot. I did not time the overlap with the check.

An import inside a cell must not enter that cell's record, or an upgrade of matplotlib would rerun a cell that only
waited. The observers are switched off for it, so it is skipped if they could miss something: the cell has a thread or a
callback, has changed a library, uses an unaudited one or is inside `catch_warnings`.

Little else was needless. recell's own modules take 0.10 s to import and IPython 0.04 s. xarray takes 0.45 s before the
first task, and makes `dask.array` load for 0.4 s after the last one. The second could also fill the wait, but no record
says that the cell will need it, and a wrong guess would cost as much as it saves.

## The archive's edit, from exec to exit

One edit of 2,400 small files in xarray, sampled at 250 Hz on a machine at load 40. It took 2.7 s:

| Stage | ms |
| --- | --- |
| Start-up and connecting | 220 |
| Restoring three cells, with the check of local files | 80 |
| Starting the shell and the tracer | 70 |
| Importing Dask, SciPy and xarray | 920 |
| The first snapshot of library state, and loading variables | 80 |
| Building, translating and submitting the graph | 330 |
| Importing pyplot, while the tasks run | 460 |
| Drawing the figure | 160 |
| Capturing and saving three cells; exit | 110; 40 |

Half of it is imports, and recell's own frames are a tenth of those, the reading of bytecode included. What can change is
which imports happen and whether they overlap a wait. Each change by itself, alternately on the loaded machine:

| Change | Measurement | Without | With |
| --- | --- | --- | --- |
| Imports during a check use the predicted state | xarray edit on a FUSE mount, with 1.5 s added to the check; four runs | 3.96-4.36 s | 3.17-3.36 s |
| xarray's type check does not import `dask.array` | Task edit, CPU time, median (range) of five | 2.07 s (1.70-2.15) | 1.80 s (1.67-1.88) |
| A cell's observations are sorted once | 40,000 observations, best of seven | 113 ms | 53 ms |

**The predicted state.** The check belongs to cell 2, and the edited cells name only `seasons`, which cell 3 makes. So the
check's wait imported pyplot, which the wait for tasks could have hidden, and xarray and Dask overlapped nothing. The kernel
now applies the latest saved records of the cells in between, unchecked, and imports the modules of the variables there, in
the order in which they will be needed. It imports only from deferred packages that the notebook has already imported, and
stops at a record that changes a setting or a library. The last checkpoint would have been a cheaper source, but a
colleague's first edit has none.

**The type check.** The first attempt skipped the import while `dask` was absent from `sys.modules`, and gained nothing:
xarray imports `dask.base` for another check. That one is duck-typed, so it stays.

### 40,000 files

An edit of one member took 2.5 s in xarray. The archive's size costs it the check, 0.15 s on a local disk, and little else.
The task edit also spends 0.1 s to load the list of 40,000 Refs and to describe it after the cell.

An edit of all members took 4.0 to 4.3 s with tasks, of which 1.9 s waits for 41,000 tasks on 12 slots. In xarray it took 6.7
to 8.0 s, nearly all of it the client's CPU time: 3.3 s to translate the graph and confirm its saved blocks, and 0.4 s
for Dask to build the reduction.

### Rejected

| Option | Result |
| --- | --- |
| A switch interval of 0.3 ms, so that the I/O thread gets the GIL during imports | 40,000 tasks: 3.7-4.3 s against 4.0-4.3 s. In xarray: 6.9-7.8 s against 6.7-8.0 s. |
| Merging round trips | Not built. A trace shows about 50 in series, which is 0.1 s at 2 ms each. |
| Pausing the collector for longer | Not built. It runs for 35 ms in a small edit, and for 260 ms in one of 40,000 files. |

A trap in measuring: a checkout under `PYTHONDONTWRITEBYTECODE` compiles recell in every run, for 0.5 to 0.8 s of CPU time.

## After exchanges and forked kernels

Three alternating runs of `edit_overhead --files 20000 --edits 5` on an idle machine with 32 cores; medians of five edits, in seconds.
The host delayed the processors of the newer commit's third run by 47 s in all.

| | 0.3.0 | 1577f392 |
| --- | --- | --- |
| Edit | 3.32, 2.96, 3.32 | 1.66, 1.73, 2.21 |
| With only the engine preloaded; with nothing | | 2.36, 2.39, 3.03; 2.61, 2.61, 3.40 |
| Unchanged (one run each) | 1.17, 0.98, 1.00 | 0.32, 0.29, 0.39 |

[time-breakdown.md](time-breakdown.md) has the same edit on 400 workers.
