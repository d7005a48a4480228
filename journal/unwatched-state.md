# What the watch leaves out

## Problem

After [the redesign](replay-policy.md), a missed fact about a library was meant to matter only for expensive work. It did not: the core
is trusted, so whatever the watch skips in it was missed in cheap cells too. 25 short notebooks were written for the documented gaps,
and all 25 gave wrong output. They write to a table's row through an earlier function, to a cache, to an option's value, to memory that
pyarrow borrows from a frame, or to a replaced `sys.stdout`, or they read a library's state through a codec. None does now.

## Options

| Option | Outcome |
| --- | --- |
| Put every cheap user of the core into its lineage | The only complete rule. It is the policy that lost in replay-policy.md, and it replays cells of the heatwave example. |
| Watch the caches too | Not built. Libraries change them in every call, and library-state.md counted four times as many objects. |
| Trace what user code stores, or what the core returns to it | Not built. Before Python 3.12 a trace function slows every frame, and rewriting bytecode changes the identity of functions. |
| Doubt every cell whose code stores into the result of a call | Not built. `out = np.zeros(n); out[i] = x` is in most helpers. |
| Compare only the parts that user code can name | Chosen. |

It comes to four rules.

1. **A part is compared if any user code in the process names it.** That includes the functions of earlier cells and of local modules,
   whether or not they run. Finding the functions that a variable holds would mean searching every Dask graph.
2. **A changed cache is a doubt, not a change.** The library may have filled it itself. The cell joins the chain `use of` that library, which
   only cheap cells read.
3. **A variable that shares an object with such a part is replayed,** and keeps its content as its identity. The same rule covers option values
   and replaced streams. Containers inside a value are exempt, because every figure holds the lists of its colormap.
4. **An unlisted package whose code the core holds is used by every cell that reaches its host.** Entry points, registries and setters all
   show that. Listed packages are left out, which avoids the replays of xclim that made the earlier attempt fail.

A cheap random fit is exempt from replay only if no unlisted code wrote to a file descriptor during it.

One gap remains in cheap cells, and only the first option closes it: a call or an item assignment that changes a cache entry which an uncached
function returned. A private cache that is found under a computed name is missed too.

A second attempt at that gap compared every mutable entry of every dictionary and `functools` cache around each cell. It was a prototype that only
logged, run once over the heatwave edits at a load of 34:

| Question | Result |
| --- | --- |
| Thread CPU time per cell | Under 1 ms for 4 entries; 15 to 28 ms for 508, once matplotlib is loaded |
| Entries that changed, although the notebook writes to none | One of numpy's `finfo` objects, in the plotting cell |
| Caches that gained a mutable entry | Those of pandas and xarray in the cell before it, and matplotlib's fonts |

It was dropped. An entry that one cell both creates and changes has no earlier copy, so every new entry would have to be a doubt, and an edit of the
plot would then replay the cell above it. A call that changes an entry cannot be told from the library filling it.

## Patches that a cell never calls

Once intake was unlisted, rule 4 was too wide. intake-esm imports fastcore, which replaces `Path.__repr__` and adds functions to `pathlib` and
`operator`. xarray reaches both, so every cheap xarray cell counted as a user of 25 libraries, and executed whenever an earlier one did.
xarray's own backends were not the cause.

| Option | Outcome |
| --- | --- |
| Count a patch only if user code names the attribute | Not built. Nothing names `__repr__`. |
| A profile function | Not built. It slows every frame. |
| Wrap the patch, or replace its code | Not built. The first changes its identity and stack, and the watch compares `__code__`. |
| Count the calls of its code object | Chosen. Python 3.12 has `sys.monitoring`. In 3.11 the field `co_warmup` is read through ctypes, after a probe confirms its offset. |

A cell now uses such a plugin only if a count changed. It still uses it after a fork, after 32,768 calls of one function, if 3.11 had already
specialized the function, or if the host holds anything else of it. Callbacks given to setters and entry points are not counted, because a host
such as `codecs` caches what they return.

