# Replaying an expensive cell for an unknown library

## Problem

In [the survey](replay-review.md), 31 of the 47 notebooks with a pure expensive cell ran it again after an edit below it. A needless replay
of a long fit wastes as much as a needless execution.

## Options

`python -m tests.survey`, one run of each mode, at a load of 30 to 110 on 32 cores. "Before" has 74 notebooks. Two were added afterwards, in which a
cell changes native state while it computes a value.

| Rule | Wrong, with cheap cells | Wrong, with all cells expensive | Needless, of 47 |
| --- | --- | --- | --- |
| Before | 1 | 2 | 31 |
| A library is uninspectable only for native code that it uses (kept) | 1 | 2 | 28 |
| Also trust native state and native pickles in an expensive cell that leaves values (5ab369c, removed in ab69eef) | Not run | 8 | 9 |

With only the pure cells expensive, the first two rules give 1 wrong answer, and the same needless replays. Under every rule, one notebook is
refused because it passes an Rtree index to a task.

**The kept rule.** Importing ctypes, or holding an `itertools.chain`, had made dill, asteval, meshio and uncertainties uninspectable. Calls through
ctypes are now observed, and such iterators are watched. That removed the replays of lmfit, in two notebooks, and of uncertainties. Both changes
were needed for lmfit.

**Trust** removes 19 more replays and adds 6 silent wrong answers, 4 of them in the original notebooks: OpenCV's generator (twice), a row inserted in
DuckDB, rustworkx's list of free indexes, and the memory that boost-histogram and bitarray share with an array. It lost for that reason.

## What remains

| Wrong answer | Cause |
| --- | --- |
| pendulum's locale in a task | A task sees no unlisted setting of its client, as with `dask.distributed`. The first run differs too, so no restoring is involved. |
| A write to an array that pyarrow borrows | Only if the cells are expensive |

| Cause of a replay | Notebooks |
| --- | --- |
| An object with native state, of a library that is uninspectable too | 12 |
| A call to a library with native code | 7 |
| A Python object that cannot be saved | 4 |
| A cache or lazy attribute that the cell filled | 3 |
| A dependency with native code | 2 |

So these replays are not rare, and no sound rule was found that makes them so. Three ideas were not built:

- Comparing a library's data segments misses its heap, and reference counts change them.
- A profiler would show whether a dependency ran, but it would slow exactly the long cells.
- A lazily filled attribute goes from `None` to a value, and so does a setting.

Listing a library, after `python -m tests.audit`, removes the replays for its state. A call in a task is never repeated.

tqdm, xeofs, a random forest, a read-only netCDF4 handle and a conservative xESMF regridder, each in an expensive cell, stayed restored when an
edited cell used them.
