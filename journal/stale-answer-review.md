# Review for stale answers

## Problem

The failure catalogue's rows passed, but they were written with the code in mind. A model that wrote none of
the engine read its source, then wrote notebooks in the idioms of climate analysis, edited them, and compared
every cell with plain IPython. The cases are in `tests/reruns/cases/`.

Of the first 97 cases, 49 failed. Four of those were wrong expectations, described under "Not defects". Cases aimed at
gaps seen in the source, so this is no estimate of the rate in real notebooks.

## Findings

| Kind | Example | Fix |
| --- | --- | --- |
| Data loss | A cell empties `out/` and its tasks fill it. A hit replayed the deletion last. Zarr regions came back as NaN. | Order the two sets of effects by what exists when the cell is saved (`tracing/observations/nested_work.py`). |
| Data loss | The same with nested tasks, which also could not see their parent's staged files. | The parent stops staging when it submits, and is volatile. |
| Exposure | A restored output lost the mode 0600 of the file that it replaced. | Keep that file's mode and group. |
| Secret | A token loaded into `os.environ`, or in a URL's query, was stored and exported. | Store neither; the cell is volatile. |
| Wrong | `zip(models, means)` over a restored set paired the wrong items. | A fixed hash seed, and the saved iteration order. |
| Wrong | `np.nan in values`; numba functions with a private copy of their globals; pint registries; `nonlocal` callbacks; lists in `attrs`; Dask's global seed. | Serializer rules; a saved generator. |
| Wrong | A handle was rebuilt against files that later cells had replaced. | Rebuild against the files of its own cell. |
| Stale | `st_mtime`, modes, `islink`, `ls -t`, user and host names, data in `~/.cache`, `matplotlibrc`, libraries' memory caches. | New observations. |
| Stale | A colleague's copy: literal paths, `abspath` passed to a task, `../data` or `~/data` in a lazy dataset, `os.chdir("..")`, `abspath("../data")`, `%pwd`, `__file__` in `../src`. | Track each path's origin (`tracing/locations/path_origins.py`). |
| Stale | State in a local module's classes and defaults; modules imported by path, by name, by pickle or inside a task; `x = dask.config.set(...)`. | Track them as module data and setup. |
| Failure | Tasks that list their common output directory never validated. | Accept the task's own execution if only such listings changed. |
| Failure | Another task created a directory between the recorder's check and the staged call, which then went unrecorded. | One check decides both. |
| Hang | A `Pool` forked before the restored function that it was to run had been loaded. | Load notebook functions before such a fork. |
| Rerun | A new warning filter; numba's random id; `groupby` caches; a loaded dataset still tied to its file; `cp`, `mv` and NCO probing their outputs; `open_mfdataset(parallel=True)` for a colleague. | Narrower identities. |

## Options

**File times.** Making them part of every probe would rerun everything after a copy, because libraries call `stat`
constantly. Wrapping `os.stat` cannot tell `st_size` from `st_mtime` and misses `DirEntry.stat`. Properties on
`os.stat_result` see exactly the field that user code reads, and the inode leads back to the path. `getmtime` used to
be volatile and is now reused.

**Literal or derived paths.** The earlier rule took every absolute path in the notebook's directory as relative once
the work had called `getcwd` or run a program, which is unsound. Depending on the location in that case is sound but
reruns everything for a colleague. The ambiguous case now records both readings, so it reruns only if either file differs.
My first version missed that xarray makes the pattern absolute, not its matches, and that Zarr creates the parents of
its store. Both have cases.

**Set order.** Keeping the order out of the digest lets a re-executed cell disagree with a restored one. Putting it in
without a fixed hash seed reruns on every start. So it needs both.

## Not defects

Library options do not reach workers (two cases); the answer is the same with and without saved results. GDAL tests for
its output, so that cell runs once more. One case printed a timestamp. Plain xarray once died without a message under
`open_mfdataset(parallel=True)` with threads, so those cases give the fresh run one thread.

## Open

- An append is repeated if its worker is lost. The client is told.