Counting alone left a cell that used xclim among the users of intake and polars, because xclim imports `pathlib` and `yaml`, which those imports
had patched. The same counts now decide whether that link is followed. Changes that the watch sees still follow every link.

A notebook of seven cells with intake-esm and xclim, in which cells 4, 6 and 7 have to execute:

| Rule | Executed | Replayed |
| --- | --- | --- |
| Before | 4, 5, 6, 7 | 2 |
| Counting the calls | 4, 6, 7 | 2, 5 |
| Also for links between libraries | 4, 6, 7 | 2 |

Cell 2, a cheap use of intake, is still replayed, since a call is known only after it has happened. One gap is new: the core keeps a callable or
generator that a patch returned in an earlier cell, and that code reads state which the watch cannot see.

## Borrowed memory

A pyarrow value that used an array's memory was first left to a replay, and only in cheap cells, so expensive ones missed a write. Replaying those
too would repeat every long cell that reads the value. The serializer now restores both on one buffer, as it does numpy's views, and nothing is
replayed. A holder whose own pickle copies the buffer, such as a pandas column of Arrow lists, is replayed at any cost.

Variations found the same wrong answer in cheap cells: `pyarrow.array(values).to_numpy()` is a view whose `base` does not lead to `values`.
Every array whose memory a native object holds is therefore matched by address too, which covers DLPack.

## A setting that a task lacks

After `pendulum.set_locale("de")`, a task formats in English, as under `dask.distributed`. The watch sees that a global changed, but a setting, a
counter and an "initialized" flag look alike. Copying such globals to the worker would skip an initialization. An error would reject the documented
remedy, which repeats the setting in the task, and running the task in the kernel would serialize a large map. None was built. The submit prints a notice.

## Cost

Thread CPU time, at a load of 30 to 60 on 32 cores.

| Measurement | Result |
| --- | --- |
| Copying and comparing parts, in the edit of `benchmarks.archive` | 3.2 ms with xarray, 3.4 ms with tasks; no replay |
| The same for each of 304 cell executions in 11 notebooks of the Python Data Science Handbook | Median 0.8 ms, maximum 5.2 ms; no doubt raised; 525 outputs equal nbclient's |
| The first snapshot of six core packages, four alternating runs | 42-72 ms before, 39-67 ms after, for the same 4,231 objects |

## Fewer listed libraries

bokeh, intake, intake-esm, polars, rasterio and tifffile lost their lists of caches and setters. A raster in `/vsimem/` is now right between
expensive cells. The price is that polars and rasterio cannot be inspected:

- An expensive cell that calls either directly is replayed, and editing any direct user reruns the later users, also through rioxarray.
- 100 polars tasks ran in 100 processes instead of 2, and took 3.2 s instead of 0.95 s (one run each, load 72). Tasks with rasterio or tifffile
  already ended their process in that test.

Reading an enumeration no longer counts as a use, because `rio.reproject(resampling=Resampling.bilinear)` would otherwise be replayed.

## Names that decided

- A `with objmode` block was found by that name. Under an alias, tasks shared a compilation that used another task's globals. The block's
  creation is now observed.
- A task got the functions in a formula only if it called one of six names. With `smf.wls("y ~ scale(x)")`, patsy's own `scale` silently replaced
  the notebook's, and the slope was 1.158 instead of 0.464. Any string that calls a function of the notebook now ships it. A formula that is an
  argument carries its functions itself. Adding them to the task's code would rerun a whole map when one formula's function changes. Shipping every global that a string mentions was rejected: `dataset["tas"]` would depend on a variable `tas`.
- The names that select variables in queries, and colormaps, remain. If they miss one, the task raises an error.

## Wrong guesses

- That a wrapper can live in any module. The search for an import's caller skips only the hooks' frames, so a wrapper of `EntryPoint.load` made
  rioxarray's accessor look like a change by the cell. Only an environment with xarray plugins showed it.
- That a variable equal to `sys.stdout` can be saved by that name. It then loads as whatever a later cell put there.
- That a replay leaves a stream as its cell does. IPython sets `softspace` and `write` on it.
