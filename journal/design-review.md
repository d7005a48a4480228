# Design review

The packages were written in parallel, so the main risks were logic written twice and copies that had drifted apart.
A model that wrote none of the code read all of `src/recell`, and ran import-linter, vulture, ruff's unused-argument
rules and a clone detector.

## What the tools found

- The layer contract holds, lazy imports included. `cluster/process_store.py` is the deliberate inversion: a higher
  layer installs a factory there.
- The clone detector reported 30 pairs. One was a real copy (`sync_directory`); the rest were imports, field lists and
  signatures. Reading found the other copies below, because their names and shapes differed.
- Nearly all of vulture's reports are registered reducers, click commands and protocol methods. It found four dead
  members. It missed two serializer findings that were written and never read.
- The unused parameters belong to callback signatures and to the interfaces of `distributed` and `concurrent.futures`.

## Copies that were merged

| Logic | Now in |
| --- | --- |
| Batches by size or length | `formats/batches.py` |
| Loading typed records | `formats/records.py`, `ContentClient.load_records` |
| An Effects record with its links; version observations | `formats/trace.py` |
| Temporary file, rename and fsync | `storage/durability.py` |
| Keeping background tasks alive | `rpc/background.py` |
| Listing selectors; the location's digest | `tracing/locations/paths.py`, `tracing/observations/identity.py` |

A `utilities` package below `formats` was the alternative. It would have no single job, so each function went to the
lowest package that has a user for it. The worker's store skipped its base class's constructor to avoid the I/O thread;
`EventLoopStore` is now that base without the thread.

## Bugs

| Bug | Cause |
| --- | --- |
| A bundle held a preview of a token that the notebook no longer had | The CELL_READS entry keeps the dependencies of a source's first execution. Export now substitutes the exported cell's own. Dropping previews from the index would also work, but loses `threshold: 30 -> 32` for a user without an earlier checkpoint. |
| Editing a pandas `Index` accessor left a task's identity unchanged | Cells and tasks each had a list of accessor owners, and the lists differed |
| `~` in `--cluster` and `RECELL_CLUSTER` failed only in commands; backups ignored `~` in `RECELL_HOME` | Each path was resolved in two places |

## Left as it is

- `tracing/outputs/effects.py` and `bundle/extraction.py` replace files themselves: their temporary names must be hidden from
  observed listings, and tracing is below storage.
- The tracer's channel and the task process's channel both frame messages by length. They raise different errors, and
  both are on hot paths.
- Dask's local fallback recognizes an unserializable result by the start of the error message.
- `formats.pack.read_pack` is called only by tests. It is the sequential reader of the documented format.
- `cluster/` has about 25 modules at its top level. The catalog's and the coordinator's could be subpackages, but error
  classes cross the wire by module path.
- Replacing a pin does not check its owner, although removing one does.

## Second review: after the speed work

Another model that wrote none of the code read every change to `src/recell` since 054364c, and ran the tools again. The
layer contract holds. The clone detector reported 22 pairs, 20 of them alike in shape only, and vulture found one dead method. The
reading looked for gates that an optimization had weakened. Suspicions were tested on a local cluster where possible.

### Defects, all fixed

| Defect | Evidence | Cause and fix |
| --- | --- | --- |
| A cell got the value of an earlier run | Set `SCENARIO=2`, compute a large array from it, set `SCENARIO=1`: the array was that of a run with 1. A rewritten file did the same. | A background upload ends by publishing the cell, which validated older entries against the files and environment that later cells had left. A deferred cell now loses only to a rival with the same observations. |
| State of one task reached the next | `decimal` traps and `Emax`, `h5py.get_config()` and the root logger's level: 4 of 26 settings tried | The task process compared two fields of the `decimal` context, and the kernel's own list had seven. The other two are objects that a function returns. |
| A busy worker accumulated fork servers | 20 on a one-slot worker after 36 tasks, for 6 values of `HDF5_PLUGIN_PATH`. Now at most 9, for 10 values. | Evicted servers were stopped only when the whole worker was idle. Each now has a use count. |
| A large write could be acknowledged before its file size was durable | Not reproduced. Linux commit 91562895f803, in 6.7, fixed this in ext4 for `O_SYNC` direct writes. | Direct appends relied on `O_DSYNC` alone. The added `fdatasync` took 0.07 ms after a 4 MiB write of 4.0 ms (medians of 50). |
| Removing an attached bundle turned everyone's misses into errors | `find_missing` of an unrelated content raised `InvalidBundleError` | A node skipped a bundle that it could not open, but not one whose reader was cached. |
| A task could not use a `DataTree` accessor | `AttributeError` on the worker | The two lists of accessor owners had drifted apart again: the first review had made them equal without merging them. |
| Completing a task whose entry was discarded meanwhile raised `IndexError` | On the queue's state machine | Recording producers assumed a non-empty entry list. The task now runs again. |
| A cell record could name any directory of the user's in `/tmp`, which restoring emptied | Reading only | Only directories that recell marked are emptied. |
| Two threads could leave an old view cached under new inputs | Reading only | The view and its inputs are now one attribute. |

