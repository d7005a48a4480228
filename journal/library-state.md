# Observing library state

## Problem

Library state was recognized by function name. `library.calibrate(3)` and the removal of a patching import gave stale answers.
The hard part is the opposite error: libraries change their own memory on almost every call, and each such change that counts as
state reruns all later users of the library.

## Finding changes

| Option | Outcome |
| --- | --- |
| Hash module data after each cell, as for local modules | Not built: much of it is unserializable, and restoring replaces singletons with copies. |
| Chain all cells that use an unknown library | Sound, but an edit replays every earlier user. Kept only for state that cannot be read. |
| Skip containers named like caches | Rejected for unknown libraries: it is the name heuristic again. |
| Compare the data segments of extension modules | Not built: it misses the heap, and reference counts change them. |
| Snapshot the object graph and compare addresses | Chosen. `gc.get_referents` over 48 objects gives one byte string to compare. |

CPU time on a machine with a load average near 40 on 32 cores, single runs of the first version:

| Watched | Objects | Import | Snapshot | Comparison |
| --- | --- | --- | --- | --- |
| xarray, netCDF4 and their dependencies, audited | 1,991 | 2.6 s | 42 ms | 2.9 ms |
| sympy, unaudited | 43,011 | 0.5 s | 239 ms | 13.5 ms |
| xclim, cartopy, rioxarray, geopandas and their dependencies, unaudited | 128,053 | 12.9 s | 1,113 ms | 46 ms |

Filtering audited namespaces by type in C took the snapshot of xarray, Dask and matplotlib from 99-101 ms to 49-60 ms, with three
audit hooks installed; `id()` raises an audit event. At normal priority the final code takes 27-29 ms for that snapshot and
2.4-2.8 ms for a comparison (3 runs, load average 49). A cell that uses only the core stack compares just those packages, and one that
reaches no module compares nothing.

## Telling caches from state

The docstring examples of 16 packages were executed with the comparison after each, about 4,800 examples in all.

- Watching everything is unusable for some: 72 of MetPy's 89 examples changed pint's caches, and 41 of xclim's 78 changed numba's.
  Those packages are now audited, like numpy. For packages such as cartopy and pint the evidence is thin, 6 examples each, and
  the statelessness of native code is assumed, not measured.
- With only public data counted, numpy, pandas, xarray, SciPy, Dask and scikit-learn changed about 30 locations, nearly all during a
  lazy import. Changes by imports are therefore committed separately.
- That separation had a cost. xclim imports a module inside `with units.context(...)`, so the temporary context was committed and
  then undone, and later indicator cells reran. I first blamed MetPy's import; a log of commits showed the context. Changes to
  audited packages now stay uncommitted across an import in the middle of a call.
- A list of exceptions was not enough. The examples never kept a file open, so they missed xarray's `REF_COUNTS`, and public notebooks
  then reran up to 7 cells after one edit. Containers of inner modules now count only if listed.

## Restoring

A change is a patch on an object that is named by its path from a module. A live path was my first guess; it breaks when the library
later replaces an object on it. Each step now also names the cell after which it held. Variables use the same addresses, so
`from library import CONFIG` and `library.attach(options)` stay aliases. They also carry a copy, because `load_checkpoint` applies no
patches.

Test cases found what the snapshot alone misses: generators held by a library, views of its arrays, weak registries, cached
singletons, and an accessor that xarray's plugin scan imported. Rebuilding an unsaved value also repeated its cell's library calls on
top of later state. That replay now runs with the later changes undone.

## Not built

- Dropping an old instance's dependency on a redefined class of the same name. It is the part of the engine where both earlier fuzzer
  findings were, and it explained few of the needless executions in later campaigns.
- Restoring a cell that only sets a numpy print option after an earlier one changed. It needs every setter wrapped, because setting
  the present value leaves no trace, and it saves only that cell.
