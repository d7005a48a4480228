# Second review for stale answers

## Problem

After the [first review](stale-answer-review.md), library state and imports became observations, task processes were reused more,
paths became portable, and several checks were deferred or overlapped. A model that wrote none of that read the changes, then
compared edited notebooks with plain IPython and Dask's threaded scheduler.

It wrote 166 cases: 10 through the Jupyter kernel, 16 scripts that change library state in a task, and the rest through `recell run`.
They used numba, MetPy, pint, rioxarray, cf_xarray, flox, scikit-image, hvPlot and cartopy on Python 3.12, and xclim, xgcm, regionmask
and eofs on 3.13. It also hashed 24 library objects before use, after use and after a restore. The cases aimed at gaps seen in the
source, so they estimate no rate in real notebooks. The regression tests are in `tests/reruns/`.

## Findings

| Kind | Example | Fix |
| --- | --- | --- |
| Data loss | `ds = (open_zarr(p) + 1).persist(); ds.to_zarr(p, mode="w")` left NaN in the store. So did deleting the input after `persist`. | Without a `Client`, `persist` waits, as Dask's does. |
| Wrong | Tasks ignored `xr.set_options`, `rcParams`, xclim's options, `np.seterr` and error filters. The first review called this no defect, but Dask's threads see them. | Options travel in the view and are observed. |
| Wrong | A restored or submitted numba function took the later values of its globals. | Keep the values of each compilation. |
| Wrong | Workers read `memory://` stores as empty. A delayed function appended to a copy of a global list. | Run those steps in the kernel. |
| Wrong | A deferred import ran under later environment variables. `del` did not remove a `TemporaryDirectory`. | Import under the variables of its own time; remove the directory. |
| Stale | `ln -s data/a run/in && model`: a link that the work made hid the read of its target. A write through one was restored at the wrong path. | Follow the work's own links. |
| Stale | A colleague restored the author's path in a namelist, a link, `file.name` or `encoding["source"]`. | Search written files; treat those attributes as uses of the location. |
| Stale | `rio.set_spatial_dims` and other accessor state; pint registries; named colours; a future of a pool that was already running. | Save or watch that state. |
| Stale | A variable that a library read in a subprocess, in a copy of the environment, or at import. | Search the library's literals; observe the value at import. |
| Leak | `mock.patch`, `import_module(...).x = 1`, `np.ma.core.default_filler`, `cm.viridis.set_bad` and `units.define` reached later tasks. | Follow names in strings, compare named containers, list mutating methods. |
| Failure | `import hvplot.xarray`. A task with MetPy's `units`, a registered colormap, a patched method, or a `guvectorize` function that uses numpy. | Send those to tasks; compile after the globals have loaded. |
| Rerun | Tasks, after their lazy dataset, projection, colormap, triangulation, regions or `BallTree` had been used. | Leave caches out of the identity. |
| Rerun | MetPy cells after an edit of `rcParams`; scikit-image and pooch cells after any edit; GDAL cells under another `$PROJECT`; a cell whose tasks read its own scratch files. | Observe accesses to `rcParams`; audit the packages; drop inputs that the cell created. |

No case broke background saves, early reads of pending Refs, read-ahead of results, kernel-computed blocks, Zarr writes by tasks or
the parallel validation of 11,000 files.

## Options

**Library options.** In the function's identity, a font size would rerun every task, and the libraries of a `Ref` argument are unknown
at submit. As observations they count only for tasks that used the library. The error modes are rare, so they are in the identity.
Two wrong guesses: reading xarray's defaults with `exec` made the kernel attribute that module's imports, matplotlib among them, to
every Dask cell; and importing `dask.dataframe` sets a pandas option, which then depended on what a worker had preloaded.

**Unnamed routes in tasks.** Comparing the version tag of every module and class of the audited packages would catch any assignment. It
needs a snapshot in each fork server, and still misses private containers, which were the realistic leaks. Not built.

**numba.** Each task has its own copy of a function, so each compiled it again. Sharing compilations within a process, keyed by the function's
digest, took 150 tasks on 3 workers from 95 s to 7.2 s (one run each, on a loaded machine). My first comparison showed no gain: the
graph had fallen back to the client in both runs, which is how the `guvectorize` failure was found.

## Open

This is the list at the end of the review. The first three were then narrowed: [docs/dask.md](../docs/dask.md#limits) and
[docs/identity.md](../docs/identity.md) have what remains of them.

- Library state outside the table in docs/identity.md does not reach tasks. After `netCDF4.default_fillvals["f4"] = -999`, a delayed
  function sees the default. This equals `dask.distributed`, but not Dask's threads.
- Equal unseeded calls in separate `compute()` calls share one result, so a bootstrap loop gets identical members.
- A delayed function that writes to a global array through another function changes only a copy.
- A task that changes private state of an audited package through a call that is not named like a setter passes it to later tasks.
- Using a statsmodels result or an xarray `groupby` object changes its digest, so tasks that hold it rerun. This is
  [fixed](equal-values.md#lazily-filled-attributes), except for `summary()`, which does change the result.
