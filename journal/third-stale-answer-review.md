# Third review for stale answers

## Problem

After the [second review](second-stale-answer-review.md), speed work cached snapshots, removed hooks, overlapped validation and
saves, and skipped finalization at exit. Library state and Dask's in-process semantics were rewritten. Any of that could have
weakened a check. A model that wrote none of it read part of the changes since f7a999a and looked for wrong answers under defaults.

## Method

| Cases | Run | Compared with |
| --- | --- | --- |
| 219 short notebooks, including reductions of failures | Before and after an edit; 215 through `recell run` | Plain IPython and Dask's threaded scheduler |
| 143 of those | In the Jupyter kernel: run, edit, restart, run, undo the edit | ipykernel, with the same sequence |
| 22 notebooks with 4,216 cells, one per statement of the docstring examples of numpy, pandas, xarray, scipy, GeoPandas, MetPy, shapely, Dask and scikit-learn | Through `recell run`, then twice with a random 40% of the cells edited | Plain IPython |

All ran on Python 3.11. No case was a script or injected a fault. Two short and two more docstring notebooks failed in the reference
run; the short ones were rewritten. The short cases aimed at suspected gaps, so they estimate no rate in real notebooks.

## Fixed

Each fix was checked against its original case. The reviewing model wrote the first six itself, and nothing else reviewed them.
Their tests are `shared_memory.toml` and `figures.toml` in `tests/reruns/cases/`.

| Kind | Example | Fix |
| --- | --- | --- |
| Crash | `recent = dates[100:]`, for an object array of cftime dates or names, ended the run. | Restore views of object arrays as views. |
| Wrong | After a restore, a write to `clean = raw.reset_index()` also changed the GeoDataFrame `raw`. Pickled block managers share arrays but forget copy-on-write. | Save the manager of any pandas subclass by content. |
| Wrong | A restored colorbar ignored `set_clim`, because matplotlib's pickles drop callbacks. | Save callbacks, except those of the canvas. |
| Stale | A write through `row = table[0]` of a structured array, or through `vars(SimpleNamespace)`, was unseen. | Save a row as a view. Rebuild the namespace by executing its cell. |
| Wrong | Attributes added to a masked array or a GeoDataFrame were lost. | Save them. |
| Wrong | A stacked index lost the name that xarray gave it. | Save it. |
| Crash, hang | Variables that serialize alone but not together ended the run. The Jupyter kernel sent no reply. | Rebuild such a group. Reply after any failed capture. |
| Stale | A restored hvPlot or HoloViews plot lost its options, whose store was listed as a cache. | Save them. |
| Stale | A Dask function mutated a local module that only its body imported. A restore lost the change. | Record a module's data when its import ends. |
| Wrong | Tasks ignored `simplefilter("error", OptimizeWarning)`, a lambda as `float_format`, and seaborn's colour codes. | Tasks adopt them. |
| Wrong | A Dask function's `plt.plot` or change to `os.environ` was lost. | Watch process state as well. |
| Crash | A Dask function that appended to a file failed if it also mutated a list, or only read a lazily opened dataset. | Both now give Dask's result. |
| Data loss | `logging.info` in a Dask function never reached the notebook's log file. | Run such a function in the kernel. |
| Data loss | An `atexit` handler ran without the notebook's variables, and a restored cell did not register it. | Keep the variables. Execute that cell every time. |

## Open

These are in the limits of docs/identity.md and docs/dask.md.

- Whether a write to a frame reaches an earlier `df.t.values` depends on pandas' live references and block layout, which are not saved.
  They are now [rebuilt before a write](frame-writes.md), with the exceptions listed there.
  The layout also decides which columns `1000 % df` upcasts. Saving it would give equal frames different digests.
- A numba function that only a task compiled does not freeze its globals in the kernel. A sample that only a subprocess draws is reused,
  unless its command names a generator ([details](dask-local-semantics.md)).
- A shared `fill_value`, a `LinearRing` in a GeoSeries, a precision grid, and the order of items added to a restored set.

## Wrong guesses

- The speed work was the suspect, but no case broke background saves, rebasing, the Dask planner or the flushing of unclosed netCDF,
  HDF5, gzip, zip and GeoTIFF files at exit. The worst finding, the object-array crash, dated from the first serializer.
  Asking what a library's own pickle drops found more than reading the diffs did.
- The docstring notebooks found only the index name and the upcast. Examples seldom alias a value and mutate it later.
- The first `SimpleNamespace` reducer wrapped its state in `Unaliased`, which hides everything below it and not only the dictionary.
  Commit 2241bcc has that defect. The same mistake in the colorbar fix exposed it, and 920dff5 removed it, with a test.
