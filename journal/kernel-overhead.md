# The overhead of an ordinary cell

## Problem

A cell's first run may take 10% longer than in ipykernel, plus 20 ms, plus 2.7 s per GB of state written and 0.3 s per GB read.
At 2a00148, 8 of the 12 cells of `python -m benchmarks.kernel_overhead` missed that, and four misses had no known cause.

## Result

The target is still missed. Milliseconds in ipykernel and in recell, median of alternating runs on an otherwise idle 32-core EPYC
virtual machine. A miss is bold. In the last two sets the host was overloaded: the virtual CPUs waited for it for 57 s in 132 s, and
for 126 s in 198 s. On a quiet host, [01c8489 misses in 5 of the 12 cells](final-against-baseline.md#ordinary-cells).

| Cell | Before: 2a00148, 5 runs | Halfway: 101e6ad, 4 runs | b62a91d, 7 runs, busy host | 1dbae1c, 9 runs, busier host |
| --- | --- | --- | --- | --- |
| First cell of the kernel | 29, **75** | 28, 46 | 34, **65** | 36, **70** |
| Imports | 898, **1,184** | 879, **1,068** | 1,295, 1,354 | 1,430, **1,936** |
| Assignment | 8, 24 | 9, 22 | 11, 29 | 15, **47** |
| Top-level loop | 703, 737 | 656, 688 | 1,167, 1,294 | 1,194, 1,280 |
| Loop over a function | 618, **723** | 625, 693 | 1,054, 895 | 1,224, 1,289 |
| Building a 64 MB frame | 57, 181 | 59, **311** | 76, 166 | 87, **347** |
| `groupby` | 222, 251 | 246, 296 | 431, 343 | 314, 372 |
| `iterrows` | 573, **703** | 585, **686** | 964, **1,115** | 1,142, **1,364** |
| 100,000 dictionaries | 252, **464** | 228, 260 | 314, 323 | 361, **442** |
| Writing 40 netCDF files | 652, **1,329** | 665, **1,151** | 984, **1,398** | 1,249, **1,911** |
| Reading them | 130, **420** | 160, **345** | 167, **384** | 229, **503** |
| Plot | 260, **542** | 276, **505** | 348, **494** | 391, **644** |
| All cells | Not timed | 4,524, 6,021 | 6,800, 7,230 | 7,753, 10,448 |
| Starting the kernel | Not timed | 595, 788 | 755, 943 | 893, 1,124 |

Three runs of the earlier code (f7a999a) alternated with the last set, and the host delayed them less. Their medians in recell were
113 ms for the first cell, 1,468 for the imports, 684 for the dictionaries, 1,789 for writing, 583 for reading and 772 for the plot.

### Where the time goes

`--timeline` at b62a91d, median milliseconds added to ipykernel's time:

| Stage | Writing | Reading | Plot | First cell |
| --- | --- | --- | --- | --- |
| The cell's code under hooks and the filter | 225 | 133 | 23 | -12 |
| Hashing and reading values and files | 32 | 42 | 14 | |
| Serializing | 2 | 1 | 74 | |
| Saving, with two copies and fsync | 98 | 10 | 14 | 5 |
| Library state and versions | 26 | 7 | 13 | 2 |
| Lookup, settings, and the start of the engine | 23 | 19 | 19 | 38 |
| Sum | 406 | 212 | 157 | 33 |
| Measured; allowed | 414; 221 | 217; 48 | 146; 74 | 31; 23 |

- **Reading.** In 25 alternating runs, the cell's code took 116 ms in ipykernel, 138 with the in-process hooks, 150 with a supervisor
  that only passes the calls on, and 188 with their recording. Each file makes six calls that need recording, and the handler's profile
  is flat. Passing the calls on (12 ms), hashing 38 MB (12 ms) and the fixed cost of a cell (13 ms) would already use 37 ms of the 48.
- **Writing.** Most of this cell is xarray's import of Dask, which hooks and filter slow by 10% (below), and which loads recell's Dask
  adapter too. The writes themselves take 23 to 26% longer. Saving the files took 111 ms, where writing two copies with fsync took 86.
- **Plot.** The canonical encoder takes 31 ms for a figure of this kind once it is warm, and C pickle 7 ms. No reducer dominates.
- **Imports.** Hooks and filter add 10%, the first snapshot of library state 50 to 64 ms, and finding versions 15 to 21 ms. Pausing the
  collector saves about 150 ms.
- **`iterrows`** has no overhead in its code when both kernels share a core (below), and 27 ms around it. In alternating runs its code
  was nevertheless 10 to 14% slower in all three later sets. I did not find why.
- **The frame** misses when its save takes 200 ms instead of 80.

## Measuring a few percent on a shared machine

One pure-Python loop takes 0.56 to 1.2 s on these virtual machines, depending on their neighbours. A few alternating runs therefore
cannot resolve an overhead of 10%. Rivals that are **pinned to one core and run at the same time** meet the same
neighbours, and their thread CPU times can be compared:

| Work | CPU time |
| --- | --- |
| Top-level loop, function loop and `iterrows`: recell over ipykernel, median (range) of 9 pairs | 1.00 (0.98-1.02), 1.00 (0.84-1.04), 1.01 (0.98-1.04) |
| Importing numpy, pandas, xarray and pyplot with the collector off, mean of 5 | 967 ms |
| The same with one audit hook | +1.5% |
| With the tracer's in-process hooks, of which the import observer is three fifths | +5% |
| With those and the seccomp filter | +10% |

## Each change by itself

On a machine at a load average of 20 to 35, so the times are up to twice those of an idle one.

| Change | Its own measurement |
| --- | --- |
| The libraries that are imported before the notebook has data are exempt from cyclic collection | Full collections while building 100,000 dictionaries: 455 and 536 ms before, 68 ms after. ipykernel: 370 and 416 ms |
| A cell's small files are uploaded in batches | Median of 7. 40 files of 1 MB: 241 to 111 ms. 500 files of 20 kB: 895 to 55 ms |
| A line's cached columns are saved as views by name, and an empty callback registry as its signals | Encoder calls for a figure: 26,284 to 12,213. The overlapping columns had forced a second pass |
| The sentinels of a figure's unit callbacks are not searched for in all modules | 8 to 15 ms for each new figure |
| `load_dataset` fills no cache. Other reads are hashed again only if an earlier variable holds a cache | Hashing of arrays and files for 40 reads: 54 ms to 9 ms |
| Package metadata is read without waiting for the supervisor | One search for plugins among 195 distributions: 20 to 8 ms. Untraced, it takes 9 ms |
| Observed imports are classified once per importer, and metadata is read while the kernel is idle | Finding the versions behind the imports cell: 26 to 16 ms |
| The first cell keeps the GC session of the connection, and the kernel prepares hooks, formatters and the tokenizer while idle | One coordinator transaction, 5 ms, and about 10 ms of computing. A cell that arrives at once still pays the latter |
| Reads of `rcParams` have a wrapper of their own | 1.0 to 0.3 µs for each of a figure's 10,000 lookups |
| One audit hook instead of two | About 0.13 µs for each of 60,000 events in the imports cell and 30,000 in the plot. Not timed alone |

The encoder, in CPU milliseconds with one audit hook, median of 7 alternating runs:

| Version | Figure | 100,000 dictionaries | 10,000 dataclass instances | 10,000 small arrays |
| --- | --- | --- | --- | --- |
| Before | 48 | 130 | 115 | 142 |
| One `id()` per object, cached references, keys checked apart from values | 43 | 125 | 94 | 112 |
| Facts about a class once per payload, enum members as references | 35 | 119 | 64 | 95 |
| With the figure's adapters | 31 | 119 | 64 | 100 |
| C pickle, which is not canonical | 7 | 56 | 6 | 32 |

Two speed-ups that rely on CPython's layout were measured again, and stay. Without the large frame chunk, imports take 5% more CPU
time. Without reading ids from a list's memory, the dictionaries take 289 ms instead of 189.

## What did not work

| Attempt | Result |
| --- | --- |
| No audit hook | Not built. I expected the hooks to explain the loops, but a loop raises under 500 events. Doing without needs Python wrappers of `exec`, `eval` and `sys._getframe`, which change frames and tracebacks, to gain 1.5% of an import. |
| Keeping libraries frozen across later imports | `gc.freeze` cannot leave out the user's objects, so the new modules had to be scanned: 70 to 190 ms for Dask. A large import after the notebook has data now ends the exemption, and collections cost what they do in ipykernel. |
| `getcwd` and the engine's `stat` without the supervisor | A quarter fewer intercepted calls, and 188 ms against 184 for 40 netCDF reads. Those calls need no handler. |
| The supervisor on another core, without `SYNC_WAKE_UP` | 258 ms against 188 for those reads |
| Hashing 40 files of 1 MB on 4 or 16 threads | 39 and 67 ms against 14 ms on one |
| Testing each module for sentinels with `map(type, ...)` | 8 to 12 ms, as before |
| Answering a read before recording it | Not built. A write between the read and the supervisor's `stat` would give a stale answer. |
| Replying to the front end before the capture and the save | Not built. The next cell must wait for the capture, so a run of all cells gains nothing from that, and a cell that the user saw finish could be lost. |

## Defects found on the way

- A kernel read the installed versions once. After an upgrade it restored the old version's results, and saved the new version's under
  the old number. It now checks the library directories before each cell and each import of a package.
- An interrupt or error during the capture left the front end without a reply, and mutated values live under their old digests.
- `gc.get_objects` omits frozen objects, so freezing hid a local module's open file from the flush at the exit of `recell run`.
