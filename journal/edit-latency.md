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

## First runs against ipykernel

`python -m benchmarks.kernel_overhead`: seconds, median (range) of five alternating runs on the idle machine, at 2a00148.
The kernel connects and starts its supervisor before the first cell, which took 0.169 s on a loaded machine without that.

| Cell | ipykernel | recell | Allowed | Verdict and cause |
| --- | --- | --- | --- | --- |
| Assignment | 0.008 (0.007-0.009) | 0.024 (0.020-0.025) | 0.029 | Met |
| Top-level loop | 0.703 (0.655-1.256) | 0.737 (0.707-1.293) | 0.793 | Met |
| Building a 64 MB frame | 0.057 (0.056-0.058) | 0.181 (0.172-0.290) | 0.256 | Met |
| `groupby` | 0.222 (0.219-0.225) | 0.251 (0.238-0.281) | 0.283 | Met |
| First cell of the kernel | 0.029 (0.025-0.037) | 0.075 (0.066-0.087) | 0.052 | **Missed.** The first snapshot of library state |
| Imports | 0.898 (0.840-1.290) | 1.184 (1.111-1.366) | 1.008 | **Missed.** Import hooks, intercepted calls and library snapshots |
| Loop over a function | 0.618 (0.605-0.639) | 0.723 (0.646-0.856) | 0.700 | **Missed.** Not isolated |
| `iterrows` | 0.573 (0.562-0.618) | 0.703 (0.656-0.946) | 0.670 | **Missed.** Not isolated; met in two earlier sets of runs |
| 100,000 dictionaries | 0.252 (0.190-0.274) | 0.464 (0.460-0.588) | 0.305 | **Missed.** Checking that no container is shared, then encoding |
| Writing 40 netCDF files | 0.652 (0.628-0.705) | 1.329 (1.238-1.463) | 0.840 | **Missed.** It imports Dask; uploading the files |
| Reading them | 0.130 (0.113-0.174) | 0.420 (0.347-0.469) | 0.175 | **Missed.** Intercepted calls explain about a third of the difference |
| Plot | 0.260 (0.217-0.331) | 0.542 (0.435-0.583) | 0.325 | **Missed.** Serializing the figure, after it is displayed |
