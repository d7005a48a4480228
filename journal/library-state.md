# Observing library state

Changes are no longer written back, only detected: see [replay-policy.md](replay-policy.md).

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

This was the first design; [a later section](#reversing-the-default-for-audited-packages) replaces its default.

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

## Reversing the default for audited packages

Counting only public data gave stale answers: `np.polynomial.set_default_printstyle`, `STR_NA_VALUES.add` or a Dask `Dispatch`
registration inside an expression was lost, and could pass between tasks. Now all data is state unless it is a listed cache.

| Option | Outcome |
| --- | --- |
| List each package's state, and watch only that | Not built. It is the cheapest, but a new release gives stale answers. |
| Recognize the memo pattern in source | Not built. `logging.getLogger` has that pattern, and its results are state. |
| List the caches, and watch the whole object graph | 118,557 objects for the climate and plotting stack, and dozens of lazily filled attributes in nested instances. |
| List the caches, and watch instances only in modules | Chosen: 29,758 objects for that stack. |

Two searches made the list of about 560 entries for 147 packages and the standard library. The classification is model-labelled.

- `python -m tests.audit` parses the source for `global` statements, mutated module and class data, and the attributes that methods
  of module-level instances change. It resolves each name in the imported module; without that, `np.append` looked like a mutation.
  Besides the caches it found 729 watched locations, 47 harmless ones that cannot be watched, and 237 native functions named like
  setters. It cannot read native code, so h5py's `get_config()` and numba's generators were added from knowledge of those libraries.
  xESMF could not be imported; its source has no candidate.
- Docstring examples ran under the watch, and showed what the parser missed: Cython globals, `defaultdict` lookups, and lazy modules.
  Tests then showed two more kinds, `fsspec`'s default callback and an import into a global, so the audit now covers both.
  A last run of 33,800 examples of 13 packages in a new order, and of a script that uses the climate stack, left four unlisted caches, in
  sympy, mpmath and threadpoolctl. In 52 public notebooks (existing-notebooks.md), no execution had library state or an option as its
  cause, and one HoloViews flag was reported.

sympy, astropy and polars passed the audit, so their caches no longer cause replays. The list of packages whose native code was only
assumed stateless is gone: fiona, lightgbm, SQLAlchemy, ujson and XGBoost are now opaque.

One label was wrong, and a review found it. `Store._custom_options` of HoloViews looks like a cache, but is the only copy of each
object's `.opts()`. Those options are now saved with the object.

## Cost

A comparison read every entry of every dictionary. It now reads their version tags (PEP 509), which is what allows a complete
comparison after each task. Python 3.13 does not update the tag for instance attributes, so those are still read, as all are where no tag
exists. Dictionary watchers need 3.12 and a C callback. All figures are from a shared machine with a load average near 23, three runs each.

| CPU time of snapshots, comparisons and options, ms | Before | After |
| --- | --- | --- |
| The 12 cells of `benchmarks.kernel_overhead` | 147-174 | 90-94 |
| Its imports, of which the snapshot | 62-73, 35-41 | 50-54, 42-44 |
| Its netCDF writes; its plot | 30-39; 23-34 | 11-16; 9-11 |
| A cell without libraries | 0.6-0.9 | 0.2 |

The snapshot did not get cheaper. It has 3,400 objects instead of 2,500, at about 12 µs each, spread over copying, type lookups for
65,000 entries and creating nodes. Selecting children for a whole level at once took it from 1.5 to about 1.1 times the old cost. Deferring
it would only move it to the first use.

| Comparison after a task, with cold caches, µs | netCDF task, 2,400 objects | Task that names `os`, `random` and `time` |
| --- | --- | --- |
| Tags read by `itemgetter` | 1,170-1,330 | |
| Tags read by `numpy.take`, whose cache misses overlap | 670-700 | |
| In another run: that version, then with small sections merged | 820-870, 480-560 | 87-113, 68-72 |

This is a price for soundness: with warm caches, the earlier check of named objects took 16 µs for xarray, and the first complete one 266.

## Function caches

An entry of a `functools` cache is state if it can come to differ from a new call: its result is mutable, or the function reads a
global or closure. Recording such entries only when a later cell changes the global would avoid chaining the cells that fill the
cache, but by then they have been restored. An entry keyed by `self` is left out in installed libraries, because its key would be
restored as a copy.

## Setup statements

With the function names of setup statements disabled, 2 of 178 tests of process state failed: ignored warnings were lost, and logging
was replayed. Both are now observed too, which replaced the search for setup statements in local modules. The names stay, because
repeating one statement is far cheaper than replaying the first cell of a notebook, and they are a second net for exempt data.
