# The kernel's share of the wait

## Problem

After the cell 9 edit with 40,000 files, restoring cells 1 to 8 takes 0.3 s, nearly all of it one listing and 40,000 `stat` calls.
The whole command took about 4.6 s. Profiles showed library imports and the notebook's own plotting as most of the rest.

## Options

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

## First runs against ipykernel

`python -m benchmarks.kernel_overhead`: median seconds of five alternating runs, on a shared 32-core machine at load 27 to 50.

| Cell | ipykernel | recell | Allowed |
| --- | --- | --- | --- |
| Assignment | 0.009 | 0.025 | 0.029 |
| Top-level loop | 0.705 | 0.728 | 0.795 |
| Loop over a function | 0.558 | 0.625 | 0.634 |
| Building a 64 MB frame | 0.474 | 0.580 | 0.714 |
| `groupby` | 0.675 | 0.549 | 0.781 |
| First cell of the kernel | 0.014 | 0.169 | 0.035 |
| Imports | 0.853 | 1.456 | 0.958 |
| `iterrows` | 0.391 | 0.569 | 0.469 |
| 100,000 dictionaries | 0.314 | 0.655 | 0.374 |
| Writing 40 netCDF files | 0.747 | 1.467 | 0.945 |
| Reading them | 0.133 | 0.245 | 0.178 |
| Plot | 0.237 | 0.609 | 0.299 |

The last seven miss. Profiles attribute the dictionaries and the plot to the serializer, and the written files to uploading them.
The first cell connects and starts the tracer. Trapped system calls (imports, reads) and audit hooks (`iterrows`) are the
suspected causes of the others, and were not isolated.