The first defect is the general risk of moving work into the background: the code was right when it ran between two cells,
and nothing in its signature said that it read the present files.

### Suspicions that were wrong

- A relayed connection does not bypass revocation, even if only the far node knows of it. That now has a test.
- A cell that appends to a file does not run twice when an earlier deferred cell loses its race.
- Zarr chunks written by tasks follow a changed codec, type or fill value.
- `cf_xarray.set_options` in a task did not reach the next task, although no table listed its options.
- Reading found no defect in the row cache, the index rewrite, in-place frame parsing, GC's stamp slots or the deferred
  indexing of attached bundles.

### Left as it is

- Four tables describe library options: what cells save (two), what tasks adopt, and what ends a task process. The last
  now derives its shared rows from the third. They answer different questions, so docs/architecture.md lists them instead.
- Tasks do not adopt the client's `decimal` context or `dask.config`, and `array.resize` fails on an array from an earlier
  cell. Both are documented.
- A worker that serves more than eight fork server configurations in turn starts a server for most leases: 60 tasks of
  50 ms took 19 s with 10 configurations.
- A deferred cell keeps its own result if a rival read other variables or inputs. That needs a cell whose reads are
  nondeterministic, and later runs all take the oldest entry.
- `name.partition(".")[0]` is written about 50 times, although `get_package` exists. That function is in `tracing`,
  which `fingerprint` cannot import.
- Several fast paths read CPython's internals: dictionary versions, the item array of a list and the layout of
  `lru_cache`. Each new Python version needs them checked.
- Several kinds of `Read` pack two fields into one space-separated name.

## Third review: after the work on library state and Dask

A third model that wrote none of the code read every change to `src/recell` since 84ea34f, about 8,000 added lines in 250
files. It ran import-linter and a count of each name's uses, and tried 36 notebooks built from its suspicions. Six of them
failed. The layer contract holds, and the count found no new dead function.

### Defects that were fixed

| Defect | Evidence | Cause and fix |
| --- | --- | --- |
| `recell run` lost the buffered writes to a local module's open file | `import mylog`, `import pandas`, `mylog.f.write("hello")` left an empty file | The exit finds open files with `gc.get_objects`, which omits frozen objects, and a large import now freezes all objects. The exit unfreezes them first. |
| An edited Dask graph restored the old result | `delayed(str.upper)(digest, dask_key_name=f"up-{digest}")` with another digest | A layer's token was removed from the whole payload. It now stays in a bare argument, and before `.`, `/` or `_`. |
| A Dask function missed a patched class attribute | `pd.Series.SCALE = 3`, and the task read the default | Every change to a class that takes accessors counted as sent to tasks. Now only descriptors do, so this call runs in the kernel. |
| Adding to a set in `dask.config` was not saved | The next run printed `{1}`, not `{1, 2}` | The snapshot shared the set. |
| `pd.NA` in `dask.config` ended the run | `TypeError` while comparing options | Only the `ValueError` of arrays was caught. |
| A Jupyter cell with running tasks could lose a race to a result for other variables | Reading only | Its save took the last lookup of its source, which a second execution may have replaced. |

The first defect came from two changes that were each right alone. `gc.freeze` changes process-wide state, and neither
module named the other.

### Suspicions that were wrong

- Dask options with integer or dotted keys, a value of `{}` or `None`, or `1.0` after `1` are restored.
- A formula that writes to its block through a positional `out` or `sort` gives Dask's result.
- Predicting `resize` keeps aliases and deleted names right, also if the call fails or never runs.
- Rebuilding a frame does not overwrite a later version of its cell's file, repeat an `append` or advance a seeded generator.
- Reading found no defect in the ordering of replication retries, reads from backups, direct reads, the stamping of found
  keys or lease preemption.

### Left as it is

- An empty array that two variables share only through containers is restored as two arrays. That is the sixth failure.
  Dask collections share such arrays as their `meta`, and would otherwise all be aliases.
- A graph's string argument that ends in a hyphen and the token of one of its layers still loses that token from the
  identity. The payload does not say which strings are keys.
- Only dictionaries, lists and sets are copied into the snapshot of options, so mutating another object there is unseen.
  Tasks silently do not adopt an option that cannot be serialized.
- Dask tasks send warnings and mutation reports as marked lines of standard error. A field of `Effects` would be cleaner.
- Options are recognized among the settings by the text ` options/` in their names.
- `client/dask/internals.py` (382 lines) both reads graphs and reduces Dask's objects, to keep the private interfaces in one
  file.
- `resizable_arrays.py`, `frame_history.py` and Dask's `code_hints.py` predict behaviour from names in the code, so each
  misses what a library does on the code's behalf. All three were removed after release 0.1.0; commit 9b181f8 has them.
- The geopandas adapter registers with `copyreg`, so it also changes the user's own pickles. They load without recell.
- The source grew from 51,000 to about 56,000 lines.

After the review, `fingerprint/scopes.py` was split into four files, and `task_records.py` moved out of `client/dask`, which the
session had imported for it.
